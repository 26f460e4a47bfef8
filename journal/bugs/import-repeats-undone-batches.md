# `import` landed undone batches again

**How it showed.** A tester of backups restored a cluster to before an import. The same command then loaded the rows again, without a word.

**Cause.** `Importer` took the next ID after any loss, also after `UNDONE`, which nothing may retry by itself.

**Fix.** It stops at such a batch, and names `--again`. It already had the fate, so this costs nothing.

**Test.** `ImportOutcomesTest.aCollectionThatLagsStopsItAndThenLeavesPartialsAndUndoneNames`.
