# Nodes that are short of CPU commit nothing in time under an overload

**How it showed.** A checker pinned five nodes to two busy cores, and offered ten times what they had carried. Four bookings committed in 30 s. [The runs](../promise-check.md#an-overload-of-slow-nodes) show that `630ad18` does the same.
It depends on how starved the nodes are. Of 17 later runs at several commits, seven went on committing and ten did not. Nine of those ten were made at a load average of over 100. All ten were also of later commits than the seven,
so these runs do not rule out that a fix has made it likelier.

**The cause.** A trace of the client's window showed three things, with five nodes on a third of a core.

1. The signal falls silent just when it is needed. A call that takes 2 s is sent again, and the answer to a resend is not timed. With no samples the window takes its calls to be waiting for a key or a dead collection,
   and grows by a sixteenth every 100 ms. It reached 41,000, so every call that was offered was let in.
2. Before that, the nodes reported a delay of 250 ms for commits that took 1,800. A gateway with under 64 calls open counts as idle, and takes what it sees for its baseline.
3. The window's floor, 2,560 calls, was by itself 10 to 25 s of work.

**A first fix was built, and undone.** In `7eda7b54` and `9ff3ce00` both clients had a second limit: while most timed answers took over a second, only as many calls ran as had been served in the last 3 s.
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

## The fix that was kept

Links in use are now [pinged ten times a second](../leaving-a-node.md), and the answer says how long the ping waited inside the node. A ping needs no other node, disk or key, and the node times it itself.
So none of the cases in that table can raise it. Five nodes shared one core with 40 busy loops, and were offered 2,000 bookings a second for 25 s:

| Seconds into the surge | 0 | 2 | 4 | 6 | 8 | 10 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A ping's wait in the node, ms | 10 | 150 | 250 | 200 | 800 | 2,000 | 4,500 |
| The old limit | 1,361 | 1,767 | 2,705 | 9,111 | 14,147 | 33,052 | 41,568 |

While most nodes report over 100 ms, a review without timed answers cuts the limit where it used to raise it, and the floor is at most what has ended in the last 2 s. That mends causes 1 and 3, and makes 2 harmless.
The floor recovers by a sixteenth in each review. Otherwise each quiet moment would let a whole allowance in again.

| One run each | Committed | Starved | Shed | Commits a second, from 6 s into the surge |
| --- | --- | --- | --- | --- |
| Before | 4,899 | 46,654 | 59 | 0 to 208, and at most 10 for 17 s on end |
| After | 21,503 | 387 | 29,569 | 63 to 1,250, and 866 at the median |

**Cost.** Healthy nodes end more in 2 s than their allowance, so they are unaffected. If others' work makes a commit take over 2 s on most nodes, the window shrinks to 64 where a larger one might have served more.
The first flood after a calm is still a whole allowance. A cluster of which only one cell is swamped is not recognised.

**Test.** `WindowTest.swampedNodesGoOnServingThoughTheirAllowanceTakesLongerThanTheDeadline`, in a model of one queue. Its first form was the known issue's test, which failed.

The Node.js and Python clients stay with one node, and ping it only while a call waits and there is another to ask. They follow the latest ping for 3 s, and their limit has the same rule, which is tested only as arithmetic.
With one address they at first sent no pings. They now do once 64 calls run, so the known issue stands only for other clients. `connections.test.ts` and `test_window.py` show it.

## A generator that starved its own bookings

With 16 to 48 clients, some overloaded runs shed nothing and starved 94%. With 32 clients on three cores, the generator's thread started bookings up to 8.5 s late. Each window had room, so the thread did the work of starting them all,
and never caught up. A booking that starts 9.9 s late costs the cluster as much as any, and cannot finish. The generator now sheds one that has used three quarters of its time, as the window does.
That cause is inferred from the lag: the 94% itself was not reproduced.
