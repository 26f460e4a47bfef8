# `import` reported a collection twice

**How it showed.** A tester of [the export of expiries](export-drops-staged-writes.md) saw `import --json` print two lines for one collection, each with part of its count.

**Cause.** Keys that add when they expire are loaded in a later pass, and each pass reported itself.

**Fix.** Such a collection is reported once, after its last pass, with the sums. It costs nothing.

**Test.** `ImportExpiriesTest` counts the lines, and checks a total that spans both passes.
