# `--dir` acted on whichever cluster had its ports

**How it showed.** A tester stopped the local cluster in A, and started B on the same ports, as the defaults do. With `--dir A`, `resolve` called a committed ID lost, `submit` confirmed
a write that went to B, and `cluster drain 2` drained B's node, retired A's, and said that its folder could be deleted.

**The cause.** Only the addresses were taken from `cluster.json`.

**The fix.** Before a command with `--dir` asks the cluster anything, `LocalCluster.requireOwnNodes` asks for a status at the address of each member whose process is not running. An answer fails the command,
unless it has the folder's cluster ID and others of the folder's nodes run, as when one was started by hand. So a copy of a folder does not reach the original either.

**Test.** `WrongFolderTest`. Both cases fail without the fix.

**Cost.** While a member is stopped, a command first makes a refused connection. If all of a folder's nodes were started by hand, or it was moved while they ran, they must be named with `--cluster`.

## A command that was already running

**How it showed.** That check is made when the command starts. A `changes --follow` that outlived its cluster went on with the next one on those ports, and printed that one's changes. An `import` would have written to it.

**The fix.** Checking again would leave a gap before each call. So every call of a command with `--dir` carries the folder's cluster ID in the header `landfall-cluster`, and the `Guard` of another cluster's node refuses it unread.
The command then ends with that message. A session is checked only as it opens, so an empty node that could yet join any cluster opens none for such a caller.

**Tests.** `WrongFolderTest.aRunningCommandDoesNotReachALaterClusterOnItsPorts`, which was expected to fail, and two cases of `GrpcApiTest`. All fail without the node's check.

**Cost.** One optional header for each session or administrative call. Nodes of earlier builds ignore it.

**What it does not cover.** `--cluster` and the clients name addresses, and reach whatever is there unless they use TLS or `Credentials.onlyFor`.
