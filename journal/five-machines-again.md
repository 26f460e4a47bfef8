# Five machines, after the first rework of the hot path

**The question.** On one host, five nodes share a disk and their cores, and loopback neither delays nor loses a packet. So two things need separate machines:
what p99 is at 30,000 bookings a second in three zones, and whether peers shun a node whose packets really are late or lost.

Five 8-core virtual machines (AMD EPYC) in three zones 2 ms apart, with a 6-core generator in each zone, at `b14ad29d`. All runs offered 30,000 a second, with default settings, and every answer was right. Steal is the most cores that the host took from one server.

## Four runs that measured the generator

| Servers | Generators | Shed | CPU ms | Steal |
| --- | --- | --- | --- | --- |
| New | New | 44,447; 36,865 | 0.39; 0.36 | 2.0; 1.0 |
| New | `5ce98472` | 53,512 | 0.44 | 0.7 |
| `5ce98472` | `5ce98472` | 33,456 | 0.49 | 1.8 |

Each had three spells, the last of twenty seconds, in which a generator fell to two thirds of its rate while the servers were under half busy. We blamed the client's new limit, then the new servers, then cold lookups.
But the spells came after the same number of bookings in every run. The launcher touches the benchmark's heap in advance only on machines with 30 GiB, and these had 24. With the heap touched nothing was shed. The launcher now does it from 15 GiB.

## The answers

One run each, so these show a direction and no more.

| Case | Shunned after | p99 of each second, in ms | Steal |
| --- | --- | --- | --- |
| No fault, 25 s counted | One node, whose host took 2.6 cores | 130 over the run, with p50 43 and 0.43 ms of CPU. After the shunning, 48 to 95 | 2.6 |
| One node loses 5% of its packets for 14 s | 1.4 s | 326 and 116, and from 3 s on 42 to 71 | 1.2 |
| One node sends 100 ms late for 14 s | 1.5 s | Up to 1,393, and from 4 s on 59 to 184, over 100 in six seconds of eleven | 1.2 |

The run with both faults shed 17 bookings. The second fault began 19 s after the first had ended.

**Shunning works on real links. The p99 of 50 ms is far off:** the median alone is 42, so it needs fewer or shorter crossings, and not only fewer slow seconds.
