# A running node did not notice that its log's folder was gone

**How it showed.** A tester removed `log/` under a running node. It logged nothing, and `status` allowed two more failures. After a power cut and two lost disks, every group refused work.

**The cause.** [The scrub](log-rots-unseen.md) ignored every failure to list the folder, since a want of descriptors says nothing about the files. The blocks still read through their open descriptors.

**The fix.** A folder that is missing or has a bad inode is damage. The node then cannot begin a new segment, and stops.

**Test.** `LogScrubTest.aMissingFolderIsFound`, which fails without the fix. No test has a folder with a bad inode.

**Cost.** None.
