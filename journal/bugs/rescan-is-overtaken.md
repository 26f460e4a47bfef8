# A long rescan was overtaken for others' keys

**Found by** a tester.

**How it showed.** A scan of 30 s under a retention of 15 s ended in `OUT_OF_RANGE`, though no key under its prefix had changed.

**Cause.** A rescan read no changes, so its cursor stood still.

**Fix.** Each batch of a rescan first moves the cursor past changes that have nothing under the prefix. No key of the scan has such a revision, so it gives the same keys. It costs one more read for each batch.

**Test.** `ConsumersTest.aRescanThatOutlastsTheRetentionIsNotOvertakenForOthersKeys`.
