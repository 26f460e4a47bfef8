# `export` took a log that had lost its end for intact

**Found by** a tester of rescues.

**How it showed.** After three bad disks, a surviving log lacked its last blocks. Its export counted towards the majority that proves a copy complete, so `import` exited with 0 and confirmed writes were missing.

**Cause.** A start compares the log with the node's note, and is otherwise confirmed by peers. `export` used the same scan with no note and no peers, and took "not shown to be damaged" for "intact".

**Fix.** `export` reads the note without changing it, and a log that ends before it is damaged. So is one that ends in a block which does not check, with or without a note. The note also exposes an old copy of a disk.

**Cost.** A power cut can tear a block that was never confirmed. That log now proves nothing either, so `import` needs another node's export, or `--allow-missing`.

## Without a note

After a reboot there is no note. If the last blocks were cut off whole, or the first of them has lost its header, the files are those of a node that stopped a little earlier.
That was left open at first. A second tester then lost a confirmed write with it, with exit code 0: two disks gone, and the third log short.

**The wrong guess** was that the log had to be judged by itself, as intact or damaged, and that to doubt it would make `--allow-missing` mean nothing. But a node that starts has a third verdict, unconfirmed, and relies on its peers.
And a cluster is exported because a group has lost three disks, so a real rescue needs that option anyway. Only the imports that passed on a bare majority were at stake.

**Fix.** `export` judges the note as a start does: its position, the log's history up to there, and its run. So a note of another cluster with the same ID, or of an earlier stay on this machine, vouches for nothing.
Format 5 records the verdict with each log. `ExportProof` wants a majority of logs with notes, or else the log of every voter. In the second case `import` says that it had no notes.

| Not chosen | Why |
| --- | --- |
| Four logs of five without notes are enough | One lost disk and two short logs then pass, which is no more faults than the tester's scene |
| Stop even with all five | A write is then missing only if three disks have each lost its blocks. The cluster itself would go on from those disks, and no file can show more. Each import after a power cut would drop the expiries of holds for nothing |
| Write the durable end to a second file | It adds a write to each batch and changes the format. Unless it is synced too, it lags after a power cut, and a disk that loses synced blocks can lose that file's too |

**Cost.** Three or four exports that were made after a reboot, or by the last release, now need `--allow-missing`.

**Tests.** `ShortLogExportTest`, with and without notes, `ExportProofTest`, and `LogFolderTest.soIsOneWhoseLastBlockDoesNotCheck`.
