# The launcher and the local cluster

The choices here were reasoned, not measured against each other.

**When to build.** Timestamps change when a tree is copied, and a machine that only runs nodes may have no network. So
`./landfall` compares a hash of the sources' content with the one in `target/dist`. Maven itself goes by timestamps, and
could leave a stale class under a fresh hash. So the script builds in a clean copy: 9 s on 32 cores, when there were few
modules. That also keeps it from rewriting jars that a running test uses. Nodes survive a rebuild because the new jars
are new files, and `Main` opens all of its jars at once.

**Whose pid.** `cluster.json` outlives its processes, and pids are reused. A pid is signalled only if its command line
names that node's folder. A node that is down keeps its last pid in the file, since `kill 0` would hit the caller.

**Forming once.** An empty node beside formed ones may have lost its disk. So `init` and `cluster up` send `Form` only if
*all* the nodes are empty, and `cluster up` only if it has never seen that cluster formed.

**Tests on real processes.** Each class shares one cluster, and one class runs for every eight cores. Healing between
tests would hide a node that a bug had stopped, so the logs are searched for exceptions afterwards. The partial is made
by dropping one coordinator's messages to one collection; the hold, the revocation and the rival are real. "Power loss"
there only forgets the notes in `/dev/shm`: unsynced writes are dropped in the simulator alone.
