# A burst of commits deadlocked every group

**How it showed.** After a coordinator's crash with much work staged, no collection took a write any more, while `status` said "Serving".

**Cause.** A leader's rows counted as unsaved from the moment that their commit was decided, and commits bypass the budget. A node over its limit takes no entries as a follower. Those rows could be saved only
once other nodes had taken their entries, and those nodes were over their limits in the same way.

**Fix.** Only what a save can free counts as unsaved. Until its entry has committed, a leader's row counts as staged.

**Tests.** `BacklogTest`, and `CollectionTest.onlyWhatASaveCanFreeCountsAsUnsaved`.

**Cost.** One more queue for each written row, whose speed was not measured. During such a burst there is less room for new requests.

**A second reading.** By reading, rows that have yet to commit no longer count towards a backlog, and their charge ends with the term. Nothing was found.
