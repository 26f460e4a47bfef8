# A member that was placed again forgot its removal

**How it showed.** In the simulator, two members were on their way back to a group, two founders had long been absent, and the fifth got an old disk. The founders
started first, and elected a second leader. One disk was bad in the whole cluster.

**Cause.** A retired member answers probes with the configuration that removed it, which keeps a former one from starting. It erased that as soon as it was wanted again,
and until its copy arrived it said that the founders were the members. A member that set its copy aside did not record its removal at all.

**Fix.** The hard state keeps the removal for good, with a `Standing` that says whether the member is retired. A probe is told the later of that and the log's configuration.

**Test.** `ReturningMembersTest` fails in all ten cases without it. [retirement.pml](../../testing/models/retirement.pml) has the rule. It was not run on real processes.

**Cost.** The byte that marked a removal in the hard state has two more values, within format 5.

**A second reading.** By reading: every path that empties a member keeps its removal, and the model has the same three standings. Nothing was found.
