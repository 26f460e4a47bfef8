# A leader's tail, and followers without ticks

## The problem

After [the follower's tail](follower-tail.md) the loops were still 200 of a booking's 315 µs, and no method had more than 2%. Three things stood out in the profile:

- **The leader applied an entry for as much as its four followers together:** 11.7 µs a booking against 11.6, in the same code. Followers apply two hundred in a row. The leader applied one, and fetched about ten cache lines for it.
- **A follower's tick cost about 8 µs,** with the full check of the next row and the indexing: as much as ten rows. It found nothing to do.
- **Each number of a row cost about 22 ns,** because a call of Netty's buffer goes through more layers than the node lets the compiler inline.

## What was built

- **A leader's entries go into its `LogTail` too.** Acknowledgements move the commit index there, and the answers leave. At its next tick, or before MicroRaft runs for any other reason, MicroRaft is given the entries and they are applied together.
  So it still has them for a follower that missed some. Match indexes stay MicroRaft's own.
- **Only a collection asks for that, and only for a round that holds nothing but answers.** A held task, such as a scan, finds all before it applied. So does any message but the frequent ones, a long poll, and a read of a key that is newer than the replica.
- **A follower skips its tick** while its tail has taken a row in the last one and nothing has closed it, for 15 ticks at most. A new run, a slow or stalled disk, a backlog, a pause or a silent leader ends that. Its timers count from its last row, as before.
- **Rows are parsed and written in plain arrays** (`RowBuffer`), and a turn's rows are written once for all followers.
- **A frame is built in a reused buffer** and copied once. The network's thread lists a frame's contents, so a loop touches only its own messages.
- `Encoder` and `Decoder` handle a long number as one word.

## What it gained

Five nodes of one loop each and the benchmark on six Xeon cores, at 6,000 bookings a second over 60 collections. µs for a booking in the profile, **one run each,** as the changes were added.
Two runs of the same build differed by 13%, so the last row, which none of the changes touches much, shows each run's pace.

| | Before | Skipped ticks, words | And the leader's tail, twice | And rows and frames |
| --- | --- | --- | --- | --- |
| Ticks, with what leaders now apply in them | 12.6 | 6.3 | 10.0, 10.9 | 12.8 |
| Acknowledgements, with applying and answering | 31.9 | 28.2 | 18.3, 20.5 | 19.1 |
| Followers' rows, with applying | 35.7 | 35.5 | 29.4, 32.1 | 30.3 |
| Putting messages in frames | 10.5 | 9.3 | 8.5, 9.6 | 7.3 |
| Sum | 90.7 | 79.3 | 66.2, 73.1 | 69.5 |
| Coordinators and collections handling messages | 61.1 | 55.8 | 48.4, 52.4 | 54.8 |

At an equal pace that is about 13 µs, or 4% of the loops. Handling numbers as words showed no gain by itself. The list of a frame's contents bears only on nodes with several loops, and was not measured.

**On 32 cores no gain could be told from the scatter.** At 40,000 a second, alternately, `677e93dd` took 302, 299 and 375 µs, and version 0.1.0 took 485, 464 and 478, with steal under 0.1.
That is 63%, where an earlier sitting without this work gave 64%. The same build also has atomic transactions, cuts and new counters, whose cost was not separated. We do not know why its third run was slower: the benchmark's own CPU rose by a sixth in it too.

## What it costs

- A busy leader's tail holds up to 32 KiB, and its entries are copied once more. Its `appliedIndex` lags by up to a tick.
- A missed closing of a follower's tail could now last 15 ticks, where it was one.
- A group with less than an entry a tick gains nothing. Hundreds of such groups a node were not profiled.

## What failed

| Idea | Result |
| --- | --- |
| [Touch all of a group's lasting objects](experiments/speed/touch-ahead.patch) when a turn first meets it, so that the misses overlap | 318 ± 4 µs against 315 ± 4, switched every third of a second in one run. Loading 150 objects costs what it saves |
| Read 16 rows ahead, and load each tail's end before writing | Taking rows stayed at 20 µs, with the skipped ticks' share already off. We had taken the buffer's calls for stalled stores |
| A flat copy of the match indexes | Not built. All that acknowledgements cost besides applying and answering is 7 µs, and the one that commits needs those objects anyway |
| Skipping ticks without asking the state machine | `GroupsTest` failed: a follower whose store was behind took entries for up to 15 ticks more. The tick now asks |
