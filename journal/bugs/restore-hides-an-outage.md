# A restore after one cell's loss hid what it undid

**The problem.** One cell of two lost three disks, and the other went on confirming. A `backup --follow` ran throughout, and saved nothing, since it copied the other shards only after a new cut. A tester restored it:
all 20 payments of the outage were gone and unlisted, and all 20 committed again as new. The catalog was not saved either.

**What there was.** A plain run had come to copy the shards before it asked for a cut. That left out a follower, a `--full`, a run without the directory, and a run that waited for a dead collection. It also waited a whole deadline for each dead shard before it saved.

| Option | Verdict |
| --- | --- |
| Copy every shard in the follower's poll, with one short try each | A dead shard makes each round 5 s long. It covers one of the five places where a backup waits |
| Rewrite the follower as a state machine over short tries | Every step of a cut needs its own state and patience, beside the retries that `RemoteCluster` already has |
| A second thread that always copies | It doubles the calls of a healthy follower |
| **Leave the work as it is, and watch it** | Built. `Standby` runs each piece of work on another thread. After 1.5 s it gives the directory and each shard an errand, and saves each second. It does so once more if the work fails |

The same wait looks at the folder's lock, so a follower now makes way for `--full` in an outage. That full backup fails, and may leave an unfinished chain, which the follower then takes up. So the errands also work on an unfinished chain: a shard's rows first, and then its feed.
Adding to the older chain would have been wrong, since a restore reads the later chain's rows last, and they would put older rows back.

**What it made necessary.**

- Two threads can ask for the catalog, and either answer may be the older. One that finds that another answer came meanwhile asks again. A catalog that lacks a known collection is another history, and is not saved.
- An errand can copy a full backup's first cut before the call that took it returns. The first cut is then the latest that was seen.
- `CopyPace` allowed two pages at first, so two dead shards stopped all rows. A call that goes unanswered now waits outside that count.
- Without the directory, an outcome can name a collection that the saved catalog lacks. It is saved all the same, and the restore makes up a name, as it did for old backups. An empty collection is a smaller harm than a hidden payment.

**Which records end early** is a last, optional field of the manifest. Earlier builds read no further, so it needs no new format. A time for each shard was weighed, but it would be the backup machine's clock beside the cluster's.

**A wrong guess.** "No page may be copied until every shard has passed its anchor." A dead shard never passes. Each page is still checked against its own shard's anchor, so what is saved of a shard continues what was copied of it.

**What is left.** A dead shard's outcomes since its last copy, about a second's worth, are nowhere. The restore says which shards those are.

**A transaction that never closes.** A tester held up COMMITs to one collection, killed the cluster, and restored its following backup. The restore listed 130 transactions. Up to 14 more had been confirmed at least 4 s before the kill, and were neither restored nor listed. The four that were examined were atomic, and retryable.
An atomic commit is answered once its parts are staged, but its shard records the outcome only when each has landed, and a backup copies only recorded outcomes. A collection that loses its majority leaves the transactions of that moment so, and their shards go on answering, so the restore names none.

| Option | Verdict |
| --- | --- |
| Put the early commit in the ledger's feed | It costs each atomic transaction another entry |
| Read the healthy collections' changes | It misses a transaction with no part there |
| Keep each shard's latest list of open tickets in the manifest | A resumed restore must load the same rows, and knows its backup only by a count of bytes. A list that is replaced breaks that |
| **Append each open ticket once, and let its outcome withdraw it** | Built. A shard's errand asks for its open tickets, and then copies its feed. So a ticket's outcome always comes later in the chain, and one that had just closed is in that feed |

A shard names the tickets for which COMMIT or CANCEL has been sent, and all that it has inherited, since a predecessor may have confirmed those. A booking does nothing for this. A healthy follower asks nothing, since a cut waits for such tickets.
The restore's survey keeps the tickets that no outcome has followed. Each is listed as `PENDING`, and its ID is `UNDONE`, though the old cluster might yet have lost it. `RestoreCheck` therefore lets an ID that was listed as `PENDING`, and no other, be one that was later lost.

The request is new between nodes, so a cluster at version 13 keeps the gap until its upgrade is finalized.

`OutageBackupTest` has the scenes, with real threads over a simulated cluster.
