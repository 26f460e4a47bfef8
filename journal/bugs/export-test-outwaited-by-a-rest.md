# A test of exports waited for a convoy for less than a cell rests

**Found by** two developers, each once, on a busy machine.

**How it showed.** `SeededExportTest` waited 90 s in vain until transactions were fused, before it had exported anything.

**Cause.** The test was wrong. The nodes' logs show the cell being gathered, spread after 11 s, gathered again after 64 s, and spread again after 11 s. That fits `CellShape`, which spreads a warm leader that fuses too little of its load, and doubles its rest each time. If the drops and erasures before the export outlasted the first rest, the wait for the scene began in one of two minutes.

**Fix.** That one wait now has the two minutes on top of the usual limit. The load and every assertion are the same. `--steady-leaders` was tried first, and the test failed with it too.

**Test.** `SeededExportTest`.
