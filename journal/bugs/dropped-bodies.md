# The receipts of dropped parts filled the heap, and stopped copies

**How it showed.** Tens of large parts were overtaken while their transactions stayed open, and several replicas ran out of heap at once. With over 16 MiB of receipts, a copy to an emptied node never ended.

**Cause.** A dropped part's receipt keeps its actions until a watermark covers it. All receipts were saved in one row, which every save copied twice, and which a copy must carry in one message. None of it was charged.

**Fix.** A receipt with a body has its own row, which is written once. So has any other, once the shared row holds 4 MiB. They are charged at every replica, and so are the copies of a body that the collection's leader and the coordinator hold.

Charging alone could have hung a node. Watermarks follow new work, a shard's new leader owes none, and a full budget lets no new work in. So a collection that holds charged receipts asks their shards for a watermark every 2 s.

**Test.** `DroppedBodiesTest`.

**Cost.** A new kind of row, and a new message. While such receipts wait for their transactions, there is less room for new work.

**An attempt that failed.** Giving rows only to bodies of 4 KiB or more left the copy stuck on thousands that were just smaller.

**A second reading.** By reading, a budget that is full of receipts drains: watermarks are asked for and logged without a charge. Each charge is released at the end of a term, or with its replica.
