# A successor renewed a slow transaction for ever

**How it showed.** With a hold of 1 s, links of 200 ms and a crashed coordinator, a transaction stayed pending and kept its keys, while every group had a majority.

**Cause.** COMMIT may be sent only within a window after each part was asked, which was half the hold. If every answer took longer, each renewal caused the next. A successor may not give up.

**Fix.** After a renewal that was too slow, the next RESTAGE doubles the window. The collection logs that, and protects the part for the wider window and then the whole hold, under later leaders too.
Committing after a few tries would have been less code, but that COMMIT would not have had its hold, which promise 6 gives it.

**Tests.** `SlowRenewalTest`, `testing/models/renewals.pml`, and the four planted bugs `renewals-*`.

**Cost.** If such a transaction is then stranded, rivals wait for the wider window too, which is less than twice its slowest renewal. A new log decision, and one more field in a step and in an open part's row.

**A second reading.** By reading, two successors with different windows are safe. A collection keeps the most doublings that it has been told, and logs them before it answers. It does not answer the older successor's renewal.
