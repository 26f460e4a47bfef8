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
