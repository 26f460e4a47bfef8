# A restore lost an erased reservation's stock

**Found by** a tester who ran a backup from a timer.

**How it showed.** Between two runs a customer reserved 2 of 10, and was later erased. A restore to before the erasure had the take from the counter and no reservation, so the 2 never came back. It said nothing.

**Cause.** An erasure turns old writes into deletes, and the backup copied those as the history of earlier cuts.

**Fix.** From cluster version 17 the sweep leaves an erased write as a delete with a delta of 0, which no real delete has. The API hides that. `ErasedWrites` finds the keys whose last write in the cut is one of those, and the restore names each. The timer's row survives an erasure, so a key that owes adds is loaded empty and due at once. It lapses as any other does, which already handles bounds, dropped counters and landing once.

A chain that began before version 17 has no marks. There the restore names every delete that a later erasure covers, and a timer in the same change still proves a write.

| Not chosen | Why |
| --- | --- |
| Refuse such cuts | With nightly backups and daily erasures, that is nearly all of them |
| Infer it from the erasures in the feed alone | A real delete looks the same, and the erasure may come after the feed was read |
| Add to the counters in the restore | It would repeat the rules of a lapse |

**Cost.** Two bytes for each erased write. For a moment after the restore, the key can be read with an empty value. The value itself stays lost, which is what the erasure was for. A restore that an earlier build began cannot be resumed by this one.

**Test.** `BetweenBackupsTest.aRestoreNamesTheErasedKeysThatItLacksAndGivesTheirStockBackOnce`.
