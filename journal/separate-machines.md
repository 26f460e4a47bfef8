# On separate machines

On one machine a kill keeps the page cache, so no run of real processes had lost an unsynced write. None had crossed a
slow network either. These runs do both, at commit 8d70291. Each was made once, and none found a bug.

**The machines were virtual:** five nodes of 4 cores and 16 GiB, and a client of 8 cores. Zones a and b had two nodes
each, zone c one, and the client was in a. Delays were added to the network; a round trip measured 81 ms between zones
and 1.3 ms within one. Traffic went through tunnels that used the machines' own cores, and the processors may differ by
a factor of two, so take the speeds as rough. A power loss killed the process and dropped its unsynced writes. It
did not tear disk blocks, and says nothing about a real disk's cache.

```
./landfall node --data D --api HOST:7400 --listen 0.0.0.0 --insecure --zone Z  # on each of the five
./landfall init ALL                                                      # ALL is the five addresses
./landfall torture --cluster ALL --seed S --rate R --seconds T           # with the faults below, from outside
```

Every fault run had a new cluster. A reboot empties `/dev/shm`, so we deleted `/dev/shm/landfall-*` after each power
loss, except in run 3.

## Torture

| Run | Between zones | Seed | Rate | Seconds | Operations | Committed | Partial | Promises kept |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 80 ms | 1 | 600 | 240 | 720,972 | 56,340 | 921 | 15 of 15 |
| 2 | 2 ms | 2 | 3,000 | 90 | 1,448,385 | 54,486 | 744 | 15 of 15 |
| 3 | 2 ms | 3 | 3,000 | 60 | 961,624 | 38,732 | 511 | 15 of 15 |

The torture's clients fight over 16 collections and often ask for a hold of 0 to 50 ms, so most lose and some land in
part. The checker found a rival for every partial. Commits went on in every 5 s of every run, the cluster always healed
without help, and the nodes' logs have no warning (the replaced machine's earlier log went with it).

Run 1, where nodes 0 and 1 are in a, 2 and 3 in b, and 4 in c:

| At | Fault | For |
| --- | --- | --- |
| 15 s | node 3 loses power | 5 s |
| 32 s | node 3 is cut off | 8 s |
| 45 s | zone b is cut off | 8 s |
| 58 s | what nodes 0 and 1 send to the other nodes is lost | 8 s |
| 71 s | node 4 can send, but hears nothing | 8 s |
| 84 s | node 2 is paused | 6 s |
| 95 s | zone b loses power | 5 s |
| 118 s | all five lose power | 3 s |
| 145 s | zone b is paused | 5 s |
| 155 s | node 3's machine is destroyed; an empty one starts at its address | 41 s |
| 255 s | nodes 0 and 1 are cut off from the other nodes | 8 s |

The last was meant for 222 s. Waiting for the new machine delayed it, so it hit the final reads and not the load.

Run 2: all five lose power for 1 s at 15, 32, 36 and 78 s; the one at 36 s comes 3 s after a start. Zone b loses power
at 52 s and stays off until the other three have lost theirs at 60 s, so two disks are far behind at that cold start.

Run 3 keeps the notes in `/dev/shm`, so nodes count at once and the log alone must be right. All five lose power for 1 s
at 12, 36 and 50 s, and zone b at 25 s. The nodes' counters showed no cold start after the last.

## A power cut under Tidewell

`./landfall bench --cluster ALL --rate 5000 --seconds 50 --seed 3`, with zones 2 ms apart. All five nodes lost power at
25 s and were started again at once. **Every answer agreed with the stored data**, and none was partial.

Commits began again within 6 s, but the backlog of 28,000 bookings took 20 s more to clear. Of 250,182 bookings, 11,205
starved, which means that they passed their 10 s. In the nine seconds before the cut, each second's p99 was already 150
to 220 ms. We did not profile either.

## Three regions, 80 ms apart

The target: an uncontended transaction, without its reads, costs at most two consensus rounds and the hops to their
leaders. No region has a majority, so a round is 80 ms. A hop to another region and back is 80 ms too. There is one from
the client to the coordinator, and one in each round from the coordinator to the collections' leaders.

**One at a time, the target is met, to within 11 to 27 ms at the median.** These are inserts of new keys into three
collections, over HTTP, nine for each row and 250 ms apart. We chose IDs and collections by where
`/v1/status?groups=true` showed their leaders.

| Coordinator | Collections' leaders | Arithmetic | Median | Range |
| --- | --- | --- | --- | --- |
| in the client's region | in the coordinator's region | 160 ms | 173 ms | 171-254 |
| in the client's region | elsewhere | 320 ms | 334 ms | 332-347 |
| elsewhere | in the coordinator's region | 240 ms | 267 ms | 251-334 |
| elsewhere | elsewhere | 400 ms | 412 ms | 412-448 |
| the same, with six collections | | 400 ms | 412 ms | 411-415 |
| the same, entering at a node in the third region | | 480 ms | 492 ms | 491-580 |

**Under load it is missed,** by 120 ms at the median against the 400 ms of the worst placement. The traces insert a new
key of 100 bytes into 3 of 30 collections, evenly spaced for 25 s, with `bench --trace` and 5 to 8 s of warm-up.
Tidewell reads first, and ran for 30 to 40 s with 10 s of warm-up. Every answer agreed with the stored data.

