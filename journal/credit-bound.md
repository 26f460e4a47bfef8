# A bound on credits that does not feed an overload

## The problem, and how we knew

[The first pool](credits.md) had three faults, and each made an overload worse.

- **It followed the rate down.** Its aim was 30 ms of delay, which small machines never meet, so its floor decided. That was 120 ms of its own recent answers. Where calls take longer than that, each smaller pool answered less, down to 24.
  Twenty-five nodes with 24 credits and calls of 150 ms commit 4,000 a second, and 4,500 to 5,400 were seen. Three 8-core machines carried 53,000 with 2.7 cores idle on each.
- **It was no bound.** Every credit lapsed after 200 ms, so a cell that answered nothing was sent five pools a second.
- **The excess waited in the wrong place.** The Java client summed all nodes' shares, so it spent those of idle nodes at the door of the fullest. A call that waits there lets its transaction's turns and passes run out, and the retries are more load.

## What was built

| Rule | Reason |
| --- | --- |
| The aim is 250 ms less the baseline, and at least 125. Above 1,024 credits it falls with the square root of the size | Sound small machines add 50 to 150 ms. A smaller pool does not mend that |
| No floor that follows the rate, and no look at spare cores | Both are deleted. A loop's turn costs much the same whatever it carries, so a throttled node looks as busy as a full one |
| A late credit lapses only once a later call has been answered promptly. Eight probes pass besides | That is the evidence that the late one is parked, as in TCP's RACK |
| A pool is cut by its load, to half at most, and then not again for as long as its calls take, up to 500 ms | Calls from before a cut say nothing of its effect |
| It doubles only under 30 ms of delay, by at most four credits for each sample, and not within a second of a cut | See what failed |
| It goes by commits or by reads, whichever are later | Many prompt reads hid a queue of commits |
| A node's share is its pool less the calls that wait at its door, and at least a quarter. A client's window is the harmonic mean of what each node's share allows | The excess then waits in the client, where it holds no turns |
| The aim falls to 60 ms as the share of submits that meet a rival rises from 5% to 25% | Those give no sample, and a longer queue multiplies them. See [the lock thrashing](#the-longer-aim-made-contended-traffic-thrash) |
| While a flood waits at the door beside a modest tenant, the aim is 60 ms too | The modest one passes the door, but not the queue inside |
| A first call counts as a baseline only up to 400 ms | A cold node took 1.9 s for distance, and then reviewed its pool once a second |

The Python and Node.js clients did not change. Each calls one node, and follows its share.

## What each gains

Each figure is one run. These are separate machines, with a steal of at most 0.25 cores. Other work landed between the builds, and the hosts changed between sittings, so trust only the large steps.

| Build | 25 of 2 cores, offered 30,000: committed; starved | Three of five 8-core machines, offered 60,000 |
| --- | --- | --- |
| The first pool | 16,500; 45,644, and 21,700; 1,498 | 40,000 to 57,000 in most seconds |
| The aim, the evidence, and idle nodes' shares left out | 21,500; 33,366. It swung between 5,000 and 26,000 | 61,000 to 77,000 once the elections had ended |
| And commits apart, the door's queue, and the harmonic mean | 28,600; 55. It still dipped to 4,000 twice | |

In the second row, 73% of the waiting room's passes ran out, and one node's submits took 725 ms, mostly at its door. The dips of the third row are the least size again, which led to the rule on cuts.

Five cold nodes on six cores of a very busy machine were offered 5,000 bookings a second of drawn workload 864597, with 50,000 records and counters and no bursts. That is more than they carry cold. These are its first 25 s.

| Build | Committed | Attempts lost | Turns run out |
| --- | --- | --- | --- |
| 0.2.0 | 29,500 | 18,157 | 60,807 |
| The aim and the evidence | 29,900 | 13,484 | 69,655 |
| And commits apart, and the harmonic mean | 41,200 | 5,967 | 15,347 |
| And the door's queue | 53,500 | 7,704 | 15,649 |
| That with an aim of 160 ms | 49,100 | 4,438 | 5,126 |

In the simulator, 10,000 callers meet five slow nodes that have all restarted. This is the share of the ceiling that they commit from the sixth second to the twentieth.

| Build | Blind | Reads first | Claims to have begun |
| --- | --- | --- | --- |
| The first pool | 1% | 1% | 1% |
| Lapses on evidence | 80% | 44% | 13% |
| And first baselines up to 400 ms | 95% | 95% | 55% |
| As built | 88% | 104% | 40% |
| Not built: the third row, and a new pool starts at 48 and grows by one for each answer | 95% | 99% | 98% |

The last was left out since it would slow a new node's first imports, and refuse a burst to a dead collection there. It is the next thing to try.

## The longer aim made contended traffic thrash

Drawn workloads on five 4-core machines showed it, in turn with the first pool. Seed 884205 deletes a few of 32,000 keys in each booking, blindly. Offered three times its ceiling, it committed 33,000 and 37,000 a second with the first pool, and 16,000 and 23,000 with the longer aim. Another workload lost about a sixth.
The doors were nearly empty, and each node had an idle core. Conflicts grow with the square of the transactions under way, and those that meet a rival give no sample, so the pool saw only the lucky ones. The first pool's floor had followed the rate down, which happens to be right for this.

| That seed on six cores of a very busy machine, for 28 s, one run each | Committed | Attempts lost |
| --- | --- | --- |
| The first pool | 234,000 | 3,432 |
| The longer aim | 183,000 | 13,743 |
| An aim that falls to 60 ms between 10% and 30% of submits with a rival | 220,000 | 3,017 |

The range was then moved to 5% and 25% by argument, since the workload that lost a sixth had about 20%. The headline has 2 to 9% on five machines, and about 12% on 25 cold ones, whose aim it will therefore shorten.

On the 4-core machines the range of 10% to 30% gave back most of the loss, but not all. These are thousands of commits a second in the surge, one run each. The build with the first pool is older in other ways too.

| Workload | The first pool | The longer aim | The aim that falls |
| --- | --- | --- | --- |
| Seed 884205, on two sets of machines | 32, 45 | 16, 23 | 31, 38 |
| A second, on two sets | 42, 44 | 34, 45 | 36, 45 |
| A third | 34 | 16 | 22 |

Twenty-five small machines committed 23,900 a second with it, and stayed under 12,000 for their first 20 s. The range of 5% to 25% had not been timed when this was written.

## What it costs

- Contended traffic in an overload commits up to a third less than with the first pool, as that table shows.
- In an overload, calls queue for about 250 ms inside, where they queued for 120. A key that is read and then written serves fewer meanwhile. On nodes whose cores are full, aims of 60, 120, 180 and 250 ms all gave 21,500 to 22,600 a second, so there the longer queue buys nothing.
- If nearly all of a node's calls go to a collection that cannot commit, they get one pool and then 40 starts a second. The rest are refused after a second. That node's share is then tiny, which slows its clients' other calls until one of them has been answered there.

## What failed

- **A fixed usual size, with the aim of 30 ms above it.** A path that grew longer under load was never learned, and the pool stayed at that size for good.
- **Doubling in a review without samples, or on a few.** Answers come in bursts. In the simulator a pool went from 24 to 256 while most of its calls were seconds late, and a modest tenant's bookings timed out.
- **Taking twice the door's queue off the share, down to a sixteenth.** The client's window swung between 200 and 5,000.
- **The longer aim by itself** made contended traffic worse than the first pool: 119,000 commits and 67,000 losses, against 165,000 and 20,000. [An earlier trial](where-the-time-goes.md) had found the same, and concluded that credits do not throttle. Both were true, since the harm came from the doors' queues.

## Left

- The share of rivals only shortens the aim. If the other calls stay prompt, those that wait for each other's keys are still let in without bound, since they look like the line of one saturated key.
- Drawn workloads on cold 4-core machines do not all carry 90% of their ceiling within 15 s, nor 80% of it in a surge, with this pool or the first.
- A turn and a pass last 200 ms, however slow the cluster is. A cold one still loses many.
- A client's calls still cease to count after a time alone. Only the small shares of a silent cell bound that.
- The baseline is learned while a node has under 30 calls open. On a large cluster it then takes other nodes' queues for distance.
- A cold node's rate is its compiler's. Untrained nodes on one core each needed about 25 s for their full rate, whatever the pool.
