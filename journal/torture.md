# The checker and the torture

**Problem.** Tests written beside the code share its misreadings. So these two were written from the documents and the
`.proto` files alone. [The list of promises](../docs/promises.md) says what they check.

## Choices

- **Replay, not search.** A general linearizability checker searches for an order. Landfall publishes its order, so we
  replay it, and hold every answer against it and against real time. No search-based checker was tried. A made-up history
  of a million operations is judged in 9.0 s (12.5 s on one thread); reading its 431 MB file takes 9 s more.
- **The final state is ordinary operations.** One file form, and the simulator shares the `Census` that reads it.
  A missing piece breaks `finishes`, so nothing passes for lack of evidence.
- **A thin client.** The Java client resends by itself, which would hide calls from the history.

## Can it fail?

47 doctored histories each break the promise that they should. On real nodes, all five disks were rolled back by a few
seconds under `torture --cluster`, which is more than Landfall can survive: 11 of the 14 verdicts broke.

## Runs

One 32-core machine that was busy with other work, so times are rough. Every promise was kept in each.

| Scenario | Seed | Seconds | Faults | Operations | Committed | Lost | Partial |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mixed | 2 | 120 | 45 | 380,308 | 26,359 | 60,169 | 295 |
| mixed | 3 | 240 | 94 | 769,741 | 49,318 | 122,008 | 548 |
| mixed, 1,500 clients a second | 5 | 150 | 51 | 1,207,314 | 55,311 | 228,254 | 762 |
| mixed | 6 | 180 | 73 | 555,348 | 40,992 | 88,003 | 458 |
| crashes | 4 | 120 | 19 | 348,906 | 36,020 | 43,408 | 374 |
| damaged-disks | 1 | 120 | 50 | 362,788 | 34,461 | 54,086 | 467 |
| damaged-disks | 7 | 150 | 68 | 420,316 | 42,444 | 60,567 | 478 |
| replacements (17 of them) | 2 | 150 | 53 | 435,112 | 44,497 | 61,616 | 511 |

The losses and partials are what the workload asks for: few keys, careless clients, and holds down to zero. In `crashes`
every partial had a short hold. In the two runs where we looked (mixed 2 and 5), no call to a node that was not paused
outlived its deadline by more than 1.5 s.

| Scenario | Stranded: staged + half-landed + never begun | Last outcome after the fault (target 5 s) |
| --- | --- | --- |
| coordinator-crash, two runs | 5,500 + 495 + 550 | 1,255 and 1,210 ms |
| successor-dies | the same; 4,159 were left at the second kill | 1,413 ms |
| coordinator-paused | 5,501 + 495 + 550 | 2,315 ms |
| successor-dies, everything on two cores | 5,330 + 495 + 550 | 2,693 ms |

None was partial. These scenarios use two ledger shards, and the half-landed transactions ask for a 60 s hold so that
a slow machine cannot make a rightful partial. `crashes` covers the default hold.

| disguised-successes | `hidden_pend` | `hidden_commit` | `hidden_begin` | `hidden_outcome` | Applied twice |
| --- | --- | --- | --- | --- | --- |
| seed 1 | 4,247 | 8,522 | 9,509 | 3,508 | 0 |
| seed 2 | 4,340 | 11,371 | 8,880 | 4,481 | 0 |

## After the work on speed

Repeated at `d776beb` by someone who wrote none of the code, beside the test suite and a simulation. Each was run once,
and every promise was kept.

| Scenario | Seed | Seconds | Faults | Operations | Committed | Lost | Partial |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mixed | 392493 | 90 | 33 | 283,647 | 21,256 | 43,668 | 236 |
| mixed, 2,000 clients a second, large values | 175461 | 60 | 20 | 681,835 | 21,984 | 133,403 | 248 |
| coordinator-crash | 377401 | 20 | one kill, after stalls | 67,239 | 14,293 | 3,140 | 4 |

The 5,500 + 495 + 550 stranded transactions were all final 1,193 ms after the kill. The four partials were not among them.

**The torture's values are all short**, so it never reaches values of over 48 bytes, which are kept only in the history.
For the second run, `Requests.put` padded two texts in three by 60 or 120 bytes. That change is not committed.

## What we guessed wrong

Early runs failed, for four reasons. Each time the test was changed, and [the change reviewed](test-changes.md).

1. **Page tokens.** The checker took a token to mean "after the last key". Landfall's means "from the next key", which
   the API allows. Now a page may begin anywhere between the two, and must leave out no key that the page before knew of.
2. **Staged without a BEGIN.** We waited for a pending answer to say so, but an unbound ticket reports nothing (rule 2).
   Now a rival's check of the same key must be held up.
3. **Damaged state stopped a node**, and `stays-up` called that a failure.
   For a while the torture restarted it. But the test had been right: now the node restarts itself, and no stop is allowed.
4. **On two cores** only 551 of the 5,000 were stranded: one node stalled COMMITs, and most commits went out anyway,
   so it seems that the shard's leader had moved. Now all nodes stall until the work has built up, and at most 1,200
   submits are in flight. The required numbers are the same.

Not explained: on two shared cores, staging slowed from about 370 to about 100 transactions a second while 11,000
waited for their COMMIT. A large backlog of staged parts seems to cost CPU.