| Traffic | Rate | p50 | p99 | p99.9 | Starved |
| --- | --- | --- | --- | --- | --- |
| inserts | 5/s | 411 ms | 569 ms | 621 ms | 0 of 125 |
| inserts | 200/s | 519 ms | 643 ms | 684 ms | 0 of 5,000 |
| inserts | 1,000/s | 520 ms | 650 ms | 696 ms | 0 of 25,000 |
| Tidewell | 1,000/s | 801 ms | 1,004 ms | 1,662 ms | 0 of 40,037 |
| Tidewell, `--collections 30` | 1,000/s | 796 ms | 1,914 ms | never | 68 of 30,041 |

The code shows two costs beyond the arithmetic. We have not tried to remove either.

- **A group has one round in flight** (`Rounds`). In a busy group a decision first waits for that round to end, up to
  80 ms, and a transaction waits twice for the slowest of its groups. That fits the step from 5/s to 200/s, and the lack
  of one from there to 1,000/s. [Overlapping rounds](pipelining.md) has since cut it.
- **The client spreads its calls over all nodes** (`NodeChooser`), so some enter in a region that is neither its own nor
  the coordinator's. That is the last row of the first table: 80 ms. Entering at a near node would avoid it.

At this distance `bench` is slow to set up, because it reads collections on a third of the client's cores. A first
Tidewell run was stopped after over two minutes, before its load began. The run above had
`LANDFALL_JAVA_OPTS=-XX:ActiveProcessorCount=30`.

## The check repeated, at d776beb

Someone who wrote none of the code made these runs, each once. **The machines were virtual:** five nodes and one client,
each of 8 cores and 32 GiB, in the same zones as above, with the round trip between zones set to 2 ms. The same cautions
apply: tunnels took about half a core of each node, and speeds are rough.

`./landfall torture --cluster ALL --seed 4 --rate 3000 --seconds 90`, with `/dev/shm/landfall-*` deleted before each start:

| At | Fault | For |
| --- | --- | --- |
| 15 s | node 3 loses power | 5 s |
| 30 s | zone b, two nodes, loses power | 5 s |
| 47 s | zone b is cut off | 8 s |
| 62 s | all five lose power | 1 s |
| 80 s | all five lose power | 1 s |

**15 of 15 promises were kept,** over 1,328,939 operations, with 50,303 committed and 571 partial. Every partial had a
rival. Commits went on in every 5 s, and the nodes' logs have no warning.

## Three zones 2 ms apart, at d776beb

The target is 30,000 bookings a second for 10 minutes with p99 of at most 100 ms, on at most 60 server cores. We had 40.
Each run had a new cluster: `./landfall bench --cluster ALL --rate R --seconds T --warmup 20`.

**The target is missed.** No run kept p99 under 100 ms, and none lasted 10 minutes. The best held 30,000 a second for two
minutes with a p99 of 167 ms. Starved and shed bookings include the warm-up; "never" means that the percentile fell on one.

| Run | Rate | Seconds | The benchmark's heap | Committed a second | p50 | p99 | p99.9 | Starved | Shed | Server CPU a booking |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 30,000 | 60 | default | 1,107,728 in all | | never | never | 692,517 with shed | | |
| 2 | 24,000 | 60 | default | 22,611 | 63 ms | never | never | 42,857 | 115,031 | 0.522 ms |
| 3 | 30,000 | 60 | 3 GiB touched, may grow | 28,807 | 59 ms | never | never | 7,825 | 166,414 | 0.448 ms |
| 4 | 18,000 | 60 | 3 GiB touched, may grow | 18,180 | 47 ms | 5,181 ms | 9,019 ms | 396 | 0 | 0.648 ms |
| 5 | 30,000 | 120 | 10 GiB touched, fixed | 29,948 | 63 ms | 167 ms | never | 4,555 | 0 | 0.557 ms |

In run 5, hot bookings had a p50 of 64 ms and a p99 of 536 ms, and six-part ones 66 and 194 ms. Runs 2 to 5 had no partial,
and every answer agreed with the stored data. Our time limit stopped run 1 at 260 of 300 collections checked, so it has no
report. To check faster, the benchmark in runs 2 to 5 was told of 30 or 48 processors, which also gives its client five
network threads instead of two.

- **Runs 1 to 4 probably measure the load generator's machine.** For up to 17 s at a time, commits fell to about 12,000 a
  second or less, whatever the rate. In run 4 the client's system time rose from 21% to 35% in those stalls, and the nodes' did
  not. That machine took about 35 s to touch 10 GiB for the first time. With
  `-Xms10g -Xmx10g -XX:+AlwaysPreTouch` the long stalls were gone, and no booking started over 4.3 ms late, against
  3,539 ms in run 3. So the 3 GiB of 78e68a3 is not enough at this distance. We had no time to repeat the lower rates
  with the fixed heap, so **the rate that holds 100 ms is not known.** Between stalls, most seconds' p99 was 50 to 80 ms at
  18,000, and 76 to 98 ms at 24,000.
- **Run 5 starved about 45 bookings in every second, without a stall.** After the last offer, the rest drained at about
  200 a second. That looks like one key whose turns, at these round trips, pass more slowly than its bookings arrive.
  We did not confirm it.
- **The median is 47 to 63 ms, though the nodes were 40 to 60% idle** when we looked, in runs 1, 3 and 4. We did not profile it.
