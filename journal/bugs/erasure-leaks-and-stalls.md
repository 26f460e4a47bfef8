# Erasures that left a value, or never ended

| Fault | How it was known | Fix |
| --- | --- | --- |
| A hole in the history was filled from a member that had not swept yet | Reading, then `StoredValuesTest` | The asker says how many erasures it has applied, and a member that has carried out fewer shares nothing. Keeping every erasure, to filter what arrives, would have grown for ever |
| `erase` ended while `set-aside/` or a `.damaged` log had the values, and `export` reads those | Reading | Its last check waits for the operator to delete them. It deletes none, since one may be the last copy of other keys. A refusal at the start would have kept the values in every store meanwhile |
| Two merges could put a value and its deletion in different new files, and only families with an old file were rewritten | Reading. It has no test | Every family is rewritten once, before any blob moves |
| With a decimal comma, RocksDB read the share of blobs to rewrite as 0 | A tester's script | `LC_NUMERIC` is reset too, which covers every option |
| RocksDB never deletes a blob file that a crash cut short, and the purge waited for it | That script's control | `UnfinishedBlobs` deletes them at the start |
| A purge of the log inherited the pause of the last, up to 32 s | Seed 950000000019. It has no other test | The pause is reset |

**A partial that arose during an erasure kept its values.** The erasure's own delete can make one, by overtaking a stalled part. The sweep passes over it while it is open. If somebody closed it before the last look at the open partials, `erase` ended as if all were well.
A tester found that by reading, and `ErasureTest` showed it. One more look just before the erasure is logged would miss a partial that is recorded later. Looking only for closed partials that have the values would miss one that the leader swept late, and a follower early.
So both looks now read one pass of the feed of partials, and the second refuses at any new one that has such actions, or has lost its actions in that collection. The price is that the first look reads every partial, as the sweep does.
A transaction that stays without an outcome through the whole erasure, while every node answers, would still be missed. We did not try that.

**The control that never ended** was taken for slow, on a crowded core. Our next guess was that a share by bytes, which RocksDB applies to the count of files, rewrote new files again and again. That was true, and is mended, but was not the cause.
On free cores all blobs were rewritten in 13 s, and the purge then slept beside one file, which the script's `kill` had cut short. Making RocksDB scan for obsolete files did not remove it. Now 1.2 GiB of history are erased in 15 s.

## Seeds that mix everything

From 950,000,000,000 on, the side loads meet disasters, cuts, the turnover of founders, and the upgrade from 13 to 14. From 2,000,000,000,000 on they meet former members.
The pause above was the only fault of the product that they found. The others were the harness's: the checker knew nothing of the side loads' transactions in the stream, the archive read pruned values in rows that an erasure rewrote,
an erasure was awaited before the upgrade that allows it, and with small messages the last scans and the stream outlasted their minute.
Simulated nodes report no copy as set aside, so only real processes meet that wait.
