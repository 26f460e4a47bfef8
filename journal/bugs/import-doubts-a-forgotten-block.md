# `import` doubted a held block that its own copies settle

**Found by** two tests that failed by chance. They import an early copy of one collection beside late copies of all else.

**How it showed.** The early copy ended in a held block. `import` called that block in doubt, and in its next lines said that the block's transactions had landed and were missing. Nothing wrong was loaded, but an operator who chose `leave-out` threw away confirmed writes that the files had and proved.

**Cause.** `HeldVerdicts` reads only the records of a convoy, and a group forgets its record once all know the end. So copies that are later than the convoy said nothing of it.

**Fix.** A block says which ID got which revision in which collection, and so do the ledger's outcomes and each collection's writers. `HeldWitnesses` checks a collection's blocks against the ledger, and a shard's against the collections, using only what those have applied.

| What the witnesses say of one copy's blocks | The block |
| --- | --- |
| They confirm all of it, and all of those before it | lands |
| A complete one that would know denies some of it, and none confirms anything from there on | is left out, with all behind it |
| Anything else | stays in doubt |

A witness would not know if the ticket is open, the name may have expired, the changes are pruned, or the collection was dropped or given up. It takes one more reading of the best files, and only if a block is in doubt.
The same reading found that `import` asked about the blocks of a dropped collection, which it never loads.

| Not chosen | Why |
| --- | --- |
| Take a match as the convoy's mark, for all its groups | A discarded block frees its revisions. A transaction that is sent again is likely to get the same one, and its match would land the block's other transactions elsewhere |
| Let one collection vouch for another | It shows that the ID landed, but not at that revision |
| Leave a block out at its first denial | A given-up collection may hold a commit that its coordinator never heard of, behind confirmed writes |
| Keep the records for longer | It changes what is stored, and any bound can be passed |

**What it trusts.** That one ID at one revision has one content, as the rule for staged parts does. It fails only if a block was discarded, its ID was then sent with other writes and got the same revision, and the copy that held the block is the best there is. `import` has then said that this copy may lack confirmed writes. That was [mended later](import-lands-a-discarded-block.md).

**The tests were wrong too.** A follower holds the last block until an idle group gets its mark, so a kill just after a fused commit left a held block in all three exported nodes, in three tries of three. The tests passed only if the mark had come by then, or nothing had been fused yet.
A node also applies a committed entry before it has written it. Tests that read a killed node's folder now wait for both, through `CaughtUp`.

**Tests.** `ForgottenConvoyTest`, on files made by hand and on two exports of a real node.
