# Waiting readers kept saved values in memory

**How it showed.** One client killed a leader by writing large values to keys for which readers were queueing.

**Cause.** A written value stayed in its slot for as long as anybody pinned the key. Its charge ended when it was saved, and a pin is charged only for the head of a row.

**Fix.** When a row's last write is saved, its slot keeps only the head.

**Test.** `PinnedValuesTest`.

**Cost.** A read of a large value on a pinned key goes to the store, as it does for any other key.

**A second reading.** By reading, a slot is cut only when no write of it is unsaved, and a read that finds another revision in the store does not answer from it. Nothing was found.
