# Nothing could read a log beyond its damage

- **Found by:** a review of the manual.
- **Symptom:** after more than two bad disks, a confirmed write could be only in the intact blocks after a log's damage. The node kept those files, and no command showed them.
- **Cause:** the only reader was the replay, which must stop at a gap.
- **Fix:** `set-aside` takes a log's files, with `--group` and `--kind`. `DamagedSegment` looks for a block at every byte, which is safe because a block names its position and its checksum is salted.
  If the header has lost the salt, an equivalent one follows from running a checksum backwards. Two blocks must agree on it.
- **What would not do:** letting `export` apply those entries. An entry means something only after all before it, so the rows would be wrong in silence.
- **Left:** a group's saved rows, if some of them are damaged. That was not tried.
- **Cost:** none for a node. The command holds the group's entries on its heap.
- **Tests:** `DamagedSegmentTest` and `SetAsideEntriesTest`.
