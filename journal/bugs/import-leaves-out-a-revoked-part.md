# `import` left out a revoked part of a commit

**How it showed.** A tester of exports found it by reading. A transaction had committed in one collection, and its hold had run out in another, where no rival had overtaken it. The old cluster would have landed that part, and `import` left it out.

**Cause.** An export had no part's checks, so `StagedVerdicts` could not tell whether a revoked part conflicted with another that lands. It never included one.

**Fix.** Exports have each open part's body. A revoked part of a commit lands unless it conflicts with a part that may land too. It is then in an open partial, with its actions.
Any bound on an add to the same key counts as a conflict, and so does any other part in an export of format 2. The cost is a few more bytes in the first line.

**Test.** `ExportSetTest.aRevokedPartOfACommitLandsUnlessARivalForItsKeyDoes`.
