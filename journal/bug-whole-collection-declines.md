# A name was declined on collections that had changed

**How it showed.** With `Checks.WHOLE_COLLECTION`, a tester's function read a key of each of two depots, and scanned each. A rival moved the only truck between the scans. The function gave up,
and its name was declined for good, on a state that never existed. A throw was passed on in the same way. Only the Java client has this setting.

**The cause.** The transaction that confirms a function's reads checked the keys that were read, and left out their collections' revisions. A read of no key counted as no read at all.

**The fix.** `ReadingDraft` keeps the revision at which it first read each collection, and checks it with the rest.

**Test.** `WholeCollectionChecksTest`. Three of its four cases fail without the fix.

**Cost.** With that setting, a function that gives up or throws always needs a transaction of checks, and runs again if anything in those collections has changed.
