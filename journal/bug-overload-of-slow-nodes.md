# Nodes that were short of CPU committed nothing in time under an overload

**How it showed.** A checker pinned five nodes to two busy cores, and offered ten times what they had carried. Four bookings committed in 30 s. [The runs](promise-check.md#an-overload-of-slow-nodes) show that `630ad18` does the same.

**The cause.** A trace of the client's window showed three things, with five nodes on a third of a core.

1. The signal falls silent just when it is needed. A call that takes 2 s is sent again, and the answer to a resend is not timed. With no samples the window takes its calls to be waiting for a key or a dead collection,
   and grows by a sixteenth every 100 ms. It reached 41,000, so every call that was offered was let in.
2. Before that, the nodes reported a delay of 250 ms for commits that took 1,800. A gateway with under 64 calls open counts as idle, and takes what it sees for its baseline.
3. The window's floor, 2,560 calls, was by itself 10 to 25 s of work.

**The fix.** Both clients have a second limit, `ThroughputCap`, which rests on neither the delay nor the floor. While most timed answers take over a second, only as many calls run as were served in the last 3 s.
So too if no answer is timed and calls are stuck. [The manual](../docs/concepts/overload.md#2-the-clients-window) has the rules. The nodes and the wire are unchanged.

| Five nodes on a third of a core, one run each | Committed a second in the surge |
| --- | --- |
| 200 a second, then 2,000 for 35 s, before the fix | 0 from its 12th second, and under 65 for 18 s after its end |
| The same with it | 76 to 308 throughout, and all 200 from 8 s after |
| 20 a second, then at once 2,000 for 45 s, from 100 clients, with it | 0 for 25 s, and then rising to 100 |

**The tests.** In `WindowTest`, `aClusterGoesOnServingThoughItsAllowanceIsMoreWorkThanFitsInADeadline`, `thirtyClientsLetItGoOnToo` and `itRecoversFromAFloodOfWhichNoAnswerIsTimed` fail without the cap,
and so does the first one's twin in the Node.js client. Others hold that distance, a pause, a dead collection, long polls, an import and an outage do not shut it.

**What it cost.** If commits take over a second by themselves, and whole calls over 3 s, the cap falls to its least. If nearly all of a busy client's calls wait for a dead collection, new ones wait in the client
after 5 s, and may fail there as overloaded. The Node.js client does so in an outage too. One that runs only functions of over 5 s starts few more until the first has committed.

**What failed.** Slow answers alone as the sign: in a sudden flood only one or two answers take between 1 and 2 s. Waiting until calls ran out of time, with a least size of a 32nd of the allowance:
a hundred clients then committed nothing for 35 s. An allowance that follows what a node has served was not built, since it travels only in timed answers.

**What is left.** A client needs up to 5 s to notice, and the nodes must then work off what it has sent. That is a known issue, and `knownIssueASlowClusterCommitsInEverySecondFromTheStartOfAFlood` is expected to fail.
A window that starts small after every calm would end it, but [held back bursts that a healthy cluster had room for](admission.md#why-the-rate-fell-after-a-million-bookings).
