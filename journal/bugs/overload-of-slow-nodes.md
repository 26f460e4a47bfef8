# Nodes that are short of CPU commit nothing in time under an overload

**How it showed.** A checker pinned five nodes to two busy cores, and offered ten times what they had carried. Four bookings committed in 30 s. [The runs](../promise-check.md#an-overload-of-slow-nodes) show that `630ad18` does the same.
It depends on how starved the nodes are. Of 17 later runs at several commits, seven went on committing and ten did not. Nine of those ten were made at a load average of over 100. All ten were also of later commits than the seven,
so these runs do not rule out that a fix has made it likelier.

**The cause.** A trace of the client's window showed three things, with five nodes on a third of a core.

1. The signal falls silent just when it is needed. A call that takes 2 s is sent again, and the answer to a resend is not timed. With no samples the window takes its calls to be waiting for a key or a dead collection,
   and grows by a sixteenth every 100 ms. It reached 41,000, so every call that was offered was let in.
2. Before that, the nodes reported a delay of 250 ms for commits that took 1,800. A gateway with under 64 calls open counts as idle, and takes what it sees for its baseline.
3. The window's floor, 2,560 calls, was by itself 10 to 25 s of work.

**This is open. A fix was built, and undone.** In `7eda7b54` and `9ff3ce00` both clients had a second limit: while most timed answers took over a second, only as many calls ran as had been served in the last 3 s.
Starved nodes then committed 103 to 353 a second in a surge in which they had committed none. The second tester counted 10,800 commits against 70, and would have kept it. But two testers in turn found ordinary cases in which it refused calls that had always succeeded.

| Found on real nodes | In |
| --- | --- |
| A client whose functions read through the client never committed again after an outage | The first form |
| A dead collection shut out scans and rare reads of sound ones, and ended streams in Node.js | The first form, and for up to 30 s after slow answers the second |
| A client 1.4 s away from an idle cluster fell from 100 commits a second to 2 | The first form |
| One whose link became that long had two thirds of its calls refused | The second form |
| Most of a burst of 1,000 short writes was refused, on disks with syncs of 400 ms | The second form |
| On disks where a commit takes 1 to 2 s, most calls of over 3 s were refused | Both |

The second form also missed a sudden flood, in which no answer is timed at all. Those bugs take only an ordinary fault, and the old one takes a starved cluster and a tenfold overload, and ends with it.
A client cannot tell a swamped cluster from a far, slow or partly dead one by the time that answers take. A fix would have the nodes say how much work they have queued, also in their answers to resends and pings.

**Test.** `WindowTest.knownIssueNothingIsInTimeIfTheAllowanceTakesLongerThanTheDeadline`, which is expected to fail. It shows the third cause in a model of one queue, and not on real nodes.
