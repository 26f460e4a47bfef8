# Idle strangers at the peer port used up a node's files

**How it showed.** With a limit of 2,048 open files, connections that sent nothing stopped a node within 3 s, because it could not open the next segment of its log. No certificate was needed.

**The cause.** The peer port accepted any number of connections, and gave each 10 s.

**The fix.** A connection must be admitted before 1,024 later ones have come, or an eighth of the limit on files if that is less. The oldest goes, and not the newest, so that idle strangers cannot keep a peer out. The API may take half of the limit.

**The test.** `PeerTlsTest.silentStrangersAreBoundedInNumberAndKeepNoPeerOut`.

**The cost.** A flood that opens that many connections during each handshake of a peer keeps that peer from connecting. Links that are open stay open. A flood needs a firewall, as before.

**A second reading.** By reading, the bound holds, and its queue is used on one thread. A node that did run out of files advised freeing disk space. It now says to raise the limit on open files,
for the log and for the store (`aLackOfDescriptorsIsNotBlamedOnTheDisk`, in `FileSharedLogTest` and in `StoreFailureTest`). Each was seen to fail with its advice taken out.
