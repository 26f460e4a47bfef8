# Contention

**The problem.** Many transactions want the same keys. They must not livelock, starve or land in part, and a hot key
should serve about as many as a quiet one could. We ran the rival designs on the same traffic to choose the defaults.

**How it was measured.** On **8-core virtual machines**, each running all five nodes and the benchmark, with a new
cluster for each run. Each comparison ran in turn on one machine. Machines differ by up to a factor of 2, and one
machine by 35% and more between runs, so compare only within a column. Every run's figure is given, or the range. The
JVMs were still compiling in these short runs. No answer was wrong in any of 289 runs, and none but `--naive`
had a partial. The code is 6972ec1 unless another commit is named.

```sh
tools/measure.sh --workload one-key-rmw --seconds 25 --warmup 13
tools/measure.sh --workload crossing --seconds 25 --warmup 13            # whole: --whole-collection --keys 100
tools/measure.sh --workload one-key-add --rate 15000 --seconds 45 --warmup 30
tools/measure.sh --workload sell-out --rate 60 --stock 600 --seconds 20
tools/measure.sh --rate 1500 --seconds 25 --warmup 15                    # Tidewell
# The rivals: add --naive, --turns never|on-retry or --add, or set NODE_FLAGS='--rivalry WAIT_DIE'.
```

[Bounded waits](bounded-waits.md) later changed who gives way, and removed `--rivalry`.

## The rivals

Commits a second, and attempts for each booking. Waits are in ms.

| | One key, 200 rivals | Crossing by key, 20 rivals | Crossing by whole collection, 20 rivals |
| --- | --- | --- | --- |
| One client alone | 77, 76 | 65, 52 | 44, 56 |
| **Default: turns always, wounding** | **108, 107**; 1.0 attempts | **101, 75**; 1.0 | **71, 89**; 1.0 |
| Wait-die | 112, 110; 1.0 | 103, 92; 1.0 | 85, 87; 1.0 |
| Turns on retry | 94, 110; 2.0 | 77, 82; 2.0 | 66, 59; 2.0 to 2.4 |
| No turns | 52, 52; 144 to 150; 27 and 26 starved | 28, 41; 19 | 30, 36; 18 to 19 |
| Naive | 44, 48; 174 to 179; 16 and 0 starved | 22, 34; 11 to 14; **59% and 51% partial** | 22, 22; 11; **60% and 62% partial** |
| Default: slowest and fastest client's commits | 6 and 7 | 60 and 61; 44 and 45 | 42 and 43; 53 and 54 |
| Default: p99, and of six-part bookings | 2,183, 2,157 | 237 and 231; 369 and 373 | 408 and 418; 350 and 354 |

Rivals beat a lone client because the next reader is answered in the round that commits the last writer.

| | Sell-out of 600, asked for at 60/s | Tidewell at 1,500/s (919c48b) |
| --- | --- | --- |
| **Default** | sold 600; p99 615, 441 | p99 98, 88 |
| Wait-die | sold 600; p99 539, 348 | p99 87, 95 |
| `--add` | sold 600; p99 53, 52 | p99 124, 117; p50 25 against 33 |
| No turns | sold 600; 138 to 143 attempts; 472 and 399 of about 1,200 starved | see below |
| Naive | **336 and 302 partial** | 122 and 97/s; of about 37,500, **6,334 and 6,117 partial**, and about 26,000 shed |

At 2,500/s (`--seconds 35 --warmup 25`) the naive design committed 143/s, with 14,789 partials in 87,127 (one run).
The default kept up, but at these machines' limit: its p99 was 94, 271, 343 and 2,701, and three of those runs shed 3 to 11%.
`hot-parts` at that rate was also too much for cold JVMs, and its noise hid any difference between the designs: the
default had p99 of 87 to 233, and 5 to 100 starved of 87,500.

