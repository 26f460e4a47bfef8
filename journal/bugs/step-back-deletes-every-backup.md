# A short step back of all clocks made `--keep` delete every earlier backup

- **Found by** the tester of the fixes for wrong clocks. It came with them, and was never released. All clocks, the backup machine's too, were 30 days behind for 7 s beside `--follow --full-every 1d --keep 14d`.
- **Cause.** The step began a full backup in the past. The new rule that a chain ends no later than the next one began then dated every earlier chain in the past too.
- **Fix.** That rule holds only for a chain whose own end has yet to come. The backup machine's time in a manifest never goes back.
- **Cost.** A clock that was ahead by less than has passed since delays that chain's deletion by its error.
- **Test:** `BucketBackupTest.aChainThatBeganInThePastMakesNoEarlierOneOld`.
