# A busy node is not sick

**The problem.** Probes waited behind a node's work, as a booking does. So a busy node was late, and a cold one silent. Shunning it passed its load on, and left an idle peer beside which the next looked worse.

**The design.** A thread that does nothing else answers the probes, on connections of their own. Lateness and silence then have only causes that a move of leaders cannot pass on, and the rules that excused busy nodes are gone.
