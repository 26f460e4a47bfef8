# Which known issues have a test

[The list of known issues](../docs/known-issues.md) is for users, so it says only what they see and what to do. This note keeps what it used to say about tests.

An entry that is not named below has a test that runs and is expected to fail, so the suite fails once the issue is gone. Such a test quotes the bold words with which its entry begins: search for them before you reword one.

**No test at all:**

- A `backup --follow` that starts again reads its whole full backup first.
- Restoring an old cut from a bucket downloads every later full backup too.
- Admin calls are recorded only on the node that took them.
- `give-up` refuses a group that no convoy waits for.
- On shared 8-core machines, the default can fall behind.
- A machine whose CPU is slower than its peers' keeps a full share of the leaders.
- Gathered collections can carry less at the peak. It was seen on real machines.
- `status` can call a node unreachable in a storm of new connections.
- Calls wait after an upgrade or a restore if very many keys expire.
- Nothing can read the saved rows of a group if some of them are damaged.
- A second failure costs seconds while a node is still catching up.
- A node does not start with `-Xshare:off`.

**No test that is expected to fail,** since the behaviour is meant or cannot change:

- One group without a majority can stop the others. `ConvoyRecoveryTest` shows it.
- A ledger shard that was given up ends backups, snapshots and erasures.
- `restore --collection` refuses a cut if it cannot read every change since.
- An earlier release's backup cannot be verified.
- After a restore, a name from after the backup's end runs as new, and some undone commits can only be counted.
- The wrong answers that remain until an upgrade is finalized.
- A caller can keep others off a key for 15 s at a time.

**Tested in part:**

- A machine that is restored from a snapshot of its memory: only the case in which the hypervisor says so.
- A list that passes the timer: the `OLD=NEW` entry, but not the hosts file.
- A thousand Python tasks on one hot key: the test shows what a refusal costs, and not the rate.

**Off the list,** because it is unconfirmed and a user could do nothing about it: the cluster's stream may still stall in an overload of nodes that are very short of CPU.
