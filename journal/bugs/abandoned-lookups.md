# Nothing bounded the lookups of parts that had timed out

**How it showed.** By [a reading of the store's queues](../kind-starvation.md#the-log-the-network-and-the-store). It was not seen on real nodes.

**The cause.** A part's keys are fetched through a queue that has no limit of its own. A read stays charged until its keys have come, but a part that was cancelled gave its charge back at once, while its lookups stayed queued and
kept its body on the heap. So if a store read more slowly than it was asked to, each timeout made room for a retry that queued more, and the queue could grow until the heap was full.

**The fix.** Such a part stays charged until its keys have come, or the term ends (`Parts.releaseMemoryOnceFetched`). New parts then find no room, and wait at their coordinators.

**The test.** `CollectionTest.aPartThatIsCancelledWhileItsKeysAreFetchedStaysChargedUntilTheyHaveCome`, which fails without it.

**What it cost.** A tenant's share stays used while a slow store works off lookups that nobody wants. They are not skipped: a skipped row could be taken for an absent one.
