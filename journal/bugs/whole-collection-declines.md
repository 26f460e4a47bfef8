# A name was declined on collections that had changed

**How it showed.** With `Checks.WHOLE_COLLECTION`, a tester's function read a key of each of two depots, and scanned each. A rival moved the only truck between the scans. The function gave up,
and its name was declined for good, on a state that never existed. A throw was passed on in the same way. Only the Java client has this setting.

**The cause.** The transaction that confirms a function's reads checked the keys that were read, and left out their collections' revisions. A read of no key counted as no read at all.

**The fix.** `ReadingDraft` keeps the revision at which it first read each collection, and checks it with the rest.

A review on real nodes found one more way: a function that read only a key which it had just written asked the collection nothing, and so did not depend on it. Such a read now fetches the revision.
Otherwise the fix held: 1,207 verdicts on a moving truck were right, and 1,857 inserts of the next free number committed, while two nodes were killed and one was paused.

**Test.** `WholeCollectionChecksTest`. Four of its five cases fail without the fixes.

**Cost.** With that setting, a function that gives up or throws always needs a transaction of checks, and runs again if anything in those collections has changed.
