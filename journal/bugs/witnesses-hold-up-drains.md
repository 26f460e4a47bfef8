# Witnesses held up drains, and crowded a zone

**Who found it.** Testers of resizing, and a reviewer who listed the three as open.

**How it showed.**

- Beside a node that was down, a second drain waited for eleven minutes.
- That wait began again with each leader of the directory, so it had no bound.
- If members died around a promotion, one zone kept three of six voters for as long, and its loss would stop the group.

A former-member seed also ran out of patience, since each new record began the 30 s for a retired node again.

**Cause.** A group kept the witnesses of a move until each node that had missed it had outlived its lease.

**Fix.** No cold start has read a lease since [it asks for an order](../cold-start-orders.md). So the leases, the witnesses and their two models are deleted. A voter leaves as soon as its successor has a vote.

**Cost.** The witnesses also made a false list harmless for a few minutes after a move, if the former members were only emptied. `GroupStatus.unaware` is gone.
Old logs' lease records are skipped, and old catalogs keep their `Missed` events, which are in the history's digest.
The deletion showed two other bugs: [only the lease had probed an idle store](idle-store-is-not-probed.md), and [a caller that found no leader was not told of the next](caller-finds-no-leader.md).

**Tests.** `SuccessiveDrainsTest.twoDrainsDoNotWaitForADeadNode` and `FormerClusterTest.twoDeathsJustBeforeAPromotion…` replace the expected failures.
The seeds now restore any number of disks, of which at most two are those of present members.
