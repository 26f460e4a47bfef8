# Where the tests were lenient

A review of `630ad18` listed every place where a check excused something, or where nothing checked. Each excuse has been removed, or is kept for the reason given.
[Tests that were changed](test-changes.md) has the second readings.

## Removed

| It was | It is |
| --- | --- |
| The simulator excused a node that said `SERVING` while it missed a group. | The excuse hid [a bug](bugs/false-health.md), and is gone. |
| `true-refusals` allowed a "sold out" that missed a restocking. | It hid [a bug](bugs/false-sold-out.md), and rejects that now. |
| Nothing compared the failures that `status` says the cluster can take with the truth. | `SickNodesTest` does, with whole nodes and every pair of ailments. |
| No test in the suite offered lasting overload to real collections. | `HotKeyOverloadTest` does, in simulated time. |
| The simulated operator repeated a `replace` that a late cancel had undone, and finished a drain that had been cancelled. | It does neither. A seed fails if a node is retired after its cancel, or goes on draining. |
| The simulator's last write to each collection could fail twice, for any reason. | It is tried again only if it was `INTERRUPTED`, as a leader that moves home may cause, or once after [the longest turn](test-changes.md#the-last-write-behind-a-slow-reader). Any other answer fails the seed. |
| `RightDisksTest` no longer ran its case with one reboot. | It runs with one and with two. |
| The audit missed the planted bug `tentative-sold-out-before-other-checks`. | `true-reasons` now asks that each part's checks held at some moment, if the loss is final. With that bug planted, a `--short` run broke it seven times. |
| The operators of the torture and the audit gave `proceed-without --unlisted` to any group that asked. | A group that asks with no spoiled disk breaks a promise. While the directory has a leader, no order is given. |
| The recorded format pinned none of the new forms of a value. | Format 5's recording has each, and `FormatsTest` compares all that it holds. |
| No simulated node changed its address. | `NewAddressesTest` moves whole simulated nodes. The seeds still do not. |

## Kept

| The leniency | Why it is right |
| --- | --- |
| The simulated operator gives `proceed-without`, so no seed fails because a rebooted majority waits for the dead. | That wait [is needed](../docs/known-issues.md). The operator acts only if the seed's faults allow the wait and a status names the dead node. Any other wait fails the seed. |
| It removes a node that only the others show as retired. | Nobody tells a retired node that has lost its disk who it was, and the manual has the operator remove it. After a cancel it fails the seed instead. |
| `tools/overload.py cold` allows refusals in the first 10 s. | A hot key may refuse its excess, and a cold JVM serves half as much. No document promises otherwise. A wrong answer at any time, or a refusal after that, still fails it. |
| `ServerSessionTest` no longer bounds its refusals. | A session with no room now refuses and reads on, so that work which has begun gets through. The count is exact: every call that was not admitted. `refusalsCannotPileUpUnread` bounds their memory. |
| The torture's `coordinator-crash` reports the time to the last outcome, and does not judge it. | The command runs on any machine, at any rate. `CoordinatorCrashTest` plays the same three scenarios in the suite, and fails above 5 s. |
| `watermarksThatTravelAlone…` waits 20 s, and not 10. | At four a second, its 64 collections need 16 s. The clock is simulated, and nothing promises a time. |
| `true-refusals` accepts any `STALE` at a provisional check. | Only the leader that gave such a revision accepts it, and only while it remembers it, which no history shows. That loss lands nothing and may be tried again. That callers get through is for `HotKeyOverloadTest`. |
| A disaster that leaves no sound set of disks is judged without five promises. | They need every ID's final outcome, which a group with three bad disks must not give. All answers that were given are judged, and every other group must get a leader. |
| Some tests are skipped for lack of a tool, of cores or of `/dev/shm`. | In CI a missing Python, Node.js or command fails the test instead. The rest test what such a machine does not have. |

## Gaps that remain

- The simulator has a connection for each loop, where a node has one for each peer. So it can reorder more than the real network, but never shows one loop's messages holding up another's. `NettyNetworkTest` and the torture use the real one.
- About 30 planted bugs are caught only by scripted tests, which are in the suite. `batch-is-not-fenced` and `acknowledgement-is-not-fenced` need a message to get past the connection's own check of runs, which seeds almost never do.
- The torture's `lifetime` and `disasters`, `tools/hunt.py` and `tools/overload.py` are run by hand. They take minutes each, and up to 30 processes or a whole machine. The suite has their kinds of fault in `SimulationTest`, and short scenes on real nodes.

## The protocol's fuzzer

`ProtocolFuzzTest` runs the real coordinators and collections without Raft, and judges them by the committed logs. The suite runs 500 seeds, in about 10 s. The review's version only reported a doubtful "sold out". This one fails for it.

| Taken out | First seed that fails |
| --- | --- |
| [The doubt about a failed `add`](bugs/false-sold-out.md) beside a staged credit | 407 |
| The second try of a failed `add`, of the same fix | 1,762, so not in the suite's run. `SoldOutTest` has it |

Of the 30 planted bugs that begin with `commit-`, `serial-` or `tentative-`, the 500 seeds catch 21. With nothing planted, the 20,000 seeds from 49,000,000 pass.
