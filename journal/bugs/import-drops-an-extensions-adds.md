# An extension lost its adds through an import

**How it showed.** Two developers found it by reading each other's changes. A reservation that was extended after a whole import, or whose extension was only staged in the export, gave nothing back when it lapsed.

**Cause.** The import wrote a key's timer, but not the row of `OwedAdds` by which a leader finds it. And `StagedWrites` let any put replace the expiry.

**Fix.** It writes that row, which costs one more for each reservation. A staged put keeps the adds by the rule that a leader follows.

**Test.** `ImportOutcomesTest.everyOutcomePartialAndSettingMovesAndNoNameLandsAgain` extends one hold both ways.
