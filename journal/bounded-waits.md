# Bounded waits, and blind writes that share a round

**The problem.** [Five of nine drawn workloads collapsed](drawn-workloads.md) with idle cores, to between 1,000 and 5,700 of 20,000 bookings a second.
A booking that waited for a hot key kept its other parts staged, its claims and its other turns, so those keys grew queues too.

**How it was studied.** A real collapse takes a whole machine for a minute. [`KeyWaits`](experiments/contention/KeyWaits.java) runs the real
collections and coordinators on the benchmark's traffic in simulated time, with unlimited CPU, in about ten seconds. Its figures below are **the share of
bookings that took over 100 ms**, at a hop of 0.3 ms and a round of 1.8, in one run each. They rank designs, and predict no real latency.

```sh
./landfall java journal/experiments/contention/KeyWaits.java 0.3 1.8 12 20 4114589 1367683@10000
```

## What was kept

| Change | Why |
| --- | --- |
| A part of `transact` waits for an older one for three usual stagings, and is then refused | It bounds how long a blocked transaction holds anything. The oldest is never refused |
| From its second loss, a client backs off for up to 16, 64, 256 and 1,024 ms | A doomed attempt holds its other keys for two rounds, so the excess must wait where it holds nothing |
| A reader loses a key that others wait for after four usual turns, where it had 200 ms | It is probably standing in another line |
| An older reader lets a prompt one finish | Each retry used to displace a reader, whose retry displaced the next |
| A part waits for one reader, and not for a key's whole line. A reader that is far back in one line takes no other key | Those who hold something go first |
| A turn ends when its part arrives, and a reader starts from the latest write that is staged or waiting | It replaces the special case of the reader in reserve. Readers used to overlook a waiting blind write, and went stale |
| The retries of mere checks share a turn, and need no round if the key has committed | Each took the key alone, for a round and a trip to the client |
| Blind writes are staged behind a holder whose other parts are staged (rule 11) | They took a key alone for a round and two hops |

The setting `--rivalry` is gone, and readers no longer wound.

| In simulated time | Before: p99 in ms, and over 100 ms | After |
| --- | --- | --- |
| 8184395 | 321, 5.9% | 18, 0.0% |
| 4114589 | 797, 16% | 173, 1.2% |
| 1367683 at 10,000/s | the run did not finish | 42, 0.0% |
| Seeds 4 and 14 | 83, 0.6%; 284, 2.5% | 23, 0.4%; 48, 0.1% |
| Seeds 12 and 20 | both collapsed: 86% and 64% | 493, 4.1%; 41, 0.1% |
| `hot-parts`, at a hop of 1 ms and a round of 3.5 | 46, 0.5% | 44, 0.5% |

**Some traffic is still too much.** At their full peaks of 25,000 to 54,000 a second, 1367683, 1273342, 6764738, 10 and 24 had 40% or more of their bookings unserved in
every design that was tried, unless lines were also cut to 60 ms (27% for seed 24). Most of their bookings use several popular keys, each by adds or puts *and* by checks. Each change
between the two costs that key a round, and a booking ties its keys' queues together. The benchmark's arithmetic does not count that, and was left as it is. Nor does it count the deletes of
6764738, which all go to a few recent documents.

## Who gives way

All rows have the new turns and rule 11.

| | Seed 12 | Seed 24 at 12,000/s | 4114589 |
| --- | --- | --- | --- |
| Wounding alone, and no back-off | collapsed | | 1.2% |
| The same, and a younger waiter wounds a holder that has been blocked for 15 ms (wait-depth limiting), with back-off after *busy* | 16% | | 1.3% |
| The coordinator gives up when a part has been blocked for 10; 14 ms | 16; 6.5% | 27; 31% | 2.4; 1.3% |
| **The collection refuses the part** after 3; 6 ms | 11; 5.4% | 14; 15% | 2.3; 1.3% |
| After 6 ms, without rule 11 | 13% | 18% | 1.6% |
| After 6 ms, with wounds after 3 ms and shorter turns | 9.0% | 22% | 1.4% |

Giving up takes a round of the ledger, during which the doomed part keeps its place, is staged, and gains followers. A refusal frees the key at once.
The rows at 3 ms and the last two also had parts claim only their contested keys, which changed nothing by itself, and was dropped.

**We first removed wounding altogether.** Then two system tests failed, rightly: a plain `submit` with a timeout of 30 s expects to wait out a stuck holder, and has
nobody to retry it. So only a transaction that gives its `since_micros`, as `transact` does, is impatient. The others wait and are wounded as before, **and can still thrash.**

## Staging behind the holder

