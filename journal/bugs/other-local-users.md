# Other local users could read a node's data, or stop it

**How it showed.** `nobody` found a confirmed value in a data folder. It also made the node's note in `/dev/shm` before the node did, and ended the node by emptying it.

**The cause.** Modes were left to the umask, and the note was mapped whoever owned it.

**The fix.** A new data folder is 0700. In one that was there, every start takes the other users' rights from the parts that hold data, and from the lock, which a
reader could hold. The folder itself keeps its mode, since it may be one that is shared. Exported files are 0600. A note of another user is not used.

**The tests.** `DataFolderModesTest`, and `FileSharedLogTest.aNoteThatAnotherUserOwnsIsNotUsed`. Each fails without its fix. `StoppedNodeTest` and `SalvageTest` check the modes of an export and of `set-aside/`.

**The cost.** A backup must run as the node's user or as root. Another user can still take the note's name first, and each restart of that node then counts as a reboot.

**A second reading.** By reading: `log/`, `state/` and `set-aside/` are private also when they are made after the start, in a shared folder. Only `identity` stays readable there. Nothing was changed.
