# Two rounds by default

[Convoys were the default](convoys-by-default.md) for one round of work. They are now the option `--convoys`.

## The problem

**A dead collection stopped the others.** A tester killed all five nodes under load, and damaged the rows of one collection on three of them. The other collections had five sound members each, and answered no read until an operator gave the dead one up. The job asks that groups fail independently, 0.2.0 kept that, and P15, P32 and P142 had been given an exception for it.

**On separate machines, convoys gave nothing at the peak.** These are runs of `3d387ffe` on five machines of 8 cores in three zones, at 30,000 bookings a second after a ramp of 10 s, in turn with the last build that had no convoys:

| 75 s each | p50, ms | p99, ms | Shed | Most steal, cores |
| --- | --- | --- | --- | --- |
| `df18e467` | 34, 48, 52 | 79, 93, 188 | 0, 0, 424 | 3.1, 2.8, 3.0 |
| `3d387ffe` | 59, 82, 50 | 671, 561, 125 | 51,826, 825, 0 | 2.4, 2.8, 1.5 |
| `3d387ffe` with `--no-convoys`, once | 85 | 3,619 | 2,282 | 1.5 |

The cell was spread 5 to 11 s into the ramp, and 1% were fused after that. The worst second around that spread had a p99 of 590, 1,188, 1,417, 6,914 and never, in five runs. The third row shows that two rounds alone do not win back what `df18e467` had. They only remove the spread.

## Options

| Option | Verdict |
| --- | --- |
| Narrow the stop | [Done](bugs/lagging-collection-stops-the-others.md). Plain kills no longer cause it, but a power cut that reveals damage does |
| [A block log](block-log.md) | Modelled. It leaves a stop after a power cut, which is the case that it is for, and logs every fused byte twice |
| Make the spread free, or gather only where the peak will fit | Not tried. Nobody knows the peak beforehand, and it would leave the stop |
| Delete convoys | Their stored blocks must stay readable, and they are the faster design on one large machine |
| **Two rounds by default** | **Chosen.** It needs no new format, and removes both the stop and the spread |

## What it costs

A light load waits longer. On one 32-core machine the median at 30,000 a second was [20 to 23 ms in two rounds](credits-and-convoys-timed.md), against about 5 in one. Collections that are used together are no longer gathered in a large cluster.

## What had to change with it

- **A gathering outlived the option.** Nodes without `--convoys` send no samples of their traffic, so the planner took every gathering for idle. Its leaders were spread, but its collections would have stayed in one cell for ever, and never been evened out. It is now dissolved once a node of its cell reports that it forms no convoys. `LivingTogetherTest` rolls such a cluster.
- **Nothing had tested mixed settings.** Recovery of held blocks never depended on the option, so no code changed. `ConvoyRecoveryTest` now restarts two and five nodes without it while they hold a whole block and a split one. One seed in seventeen draws the option anew at each restart of each node. `UpgradeTest` kills the leader of the earlier build's running convoy, and starts it with this one.
- **A cell of one node** needed nothing. It has no voter to spare, so it never formed a convoy.
- **The tests follow the default.** Those of convoys, gatherings and giving up inside a convoy pass the option. The five classes that ran both ways still do, and about half of the seeds form convoys, as before.

`IndependentGroupsTest` has the promise: a collection loses its majority amid writes while any one node, or all five, are lost too, and the others serve 5 s later.
