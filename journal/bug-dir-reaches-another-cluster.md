# `--dir` acted on whichever cluster had its ports

**How it showed.** A tester stopped the local cluster in A, and started B on the same ports, as the defaults do. With `--dir A`, `resolve` called a committed ID lost, `submit` confirmed
a write that went to B, and `cluster drain 2` drained B's node, retired A's, and said that its folder could be deleted.

**The cause.** Only the addresses were taken from `cluster.json`.

**The fix.** Before a command with `--dir` asks the cluster anything, `LocalCluster.requireOwnNodes` asks for a status at the address of each member whose process is not running. An answer fails the command,
unless it has the folder's cluster ID and others of the folder's nodes run, as when one was started by hand. So a copy of a folder does not reach the original either.

**Test.** `WrongFolderTest`. Both cases fail without the fix.

**Cost.** While a member is stopped, a command first makes a refused connection. If all of a folder's nodes were started by hand, or it was moved while they ran, they must be named with `--cluster`.

**What it does not cover.** The check is made when the command starts. From then on it is a client of those addresses like any other, and calls carry no cluster ID. Only TLS tells two clusters apart then.
That is a known issue, and `WrongFolderTest.aRunningCommandDoesNotReachALaterClusterOnItsPorts` is expected to fail. A fix needs a cluster ID in every call, since checking again leaves a gap before each.
