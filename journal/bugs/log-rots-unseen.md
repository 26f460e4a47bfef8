# A running node never found or healed damage to its log

**How it showed.** A tester changed one byte of a running node's log. A peer caught up from that node, which saw the bad checksum, counted it and logged nothing. `status` still allowed two more failures.
A power cut then cost two other disks, and every group refused work for good. A quiet cluster keeps its log for months, so single bad bytes on three nodes would have done the same.

**The cause.** Only a start judged the log, and it drops all that follows a bad block. Likewise only a start read `identity`, and the store's `CURRENT` and manifest.

**The fix.**
- `FolderScrubber` reads the log, past the page cache, at about a gigabyte an hour. What it or a catch-up finds shows in `SharedLog.damageEnd`. Only a position that is still kept counts, so a race with a trim is no alarm.
- The node has forgotten nothing, so it does not restart, which would make it one of the bad disks. The log begins a new segment, and `Checkpoints` follow each other until the damaged one is trimmed. That needs no peer, so it works on every node at once.
  Until then the node names itself in its status, and is not counted.
- The same thread writes a damaged or missing `identity` again.
- The store's `Scrubber` daily checks `CURRENT`, the manifest's checksums, and that every live file is there. Damage there is healed as any other damage to the state.

**Tests.** `RottingLogsTest` damages all five logs and cuts the power, also with no majority and with entries that are not committed. `LogScrubTest` flips a bit in each byte of a segment, and scrubs during writes and trims.
`ScrubberTest` does the like for the store. `DamagedDisksTest.aRunningNodeFindsAndHeals…` runs a real node.

**Cost.** At most 256 KiB of reads a second. A member that needed the trimmed part gets a copy instead. No format changes.

**What is left.** Damage counts only once it is found: within about an hour for the log, and a day for the store. The store's scrubber reads through the page cache, and reads no filter blocks. No test shows that the log's reads reach the device.
