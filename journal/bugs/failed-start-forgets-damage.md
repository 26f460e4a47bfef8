# A start that failed forgot that its log was damaged

**How it showed.** Three nodes confirmed a write. A tester emptied two of them, and flipped a bit in the third one's log. That node found the damage, and stopped for want of room. Once it had room, the cluster served:
a read was stale, and the committed ID was resolved as lost. With room at the first start the group refuses work, as it must when three disks are known to be bad. A `kill -9` at that moment did the same.

**Cause.** The start erased the note and set the damaged segments aside, which leaves a sound, shorter log. The loss was recorded only later, with the node's new run.

**Fix.** It first makes an empty file, `log/DAMAGE-FOUND`, durable. Every start that finds it counts the log as damaged, and it is deleted once the new run is on the disk.
Likewise a note that shows a log as old now stays until the first block is reported.

**Tests.** `FileSharedLogTest.damageIsStillKnownAfterAStartThatFailed` and `theNoteThatShowsALogAsOldOutlives…` failed before. The tester's script now passes.

**Cost.** Three more syncs at a start that finds damage. The format's number is unchanged: an earlier build ignores the file.