**Turns: always.** Without turns a hot key serves half as many, and starves some. On Tidewell, where rivals seldom
meet on a key, turns buy nothing and seem to cost something: on one machine at 1,500/s, p99 was 178 and 114 always,
116 and 127 on retry, and 94 and 96 never, at 3.8 and 3.5, 3.5 and 3.4, and 3.3 and 3.2 ms of CPU a booking. "Always"
ran first each time, which may explain a part. On retry is the nearest rival, and costs every contended booking a
second attempt.

**Wounding or wait-die: a tie.** With turns, rivals seldom wait for a staged part, so neither rule has much to do.
Wait-die seemed to lead above, so we ran them in mirrored order on four machines, on traffic where attempts do lose
(`--workload crossing --keys 10 --clients 100`), eight runs each:

| | Mean | Range | Attempts |
| --- | --- | --- | --- |
| Default | 177/s | 155 to 195 | 2.3 to 2.6 |
| Wait-die | 173/s | 152 to 191 | 2.4 to 2.6 |
| Turns on retry | 163/s | 137 to 182 | 3.4 to 3.5 |

Without turns it was 94 and 55 against 82 and 56. Wounding stays, because a blind write then waits where wait-die would
refuse it. A patience of 0 or 50 ms, for 10, showed nothing beyond the noise.

**`add` against read-then-write.** One key takes about 110 read-then-writes a second, since each needs its own two
rounds. Adds share rounds: 200 clients made 11,130 to 11,669/s, and 1,000 made 36,649 and 44,392/s (5ae5de2). At an
offered 15,000/s all seven runs since 5ae5de2 kept up, with p99 of 22 to 44 ms. Four of them shed 1 to 5% of the run's
bookings in the warm-up, since the full rate hit cold JVMs. 25,000/s kept up with p99 of 238 and 669 ms. A sell-out by
`add` at 5,000/s sold exactly 100,000, with p99 of 591 and 985 ms, warm-up included.

## Three things that we had guessed wrong

**"Few adds are staged at once."** Admitting an add walked through the key's staged adds. A backlog made rounds slower,
and so grew: at 10,000 and 15,000/s offered, fewer than 750 committed in all. With 1,000 closed-loop clients the same
code made 33,000/s, so only open-loop load showed it. `Escrow` now keeps running totals (5ae5de2), and `EscrowTest`
compares it with every order of commits.

**"A reader that has waited 2 s may as well take its chance."** It only lost, and slowed the line. Now it waits for as
long as the line moves (63a2c4e). Alternating, three runs on each of two machines, with `--clients 200`:

| | Before | After |
| --- | --- | --- |
| Crossing by key | 35 to 47/s; 3.2 to 3.7 attempts | 61 to 93/s; 1.0 |
| Crossing by whole collection | 19 to 41/s; 3.7 to 4.8; up to 100 starved | 44 to 75/s; 1.0; 9 starved in one warm-up |

**"Oldest first is fair, so it is enough."** When a key is asked for more than it can serve, the oldest reader is the
one about to run out of time. Every turn went to such a reader, and nothing committed. Now the client gives up its
place when a random 85 to 95% of its deadline has gone, and joins the back (6972ec1). Alternating, over 30 s:

| | Before | After |
| --- | --- | --- |
| `one-key-rmw --rate 300` | 0/s in four runs | 56, 68, 79, 79/s |
| `crossing --rate 250` | 0, 0 | 50, 51/s |
| `sell-out --rate 500 --stock 1500` | sold 461, 611 | sold 1,500, 1,500 |

We did not try refusing newcomers as overloaded: that narrows the client's window for its quiet keys too.

## What is still weak

- An overloaded key serves about 60 to 70% of its best (76 and 67/s against 114 and 110), after waits of about 9 s. The
  rest learn only at their deadline. Such a key needs `add`.
- A line longer than the deadline starves its tail. 500 rivals on one key made 105 and 104/s and none starved, but on
  a machine that made 49 to 64/s, 86 and 97 starved in two runs of three (63a2c4e).
- Crossing on 10 keys takes 2.4 attempts. We suspect that a turn in one collection runs out, after 200 ms, while its
  transaction waits in another. That was not tested.
