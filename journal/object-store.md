# Backups in an object store

## The problem

An operator copied a live backup folder to S3 with `rclone sync`, and 3 of 6 copies could not be restored. The data was one growing file, so each round sent all of it again, and an account number was readable with `grep`.
The backup and the `resume` timer each held an administrator's token. Nothing began or deleted full backups.

## How a chain is laid out

Only the layout that was built has been measured. The others were weighed on paper.

| Option | For each save | Verdict |
| --- | --- | --- |
| Data objects, and one `manifest` that is replaced with `If-Match` | two writes in a row | A lost manifest is noticed. But an object changes, which a versioned bucket keeps 86,400 copies of a day, and fewer stores have `If-Match` |
| Data objects, and numbered manifests | two writes in a row | A crash leaves orphans, and two writers need IDs to tell their data apart. Deleting old manifests frees the very name that fences a paused writer |
| **One numbered object with both the new pages and their manifest** | one conditional write, and a `HEAD` | Built. No orphans and no lock. Any prefix of the sequence is a backup |
| One sequence for all chains | the same | A total lock, and deleting is one write. But one damaged object hides every chain, and a cut waits behind the next full backup's uploads |

The price is that one chain uploads one object at a time, and that each object repeats the catalog. Also, nothing shows that the newest objects of the newest chain were deleted.
Names count down, so the newest is the first of a listing. Counting up would take 87 listings for a day's chain.

**No lock.** A lease would need clocks, and would not stop a writer that was paused. Instead, whoever begins a chain first writes a *mark* under the name that the old chain's writer needs next.
Without that, both chains would grow, and a restore would refuse them as two histories. A paused writer can outlive the mark too, if its chain is deleted, so each write is followed by a look for the chain's first object.

## Reading

A verification reads a chain about twelve times, mostly in part, and comparing two chains takes three passes for each shard. Streaming each pass would multiply the download by that.
Range reads would take a request for each shard and second. So a chain is downloaded once, in parallel, into a temporary file, which has a key of its own that is never stored. This needs room, and the manual says how much.
A restore of an old cut also downloads every later chain whole, though it reads only their ledgers. Keeping the ledger's pages in objects of their own would mend that.

## A new full backup without a gap

A follower used to wait while a full backup was copied, so a daily one would have raised the age by the whole copy each day. Now the next chain is copied as a hidden draft, verified, and caught up. Only then is the old one closed.

That broke an assumption of the restore: that a later chain's rows are later. A draft reads a name's row, a retry of that name lands, and the old chain records that. A restore of the old chain then put the draft's row back, and the name could land again.
Reading `RestoredShard` found this, before any test. The first test of it passed without the fix, since a first attempt that was resolved is put right by another rule. One that fails a check is not. A restore now skips whatever of the later chain the earlier one has. Such a chain has format 4, so that an earlier build refuses it.

## The cipher: a wrong guess

The first form had one AES-GCM call for each object. Verifying 347 MB took 18 CPU-seconds. The JVM uses the processor's AES instructions only from code that its optimising compiler has seen, and a method that is called twenty times never gets there.

| CPU-ms for each 16 MB, on a busy machine | The first | After 128 MB |
| --- | --- | --- |
| Decrypting in one call | 502 | 420 to 470 |
| Encrypting 1 MB at a time | 570 | 420 to 480 |
| Decrypting 64 KiB at a time | 643 | 4 to 15 |
| **Decrypting 16 KiB at a time** | 615 | 8 to 19 |
| MD5 and SHA-256, which S3 asks for | 59 and 76 | 32 and 17 |

So an object is a row of chunks. Each object has its own key, so nonces are just positions. A key's ID is in the head, with a checksum, so a wrong key is never reported as damage. That matters, since `--full` passes over a damaged chain.

## Figures

One quiet 32-core machine held the five nodes, the command and SeaweedFS, with one disk. The build was `66494135`, untrained.

| `in-a-bucket.sh tools/measure.sh --rate 30000 --ramp 8 --warmup 16 --seconds 32`, with `BACKUP=1 FULL_EVERY=20s` | | | |
| --- | --- | --- | --- |
| Steal, cores | 1.37 | 0.81 | 0.01 |
| The last cut's age at the median, s | 1.3 | 1.3 | 1.2 |
| At most, s. The aim is 5: **missed** | 6.8 | 8.4 | 9.1 |

