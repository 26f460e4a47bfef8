# Nodes that are short of CPU commit nothing in time under an overload

**How it showed.** A checker pinned five nodes to two busy cores, and offered ten times what they had carried. Four bookings committed in 30 s. [The runs](promise-check.md#an-overload-of-slow-nodes) show that `630ad18` does the same.
It depends on how starved the nodes are. Of 17 later runs at several commits, seven went on committing and ten did not. Nine of those ten were made at a load average of over 100. All ten were also of later commits than the seven,
so these runs do not rule out that a fix has made it likelier.

**The cause is not proved.** A client's window never falls below the nodes' allowance, which here was 13 s of work, so every call that is admitted is late. The window also grows while no answer arrives at all.

**This is open.** No fix has been tried. The one to try is an allowance that follows what a node has lately served.

**Test.** `WindowTest.knownIssueNothingIsInTimeIfTheAllowanceTakesLongerThanTheDeadline`, which is expected to fail. It shows that cause in a model of one queue, and not on real nodes.
