# A shard that was given up locked keys for ever

A tester gave up a damaged ledger shard. The atomic parts that it had staged kept their keys, so reads, scans and pages of changes of sound collections failed for good, also for writes that had been confirmed.

**Cause.** Only a part's own shard could end it.

**Fix.** A part whose shard is given up reports to the first living shard, which asks every collection for the dead shard's parts and receipts. A transaction lands if it has written somewhere, or if it is atomic and was refused nowhere. Unless it is known to be whole it is first listed as a partial, under a name of the living shard. Its own name still gets no answer. The lists of partials now pass over a dead shard, where they used to time out.

| What we weighed | Why not |
| --- | --- |
| Each collection decides alone | It would land a part whose transaction another collection has refused |
| Put the number of parts in every header | It costs every booking, and still cannot tell a timeout that the dead shard had recorded |
| Send the dead shard's names to the living one | An import would load those rows into the wrong shard |
| Believe any collection's watermark | We built this. A watermark lists only the open tickets of its own collection, so seed 10 of `GiveUpSeedsTest` dropped half of a confirmed transaction |

**Cost.** Two messages behind cluster version 17. The keys stay locked while any other collection is silent, or if no shard is left. An atomic transaction can land without a part that was never staged, and is then listed.

A second tester then had atomic bookings land that had been called sold out, and the number of parts [went into the header after all](lost-booking-landed-without-its-shard.md).

**Tests.** `GivenUpTest` and `GiveUpSeedsTest`.
