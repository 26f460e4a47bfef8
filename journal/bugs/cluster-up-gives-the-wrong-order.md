# `cluster up` gave the wrong order

**Who found it.** A tester of `resume`.

**How it showed.** After a reboot it failed after three minutes: if a drained node's folder had been deleted, or if the first `up` had been cut short before any election.

**Cause.** It listed the empty node at a retired address. And it never said, as `init` does, that a cluster is new.

**Fix.** It leaves that node out. `cluster.json` counts a cluster as formed only once it has had a leader, and until then `up` gives the order of `init` too. **Cost.** None known. **Test.** None in the suite.
