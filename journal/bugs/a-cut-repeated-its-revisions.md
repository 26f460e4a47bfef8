# A cut could repeat a collection's revisions 20,000 times before any charge

**How it showed.** A tester read it in the code. No run has shown a node harmed.

**Cause.** A request for a cut may name one collection 20,000 times. Each entry of the answer had its own copy of the revisions in `also`, and an answer is charged for only once it is whole.

**Fix.** Equal entries are one object. The answer is encoded only after its whole size has been charged for.

**Test.** `SmallRequestsTest.aCutThatNamesACollectionManyTimesHasItsRevisionsOnce`.
