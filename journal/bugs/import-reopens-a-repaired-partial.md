# An import reopened or undid a partial whose repair had landed

**How it showed.** A tester of imports left out a collection in which two repaired partials had landed. One was open again, and no repair could close it. The other became a loss, and its next attempt applied the repaired action again.

**Cause.** A partial was settled before its repair, and without a look at it.

**Fix.** Repairs are settled first. A name whose repair stands is a repaired partial, even if none of its own parts is left, or the ledger lacks it. A partial whose repair is undone opens again, also once a retention has left only its lasting copy.

**Cost.** What such a partial newly lacks is in its outcome and in what `import` prints before it stops, but not among the open partials. The import reads its scratch ledger once more, and once for each level of repair.

**Test.** `ImportedLedgerTest` asserts that closure and repair agree.
