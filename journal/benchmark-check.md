# Checking every answer of a benchmark

**Problem.** Five minutes at 75,000 a second is 22 million bookings and 90 million parts. Every answer must be checked,
and whatever the benchmark keeps must not cause pauses, since its own lateness counts in the waits.

**Options**, compared by reasoning; only the last was built.

- Keep each booking, and read its keys back. Hundreds of bytes of live objects for each, all traced by the collector.
- Keep each outcome in arrays, and make the traffic again afterwards. Compact, but a key that is put or deleted twice
  needs the commit order anyway, and a lost booking must be looked for key by key.
- Use the commit order. Revisions have no gaps, so a landed part is one 8-byte fingerprint in an array indexed by its
  revision. Afterwards each collection's changes must match that array exactly, and a scan must match the changes.

**Chosen:** the last. A loss needs no memory, because if it landed there is a change that nobody claimed. A counter's
fingerprint holds its delta, so a lost update shows at the revision where it happened and not only in a total.

**Cost.** The check reads the run's data twice, as changes and as keys. Nothing else may write to its collections.

**Guessed wrong:** that primitive arrays would be enough to keep the default collector's pauses short. Replaying one
trace at 2,000 a second on a machine with a load average of about 50, G1's pauses had a median of 33 ms and a maximum of
64 ms. In a second replay of it ZGC's longest was 0.04 ms, so `./landfall bench` uses ZGC.
