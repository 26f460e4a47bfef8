# What a group held for a convoy outgrew a copy's message

- **Found by** the simulator. Seed 900000000008 at `db60f3d2`, whose messages take at most 4 KiB, ended in "a message of 4807 bytes on CATCH_UP for 1 is over the limit". A copy had begun while a shard held a block.
- **Cause.** A group saved all that it held in the one row `held`: the shares, and every plain decision behind them. Nothing bounds that, and a copy carries each row in one message. On real nodes it takes 16 MiB behind an unsettled block. That copy's page is then dropped, and a group that needs the new member for its majority would wait.
- **Fix.** From cluster version 17 those bytes are cut into rows of a quarter of a message. Anything smaller has the same row as before. It costs a second copy of the bytes at each save, and only with `--convoys`.
- **Not chosen.** The leader could stop deciding once too much is held. But a later share sits behind those decisions, and the entries that are in flight would still have no bound.
- **Left.** A cluster that is not finalized still writes one row.
- **Test:** `HeldEntriesTest.noRowOutgrowsACopyHoweverMuchIsHeld`. Later commits play that seed differently, so it was replayed at `db60f3d2` with only this change, and kept every promise.
