# A late request undid the operator's next one

**How it showed.** In seed 1800022389 three drains never ended. The operator had cancelled the drains of nodes 3 and 9, but copies of the requests arrived after
the cancels. Counting on those two, it then let node 10 die. Five nodes were left, one of them dead, so the groups rightly had nowhere to go.
The simulated operator had been taught to put up with such copies. In the same way a late cancel undid a `replace`, and a late short retention would have pruned what was to be kept.

**The cause.** Gateways resend, and the requests were harmless to repeat but not to reorder.

**The fix.** A request carries the catalog's version from when it was made. The directory logs every order about a drain, also one that changes nothing, and refuses a
request that is older than the last order and would change something. `landfall drain` takes the version from the statuses, so that covers a node that was paused.
Calls that give none get it from the node that takes them.

**Tests.** `DrainTest.aLateCopy…` and `aCancelAlsoTakesBack…`, `NodeRecoveryTest.aDrainThatArrivesAfterItsCancelRetiresNobody`, and
`StaleRetentionTest.aRequestThatArrivesLate…`. The seeds now fail if a node is retired after its cancel.

The seed passes with the fix, but takes another course, so the tests above are the evidence.

**Cost.** A new event, a field in two messages, and `catalog_version` in the API. A call through a node that has yet to hear of the last order is refused with `ABORTED`, and must be sent again.

**A second reading.** A `replace` carried no version, so one that was held up could still drain a node after a later `--cancel`. It now carries one, in the API too
(`DrainTest.aReplaceThatArrivesAfterACancel…`). A negative `catalog_version` got no clear error, and now does (`NodeRecoveryTest.aDrainWithANegativeVersion…`).

**A retention that was held up before it reached a node** still got a fresh version there. Its caller had timed out, so the order of the two calls broke no rule. But the operator had no way to take it back, and pruning is final.
`Retention` now has a `catalog_version` too, and `landfall retention` sets it (`StaleRetentionTest.norDoesOneThatWasHeldUp…`). That costs the command one more round of statuses. An API call without the field is as before.
