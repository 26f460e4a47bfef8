# Another local user could make every restart count as a reboot

**How it showed.** A reader of the code saw that anyone may create a node's note in `/dev/shm` before the node does. The node rightly refused that file, but then had no note, and was unconfirmed after each restart.

**The cause.** The note had one name, which anyone can work out.

**The fix.** A node looks for a regular file of its own user under that name, with any suffix. If it has none and the name is taken, it adds a random one.
If it finds several it deletes them all, since an older note would vouch for an old copy of the disk. For the same reason it keeps a suffixed note once the usual name is free again.

**Not chosen.** A suffix that is kept in the data folder would go back with an old copy of that folder, and find that copy's note.

**What is left.** A user who fills `/dev/shm` before the node's first start after a boot still leaves it without a note. The node logs that.

**Cost.** One listing of `/dev/shm` at each start.

**Tests.** `FileSharedLogTest.aNoteWhoseNameIsTakenOutlivesItsProcessAllTheSame` and `ofTwoNotesNeitherIsBelieved`. Both failed before.
A real node whose note had been given to another user made one of its own, and made no other at its next start.
