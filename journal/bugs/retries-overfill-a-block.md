# One client's retries overfilled a block, and stopped the convoy's leader

- **Found by** a tester. 320 names of one shard each had a first attempt that was refused at 64 keys of 1 KiB. Their tiny later attempts were sent together, and the leader exited with "a log entry of 14508240 bytes could not be replicated".
- **Cause.** A block was closed by the size of its parts. A later attempt also rewrites its name's row, here 64 KiB, and each row has the label, result and actor. A share cannot be split.
  The requests that had waited for a joint's name were also decided within the share, and any number of those can be lost there.
- **Fix.** The shard tells the block what it will write (`LedgerRecord.bytesToLand`), and the waiters are served after the share has ended. A collection's waiters were already woken outside its share.
- **Cost.** A name that has losses is encoded once more. A first attempt pays a few additions.
- **Tests:** `FusedTransactionTest.itsBlockIsToldAllThatItsShardWillWrite` and `thoseThatWaitedForItsNameAreNotDecidedWithinItsShare`.
