# Tentative reads

**The problem.** A key that is read and then written served one transaction for every two rounds and five hops: about 230 a second on
one machine, and 55 across zones. The hottest key of `hot-parts` is asked for 134 times a second, and its line set the p99 of the whole run, at
5,804 ms. Every other booking also waited a round, 4 ms of 35, to confirm a read that PEND then checked again.

## The steps

| | What the next rival waits for | A hot key's cycle |
| --- | --- | --- |
| Before | the round that commits the writer ahead | 2 rounds, 3 hops between nodes, and a trip to the client |
| Answer from memory | that writer's COMMIT to arrive | 1 round, 3 hops, and the trip |
| **Answer with the staged value** | that writer to be staged | the longer of: 1 round and 2 hops; 1 hop and the trip |
| Stage behind the writer too | the same | the longer of: 2 hops; 1 hop and the trip |

The first two leave the rules for staging and committing alone, since the rival's part waits in the leader's memory like any other.

## What a check names

A check of a write that has not committed cannot use its revision. [The model](../testing/models/tentative.pml) has each rejected option as a `BUG_`.

| Option | Why not |
| --- | --- |
| The revision that the write has, or would get | An election can lose the write, and the next leader gives its revision to another. A staged write has none yet |
| The writer's ID | It was our first plan. An ID whose BEGIN was lost can be staged again with other content. And an `add` by the same writer gives another sum if the next leader orders it differently |
| A hash of the value | It is serializable, and survives an election. But a leader does not load large values, and a check would then be true only with high probability |
| **A number from the leader, which includes its term** | It fits the revision's field, so parts, the log and the clients' drafts are unchanged. An election costs those who are between read and PEND one retry |

A revision that has committed is shown as it is, since it never comes to mean anything else. So most reads carry no provisional number.
A read without a turn never does: nothing would keep its key in the leader's memory, so it waits for the round in that rare case.

## What nearly went wrong

- **A waiting part may revoke the very write that it waits for.** Admission presses a holder whose hold has run out, and then asks again whether the key
  is free. It would have staged the part on a value that never committed. So a part that awaits a write counts as blocked for the whole pass.
- **A revoked part is admitted again, perhaps by a leader that never knew its number.** Refusing it would make a partial with no rival.
  Its check needs no repeating, because any write of the key overtakes it.
- **"Sold out" was reported as soon as one collection said so.** The amount of that `add` may come from a read in another collection, whose check had not been made.
  That was wrong for torn reads before any were tentative. We could have had the clients confirm after such a loss, but one that crashed in
  between would leave a final loss behind, and HTTP callers would have nothing. So the coordinator waits for the parts that have checks. They were being staged anyway.
- **Showing a stuck writer's value to every reader in turn** would have each of them stage its other parts and wait, which spreads one stall over many keys.
  Only one transaction can follow a write, so only one is shown it.
- **A plain read of several keys does not confirm them,** even in one collection. It can show a writer, and miss an earlier one that is still staged there and
  has landed elsewhere. Only a single key is confirmed by reading it, which is the common case of a sell-out.

Tentative reads are asked for by a flag, so that a caller which uses a turn's read without checking it is still told the truth.

## One reader in reserve

With the staged value, a key's cycle is the *longer* of two loops that both vary: the client's, and the round with its two hops. So each often waits for
the other. Under the full load of `hot-parts` the hottest key, at 134 a second, was still saturated. Now one more reader may start from a part that waits behind
the staged one. Nothing more is logged, and a cancelled write takes two followers with it at most. The reader must be younger than that part, because waiting
parts are admitted oldest first, and an older follower would claim the key and wait for ever.

## What was measured

On one 32-core virtual machine with five nodes. Every run is given, and no answer was wrong in any. Each pair of rows ran alternately. In brackets is the
steal in cores: over about one, a run of `hot-parts` says more about the host than about the code. The runs are short, and count their last 5 to 20 s.

```sh
tools/measure.sh --workload one-key-rmw --seconds 20 --warmup 12       # 14 s in both pairs
tools/measure.sh --workload hot-parts --rate 30000 --ramp 15 --seconds 45 --warmup 25
```

| Code | One key, a second | `hot-parts` at 30,000/s: p50/p99 in ms |
| --- | --- | --- |
| Confirmed reads, with the pace (`3b49af4`) | 176, 160, 209 | 81/never (2.6), 103/never (3.0), 32/1,009 (0.1) |
| The staged value (`f3b2e44`) | 368, 428, 428 | 112/never (6.9), 34/2,002 (0.5), 33/3,072 (0.7) |
| And replication for each link (`4b39e5a`), alone | 557, 566, 547 | 25/118 (0.2), 22/151 (0.3), 24/150 (1.1) |
| The same, later and on a noisier host | 352, 408, 436 | 55/2,472 (3.2), 29/831 (1.1), 37/462 (2.9) |
| And one reader in reserve | 526, 456, 459 | 23/108 (0.0), 38/154 (2.5), 33/703 (1.5) |

- **One key serves over 450 a second.** In the simulator, where only hops count, it is busy for 3.8 of them for each booking, against 9.2 with
  confirmed reads (`HotKeyTest`).
- **`hot-parts` does not yet hold a p99 of 100 ms.** In its best run a round took 3.9 ms, and the hottest key still refused some of its readers. That key alone is 0.45% of the
  bookings, so it uses up half of the slowest 1%. Pauses of whole nodes, which show as a dip in one second's rate, use up the rest.
- **We cannot explain the second row's `hot-parts`,** which was worse than the first's with little steal. Its rounds took twice as long. That went away with the pace.
- **The last pair's steal differs,** so it does not settle what the reader in reserve gains under load.
- **Three zones were not measured.** Tidewell's hottest key is asked for about 31 times a second. At 4 hops of 1.5 ms and two syncs it would be busy a quarter of the time.

**Not built: staging behind the writer.** It takes the round out of the key's cycle, and a throwaway of it gave `hot-parts` a p99 of 53 ms against 136. It is the next step.
But it changes the protocol: the dependency must survive an election, and a dropped part must take its staged followers with it. That throwaway gave wrong answers.
It later [proved unsafe](bounded-waits.md#staging-behind-the-holder) for a part that has read the write, and was built only for blind writes.

## Planted bugs

Each ran against the core's tests and the simulator's seeds 0 to 299, before the reader in reserve was added. All were caught by a scripted test.

| Patch | Seeds that failed | Mostly by |
| --- | --- | --- |
| `tentative-number-lacks-the-term` | 167 | `checks-held` |
| `tentative-number-outlives-its-write` | 196 | `checks-held` |
| `tentative-staged-after-revoking-its-writer` | 61 | `checks-held` |
| `tentative-uncommitted-revision-is-shown` | 4 | `tentative-reads` |
| `tentative-refused-on-a-staged-value` | 3 | `true-refusals` |
| `tentative-sold-out-before-other-checks` | 151 | `true-refusals` |
| `tentative-plain-read-is-not-confirmed` | 17 | `linearizable`, `true-refusals` |
| `tentative-restage-checks-the-number`, since removed: a staged part is now [logged with real revisions](bugs/failed-check-is-redone.md) | 0 | |
