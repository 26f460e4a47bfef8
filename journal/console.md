# Watching a cluster

[docs/operating/monitoring.md](../docs/operating/monitoring.md) says how things stand. The timings here are from one shared machine with a
load average of 40 to 80 on 32 cores, so they are rough.

## The overview

The page at `/` was one node's status as text. A console must show the whole cluster, work when groups have no
majority, and add nothing to a booking.

| Option | Why, or why not |
| --- | --- |
| The browser asks every node | 1,000 requests a second, and every node would have to allow other origins. |
| Nodes report to the directory all the time | It costs when nobody looks, and goes dark with the directory's majority. |
| The asked node asks all the others | Simple, but one node would open 1,000 connections. |
| **It asks in rows of 32, each through a delegate** | Chosen. No node talks to more than 64. Up to 32 nodes it is the option above. |

Only the last was built. Each node works out its own rates since the last look, so joining is adding. Waits travel as
histograms, because percentiles cannot be averaged. Looks within 0.7 s share one survey.

- On 40 real nodes a look took 0.13 s. With a delegate killed it took 2.5 s once, and then 1.0 s, which is the wait for
  the dead node. It named that node and no other.
- For 1,000 nodes and 3,000 collections, in memory, the asked node gets 700 KB and answers with 340 KB. It spends 3-6 ms
  parsing, 5-8 ms joining and 5-10 ms printing, and about 250 ms in all the first time. The guess had been 2 ms, so the
  join was first on an event loop. Now only the parsing is, a row at a time.
- If three delegates of a row are silent, its nodes are *not reached*, not *down*. The next look tries others.
- Open partials come from `/v1/partials`, which asks the shards one after another: 0.67 s for 160, cold. There are at
  most 256. Across regions that would pass the page's limit of 8 s, and one shard without a majority hides the list.
  The page then says so. The partials feed has neither fault, but it does not report closures.

**Not tested:** the console on 1,000 real nodes. `OverviewCollectorTest` runs 1,000 real surveyors on made-up samples, and
`ConsoleTest` gives the browser a made-up answer of that size.

## What counting costs

- Counters were `LongAdder`s that all loops shared. Now each loop has a plain array and plain histograms, and a scrape
  visits the loops. A booking pays one more clock reading, and a histogram increment for each phase.
- A collection's write rate is the growth of its revision, so nothing counts it.
- Keys are counted only at a conflict, only within ten seconds of a look, and in 128 counters (Misra-Gries).
- Micrometer's timers are made for recording from any thread, which is the cost that we did not want. Prometheus's own
  snapshot classes take finished buckets, so they replaced it.

The effect on bookings a second was not measured on its own.

## The page

Plain modules and no build step: about 600 lines do not earn a bundler in a Java project. Text is only ever set as text,
and the content security policy forbids anything from another host. Looking at screenshots found what the assertions
had not: one partial drew a red line under the whole minute, two nodes without a majority were called "serving", and
the dark heat map's hottest colour was not its brightest.

## The demo

Its buttons are served by the demo's own process, which passes everything else to a live node. So no node has a route
that kills, and the page survives the kill. A booking takes 13 ms, so a kill at a random moment shows nothing. Both
stories first stop one half-way by dropping COMMITs to one collection. The partial's booking has a hold of 2 s and the
others keep 10 s, so the same fault leaves them pending and then committed.

## A handover that loses nothing

SIGTERM already handed over leadership, and the guess was that this was enough. `RollingRestartTest` failed on its first
run: two bookings were lost as `INTERRUPTED`. Only the first coordinator has a transaction's parts. If it hands over
while a PEND is unanswered, the successor's INQUIRE shuts that part out. `transact` retries such a loss, which is why
no benchmark had shown it. Leaderships that go home after the restart can do the same.

| Option | Why, or why not |
| --- | --- |
| Log the parts in the ledger | Every booking would pay for a rare event. |
| Drain in the SIGTERM handler only | It misses the handovers back home. |
| **Every planned handover first lets staging finish** | Chosen. New submits wait, for a second at most, and then go to the successor. |

Then Tidewell at 2,000 a second, with all five nodes restarted in turn: 149,869 of 149,869 committed, and none wrong.
The longest wait was 267 ms. Each node exited about 0.6 s after its signal. Not tried at 30,000 a second.

The `step_down` fault of the torture and the simulator does **not** wait. It did at first, and the tests still passed,
but their log showed stalls ending before the handover began. They would have stopped testing an interrupted coordinator.
