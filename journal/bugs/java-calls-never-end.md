# Java calls that never ended, and an import that stayed in memory

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `transact` never returned if the client was closed while it confirmed its reads | Netty drops a timer that is set while it cancels the others | a closed client sets no timer, and a check that is left pending ends the call | `closingEndsACallThatIsConfirmingItsReads` |
| A checked exception, as Kotlin throws, left a future open and its place in the window taken | only unchecked ones were caught | `Throwable` is caught | `aCheckedExceptionEndsItsCallAndFreesItsPlace` |
| `Tx.read` in a callback stopped every call on that thread | it blocked the thread that had to take in its answer | it throws, as the other blocking calls do | `aFunctionThatReadsInACallbackIsRefusedAndBlocksNoOtherCall` |
| An IPv6 address, or a host name with `_`, "has not answered yet" for ever | gRPC refused the target on a thread where nobody heard it | brackets are escaped. What gRPC cannot take, such as `_`, is refused in words by `connect` | `anIpv6AddressIsUsedAndOneThatCannotBeIsRefusedInWords` |
| An import held 150 MiB of committed transactions | each waiting call's timer held it until its deadline | the timer holds only a number | `BulkQueueTest` |

**Cost.** One unusable address among good ones now fails `connect`.

**A second reading.** By reading, each path that runs the function again ends once the client is closed, also while it waits for a ping or a lookup, and no timer holds a bulk call. Nothing was found.
