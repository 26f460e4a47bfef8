# Paced links and gathered leaders, on separate machines

**The questions,** which one host cannot answer because its packets cost almost nothing:

1. On five 8-core machines at 30,000 bookings a second, which budget of writes gives the shortest waits, and does a node with cores of its own need any beat?
2. Is the median on thirty machines within a tenth of that on five, and which budget carries 200,000 a second?

## Five machines

Three zones 2 ms apart, AMD EPYC, two generators, at `61e95c93`, which has the budget but still two connections between nodes. A throwaway patch changed the settings every 3 s within one run of 170 s, and every answer was right.
The hosts took 0.6 to 1.3 cores from each server, and that drifted, so only figures in the same place of their lists compare. These are from the generator that lost 0.4 cores; the other lost 1.8.

| Budget | Beat | p50 of each spell | p99 |
| --- | --- | --- | --- |
| None | As before | 41, 32, 35, 49 | 109, 113, 64, 87 |
| 9,000 | As before | 50, 32, 33, 49 | 238, 47, 51, 77 |
| 9,000 | None on the loops | 28, 34, 27, 48 | 48, 55, 59, 105 |
| 9,000 | Nor on the network's thread | 33, 34, 24, 46 | 60, 63, 41, 130 |
| 9,000 | None | 34, 40, 25, 46 | 70, 125, 49, 89 |
| 5,400 | None | 31, 65, 28 | 48, 127, 47 |
| 14,400 | None | 34, 51, 37 | 62, 91, 73 |
| 22,500 | None | 29, 46, 42 | 53, 93, 74 |
| 9,000 | A third | 34, 53, 43 | 90, 91, 72 |
| 9,000 | Only on the loops; each spell precedes the first row's | 52, 33, 49, 52 | 82, 75, 103, 105 |

**Steal moved the median more than any setting did.** In the calmest pass, no beat was about 8 ms faster. A message between nodes took 4.1 ms in the last half minute, of which 1 is distance, and a round 8.4.
A second run, to see what keeping the idle cores awake would gain, never started: our script emptied and restarted some nodes while others of the old cluster still ran.

## Thirty machines

Ten 8-core servers and two 8-core generators in each zone, at `8f4cc6c0`, with the same throwaway patch. One cluster served both runs, and every answer agreed with the stored data.

**30,000 a second,** for 135 s, with a steal of up to 2.6 cores: p50 47 ms and p99 125, and nothing shed. `5ce98472` had a median of 85 at a like rate, on another day. The median was about 46 before the leaders began to gather and 44 after, which is within the noise,
and 21 nodes still coordinated at 100 s. A booking took 48 messages in 32 frames, and the mean gap was 2.5 ms. In the last half minute the settings took turns:

| Setting | p50 of each spell | p99 |
| --- | --- | --- |
| No budget | 50, 43 | 118, 88 |
| The default, 9,000 | 44, 53 | 77, 103 |
| 5,000 | 55, 61 | 81, 96 |
| The default, with every loop on the network's thread | 42, 40, 44 | 124, 64, 102 |

So the model's large gain from the budget did not show, and too small a budget costs.

**200,000 a second** in 3,000 collections, reached in 25 s: **it collapsed.** The median was already 108 ms at 100,000 a second. Commits fell to between 60,000 and 140,000 for a minute, and then rose to between 140,000 and 183,000. Of 22.5 million bookings, 6.0 were shed and 0.7 starved.
No setting could be told from another. Several causes came together, and this run cannot weigh them:

| Seen | Figure |
| --- | --- |
| The hosts were busy | Five servers lost 2.7 to 4 of their 8 cores, and one generator 4 |
| The client had a thread for every four cores | Both were 85 to 94% busy on four generators. It now has one for every two |
| Leaders were uneven, after the gathering and the shunning | 0 to 220 groups a node. Two nodes had a loop over 90% busy, while others were half idle |
| Shunning flapped | 82 spells in nine minutes. One node was forgiven and shunned again in the same second |
| Replicas moved throughout | About four swaps a second, from the moment when the collections were created |
| A booking in a cold collection batches with no other | 0.42 ms of CPU, against 0.31 for the headline |

Creating 2,700 collections and loading 12 million keys took under a minute. During the overload, `status` got no answer from two nodes, and said that 537 groups had no leader.

## Five machines, with default settings

**The question.** With shared connections and no beat, is p99 under 50 ms at 30,000 a second, for either kind of transaction, and under 100 with one machine late?

Four runs on one cluster, with `fa230e5b`'s code and three generators. Every answer was right, and nothing was shed.

| Run | p50 | p99 | Steal of each server |
| --- | --- | --- | --- |
| Default, 30 s counted | 48 | 134 | 1.7, 1.2, 0.5, 0.3, 0.3 |
| Atomic, 25 s | 26 | 51 | 1.2, 1.2, 0.3, 0.3, 0.2 |
| Default, 25 s | 46 | 103 | 1.4, 0.9, 0.8, 0.7, 0.2 |
| One node 100 ms late from second 17: seconds 20 to 54 | 31 to 49 | 46 to 109 | 1.2, 0.8, 0.5, 0.1, 0.1 |

**No gain shows for the default kind** over the 43 and 130 of [the last sitting](five-machines-again.md). The median fell from about 52 to 35 once the late node was shunned, and that was the node with the most steal in both default runs.
So one mildly slow machine may cost a third of the median, without being slow enough to be shunned. The nodes also wrote at their budget of 9,000, with a mean gap of 0.5 ms. Both are leads, and neither was tested.