| Option | Verdict |
| --- | --- |
| Stage a part that *read* the holder's write, and tell it when the holder's COMMIT arrives | **Unsafe.** That was the planned next step. An election can lose the COMMIT, the holder's hold can then run out, and the reader has landed elsewhere on a value that never commits. [The model](../testing/models/ordered.pml) has it as `BUG_READER_GOES_BEHIND_ITS_WRITER`. Making the holder irrevocable would let a dead coordinator block a key for ever |
| Commit the hot part first, and the others on its answer | It takes the key's cycle to nothing. But if that collection then loses its majority, the others' holds run out before their COMMIT is even sent, which weakens promise 6 |
| Order blind writes by timestamps, or by Skeen's algorithm | Nobody waits. But a transaction can then precede one that ended before it began, which breaks promise 7, unless clocks are trusted or every commit takes a third phase |
| Tell a blind write when the holder's COMMIT arrives | Safe, with a cycle of two hops. It needs answers that no round has confirmed |
| **Stage a blind write once the holder is known to be wholly staged** | Chosen. The serial order is already that of those moments, so the argument gains one sentence. A key takes any number in a round |

A transaction that is blocked in two collections is last in neither, and still takes one of the keys alone. The price of rule 11 is that a COMMIT can wait in
its collection for as long as the hold of a stuck part ahead, while the transaction's other parts have landed. It is not revoked meanwhile. At first only the leader's memory knew of that wait,
which [could make a partial](waits-review.md), so it is now logged.

## What did not help

- **More readers in reserve** than one: `hot-parts` had a p99 of 45 ms with one, and 44 with two.
- **Turns for every check,** and not only after a loss: it halved the stale attempts on quiet seeds, and made busy ones worse.
- **A smaller window in the client.** With 400 bookings open, 1273342 still served under 1%: the window fills with those that want the same keys.
- **Showing checks a staged value** did help, from 3.8% to 1.8% on seed 12. But `tx.check` promises a real revision, so it was not kept.

## What the simulator found

- Seed 22000133 had a sold-out answer that rested on a torn read, by a rule older than these changes. One part's check passed and was then revoked, by the very
  writer whose staged value another part had read. Such a loss is now *busy*, and is retried with confirmed reads.
- Seeds 22000969 and 22002353 showed a provisional revision to a shared read, when a late read of the same transaction had changed the turn's kind.

After those mends, 6,000 new seeds kept every promise.

| Planted bug | Of seeds 0 to 99, failed | By |
| --- | --: | --- |
| `ordered-behind-any-holder` | 51 | `serializable` |
| `ordered-last-before-the-others-are-staged` | 30 | `serializable` |
| `ordered-a-check-goes-behind` | 19 | `checks-held` |
| `ordered-commits-out-of-order` | 3 | `checks-held` |
| `ordered-restaged-behind` | 2 | `serializable`, and another promise |
| `tentative-shared-turn-is-provisional` | 90 | `tentative-reads` |
| `ordered-order-is-not-logged`, `ordered-revoked-while-its-commit-waits`, `tentative-sold-out-after-a-revoked-check` | 0 | |

A scripted test catches each of them.

## On real processes

**Both targets are still missed.** One 32-core virtual machine with five nodes, at `1c4f74b`. Every run is given, and no answer was wrong.
In brackets is the steal in cores. The runs are short: 34 s for `hot-parts`, of which 14 count, and 26 s for a drawn workload.

| `hot-parts` at 30,000/s, alternately | p50/p99 in ms | Shed |
| --- | --- | --- |
| Before (`02697cd`) | 69/2,388 (3.7), 30/169 (0.8), 24/247 (0.1) | 5,810, 1,358, 1,407 |
| After | 73/2,020 (4.2), 38/142 (1.6), 29/345 (0.2) | 4,621, 1,439, 1,042 |

So it gained nothing, as the simulation had said. Its hottest key is read and then written, which still takes a round and two hops, or a trip to the client. Only shorter hops can help.
One key alone served 417 a second, in one run of 16 s with none of the old code beside it.

| Newly drawn seed | | p50, p99 | Served | |
| --- | --- | --- | --- | --- |
| 3982205 | held | 12, 20 | 100% | One key is used 1,769 times a second |
| 2512312 | **collapsed** by the rule of 1% unserved, at 18,800/s (1.2) | 32, never | 95% | 3% of its bookings use a saturated key, and over 1% of the others were shed too |
| 4139614 | **collapsed** to 1,100/s | never | 31% | No key is used over 12 times a second, so it is not contention. A booking writes 3 KB. [The benchmark shed its bookings, and not its reads](bugs/benchmark-sheds-only-bookings.md) |
| 3593764 | **collapsed** to 9,300/s | 7,188, never | 78% | A booking writes 3.8 KB, and its hottest key has 101 turns a second. Not examined |
| 1352616, 9240261 | not run: they must write 1.3 and 1.5 GB a second | | | |

Two of the first hunt's collapses were run again, once each, on a machine that was far overloaded by other work. 4114589 committed 19,300 a second, where it had fallen to 4,100, and shed 3.4%.
8184395 committed 20,500, where it had fallen to 5,700, and shed 1.2%. So the thrashing is gone on those two, but each still counts as collapsed.
