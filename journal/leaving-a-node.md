# A client leaves a node that cannot serve

## The problem

With two nodes cut off from their peers, Java calls waited up to 24 s while the other three served. A client knew only two things of a node: that its connection was open, and that it had sent something within 1.2 s.
A node that is cut off passes both tests, since it answers pings and tentative reads by itself. It kept each call for the whole try, of 2, 4 and then 6 s, and its answer named a stale leader, which was often the other such node.

## Options

| Option | Verdict |
| --- | --- |
| Avoid a link for 10 s once a try has timed out there | A draft. Every call that is open then still waits 2 s, again every 10 s, and a group without a majority makes the client avoid sound nodes |
| Send every slow call to a second node as well | It needs no signal, but doubles the work in an overload, and a call that waits for a rival looks the same |
| Close the connection after 225 ms of silence | A prototype. A collector's pause then costs a reconnection, and a far or slow link never gets an answer |
| **The node says that it is unfit, and brief silence counts as the same** | Chosen |

The flag is in the answer to a ping, and not in every message. So the node's path for calls is unchanged, and a link in use costs ten pings a second.

A wrong guess is made cheap, so that it can be made early: the connection stays, only small calls move on mere silence, a call moves three times at most, and only if another link is fit.
The silence that is borne grows by twice the ping's longest recent trip, so a far node, or one that has just paused, is not left again and again.

**A wrong first version** heard only whole messages and reports of progress. It moved a read whose 2 MB answer had been arriving for 200 ms, which `SlowLinkTest` showed. Every frame now counts.

## Results

The longest wait of a booking with no rival, in ms, at 300 a second. Five nodes and the client shared three cores with other work, and the worst wait with no fault was 34 to 193. Each figure is one fault.

| Fault | Before | This change alone | With the peers' judgement, which sets the flag |
| --- | --- | --- | --- |
| One node frozen | 1,516 to 1,717, at 2,000 a second | 1,395 | 917 |
| Two frozen | | 1,730 | 935 |
| Two cut off | up to 24,000, at 500 a second | | 942, **3,892** |
| One deaf | 6,000, at 500 a second | | 572, 927, **1,732** |
| One mute | | | 609 |

By itself the change gains little, since a booking also waits for the elections. **The limit of 1 s was missed twice in eight faults, and the aim of 300 ms always.**
In the run of 3,892 the first elections came 1.4 s after the cut. Then 26 bookings that had begun over 3 s all ended at once, so one group probably took that long to elect. The wait of 1,732 was not examined.
The Node.js and Python clients [ping only while a call waits](python-client.md#leaving-a-node).


The scene that had shown 24 s, two nodes cut off for 30 s at 500 a second, then gave 551 and 813 ms at the cut, and under 200 for the rest of it.
**The return costs more:** 1,809 and 1,061 ms there, and once 3,662. The nodes were then catching up on three cores beside a polling `status`. That was not examined.
