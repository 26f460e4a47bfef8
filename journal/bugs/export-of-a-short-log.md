# `export` took a log that had lost its end for intact

**Found by** a tester of rescues.

**How it showed.** After three bad disks, a surviving log lacked its last blocks. Its export counted towards the majority that proves a copy complete, so `import` exited with 0 and confirmed writes were missing.

**Cause.** A start compares the log with the node's note, and is otherwise confirmed by peers. `export` used the same scan with no note and no peers, and took "not shown to be damaged" for "intact".

**Fix.** `export` reads the note without changing it, and a log that ends before it is damaged. So is one that ends in a block which does not check, with or without a note. The note also exposes an old copy of a disk.

**Cost.** A power cut can tear a block that was never confirmed. That log now proves nothing either, so `import` needs another node's export, or `--allow-missing`.

## What is left

After a reboot there is no note. If the last blocks were cut off whole, or the first of them has lost its header, the files are those of a node that stopped a little earlier.

| Not chosen | Why |
| --- | --- |
| Trust no log without a note | Most rescues follow a reboot or move the disk. All would need `--allow-missing`, which would then mean nothing |
| Write the durable end to a second file | It adds a write to each batch and changes the format. Unless it is synced too, it lags after a power cut. It would narrow the gap, and was not built |

**Tests.** `ShortLogExportTest`, and `LogFolderTest.soIsOneWhoseLastBlockDoesNotCheck`. The known issue beside that one is expected to fail.
