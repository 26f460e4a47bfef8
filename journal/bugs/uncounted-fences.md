# Entries of fences did not count towards the size of a message

**How it showed.** In seed 45500852, which has the simulator's small messages, a leader sent 4,568 bytes where 4,096 are allowed. A real network drops such a message, each time that it is sent.
At the real limit, that takes 512 such entries in a row in a group that has had hundreds of nodes.

**The cause.** `AppendPipeline.limit` added up only what a state machine gets of each entry. That is nothing for fences or a change of members, and 14 of these 16 entries were fences.

**The fix.** It counts their encoded size (`Wire.size`). That costs one more encoding of each such entry.

**The test.** `MessagesTest.fencesCountTowardsTheSizeOfAMessage`. The seed passes with the fix alone.