The runs kept no timeline, so we do not know whether the peak is the follower's start or a new chain's takeover. The takeover was the suspect, since the old chain gets no cut while the draft copies its last stretch. [A tester's runs](#what-a-tester-found) point elsewhere.

| `speed.sh 100 800 200`: 927 MB, whole commands, MB/s | A folder | A bucket |
| --- | --- | --- |
| The first full backup, with its verification | 92, 125, 119 | 46, 48 |
| A later one | 94, 138, 137 | 49, 51 |
| `verify` | 447, 488, 477 | not measured |
| Restore | 105, 102 | not measured |

Our own time limits cut off one restore from a folder, and each from a bucket. Since that is the same restore after a download, it must be slower, and so probably misses 100.

## What tests and rereading found

- A check that the store honours `If-None-Match` raised a false alarm when another writer deleted the draft that it was using. It now skips drafts.
- A draft whose newest object was damaged counted as a later chain, and made the good one look as if it had lost its end.
- A sweep took an empty listing for a deleted chain, listed again, and deleted a good one. Sixteen stray objects did the same. It now needs the mark itself.

## What a tester found

**`--keep` deleted what was not its own.** Any old folder called `full-` and six digits counted as a damaged chain, so another program's `full-202612` went, with all that was in it. So did a chain that a later version wrote,
and another cluster's that was copied in beside a follower. Deleting now stops at each of these, and says so. A chain that is only damaged still goes, since it may hold erased values.

**A slow cluster's new chain never took over.** After 5 s of the draft's last copy, the follower takes it for an outage and saves outcomes to the old chain, which spoils that try. If every cut takes that long, nothing is rotated or deleted, and nothing says so.
Reading found it, and a test with slow cuts showed it. The wait now doubles with each try that is spoiled. The price is that an outage which begins during such a try has its outcomes saved that much later.

**The age's peak was not at a takeover.** These runs were on a machine with a load of over 100, at 1,500 bookings a second, so they show the shape and not the size.
The age was 9 to 16 s while the benchmark loaded its keys and the nodes were cold, before any draft had begun. Across the takeover, which came after the load, it stayed under 2 s.
A cut costs two calls in a row for each collection that changed, a page and its anchor, with 12 collections at once. With 300 that is 50 round trips, and the age peaks at about twice their time.
Two followers of one cluster, one of them changed to ask 48 at once, took these times for the 300 collections of one cut:

| Bookings' p50 | 12 at once | 48 at once |
| --- | --- | --- |
| 250 to 620 ms | 3.1 to 4.5 s | 0.8 to 1.6 s |
| About 20 ms | 0.3 to 0.8 s | 0.1 to 0.3 s |

[A timeline](#the-peak-placed-in-time) later confirmed this, and found a second cause.

**A failure of `RestoreModelTest` was the scene's.** A booking and its rival both had holds of 1 s under a stall of 4 s more, so the last unit went to whichever COMMIT was resent first. The rival led by about 35 ms.
With the pauses varied by up to half a second, the booking won 64 of 120 times. With a hold of 10 s for the rival, it won none.

That change shifted the draws, and the model then found a false "old copies of its disks". A new chain began with the catalog from before its predecessor got its last outcomes, and a collection was created in between.
If the backup was killed before it had saved a later catalog, its chain lacked a name that the older one had, and a restore refused the two. It now begins with the newer catalog.

**What held.** A follower with a `backup` token followed a secured cluster under load, and rotated every 8 s. Meanwhile the store and a node were each killed and paused, followers were killed five times, three of them during a draft,
and one was paused while a second deleted its chain. The restored cluster had all 38,452 confirmed transactions, by key and by name. A wrong key, another cluster, wrong credentials, and a `$TMPDIR` that was missing or could not take the file were each refused in words, and left no file.
A path with spaces, `%20`, `?`, `#` and `é` worked, and so did a bucket's root. Neither narrow token could read a key, write or administer over HTTP. Reading the cipher found nothing.

Not tried: any store but SeaweedFS, TLS to the store, the systemd unit, an upgrade under a follower, erasure in a real bucket, a kill between the two writes of a takeover on real processes, and a backup of over 200 MB.

## The peak, placed in time

`lag.sh` puts the age, the follower's lines and the benchmark's on one timeline. With a timer around each stage of a cut, it showed two causes. These runs had twelve shared cores of a machine with a load of 50 to 75, and asked for 8,000 bookings a second, which overloaded it.

1. **The first peak was the measurement's.** The watch began when the one-off backup ended, and the follower reports nothing until it has started and verified the chain. The age passed 8 s in both runs before any booking was sent. `measure.sh` now waits for the follower's first line.
2. **Under load, three quarters of a cut went on the collections.** A collection's page now begins with its anchor, so it takes one call and not two, and 32 are asked at once and not 12. That is 10 round trips for 300 collections, where it was 50. The two changes were not timed apart.

| One run each, while bookings ran | Before | After |
| --- | --- | --- |
| The feeds, s | 0.2 to 0.6 | 0.1 to 0.5 |
| 300 collections, s | 1.1 to 3.0, median 2.2 | 0.2 to 1.8, median 0.6 |
| The save, s | 0.1 to 0.8 | 0.1 to 0.8 |
| The age at its highest, s | 8.2 | 5.7, which **still misses 5** on that machine |

The store was never the cause. Neither change has been timed at 30,000 a second on a quiet machine, nor has what the larger bursts cost bookings.

**A restore from a bucket misses 100 MB a second.** On the same busy machine, `speed.sh 100 500 200` restored 579 MB in 18.3 s, which is 32 MB/s, with 23 CPU-seconds in the command. `verify` alone took 6.4 s, and the loading about 8.5 s.
The stages run one after the other, because a restore checks every byte before it touches the cluster. Loading from a folder only just reaches 100 on a quiet machine, so with a download before it that cannot be met without giving that rule up.

## The library

Amazon's own, with its Apache client and without its Netty one. Its usual chain of credentials ends at the machine's metadata service, and its profile reader can be sent there too, so `S3Access` reads only keys and a region. MinIO's client would have brought OkHttp and Kotlin. Neither was timed.

## Grants

`backup` allows the six steps that a backup sends, and `resume` the one order. A backup also turns the feed on, and a token that could set any retention could delete history. So the node takes that one request from it, and ignores it if the feed is on.
A node of 0.3.0 cannot parse either grant, and refuses the token. No encoding would help, since that node asks for `admin` anyway.
