# `undo` revived a key that a later range delete would have removed

**Found by** a tester, in plain use.

**How it showed.** A job deleted a customer's card, and the customer's range was deleted later. Undoing the job brought the card back.

**Cause.** A change listed only the keys that a range had, and an empty range made no change at all.

**Fix.** From cluster version 17 the collection's leader adds a `RangeMark` for each range. The gateway could not, since a resend across the upgrade would then have had another fingerprint. An undo counts the range as a writer of the absent keys in it, until that transaction is itself undone.
Nothing tells whether a range was deleted before that version, so a commit that deletes keys records that marks will follow, and one without that flag is not reversible. The costs are that refusal, and a revision for each empty range. A copy of such a commit that fills a hole in a replica's history lacks the flag, so that replica refuses too.

**Test.** `UndoTest.aRangeThatWasDeletedLaterIsAWriterOfTheKeysThatItWouldHaveTaken`, and the three after it.
