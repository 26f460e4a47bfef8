# The checks of earlier builds

Runs of the audit and the torture up to `f6debed2`, with the cases that each verdict examined. [Another entry](promise-check.md) has the checks of the list of promises.

## At `f6debed2`

`f6debed2` has every change to the system. Checkers who wrote none of its code checked it against [the list of promises](../docs/promises.md), before the last fixes and after them. Every node was its own process, on one busy machine.
**In those runs no answer was wrong, and nothing confirmed was lost.** [The journal](promise-check.md#the-sixth-check) has each run, and the five earlier checks.

| What ran | Commit | Result |
| --- | --- | --- |
| The audit with a retention, and a second checker's own load of 714,000 calls | `f6debed2` | Every check kept |
| The torture's crashed coordinator, disguised successes, `resizing`, `disasters` and `damaged-disks`; joins, a drain and deaths in three zones | `f6debed2` | Every check kept |
| 93 reproductions of earlier bugs, once each | `f6debed2` | All passed |
| 17,500 new seeds, from 62,000,000 | `f6debed2` | All passed. The first 2,500 had found [a deadlock of moves](bugs/hung-log-frees-witnesses.md) at `99767b48` |
| The torture's `lifetime` and `replacements` | `1435ee19` | Every check kept |
| Two audits: changes of members, power cuts, former members, wrong clocks, full and hung disks. 2,500 seeds with former members | `99767b48` | Every check kept |
| The audit with TLS and tokens, twice | `99767b48`, `1435ee19` | **The first failed:** with its own recorder starved of CPU, it saw no recovery within 120 s. The second, on a quieter machine, kept every check |

That is no proof. [The known issues](../docs/known-issues.md) break promises that every run kept, and the list marks those. And testers who read the code found new bugs until the last hour, [three of them in one rule](bugs/hung-log-frees-witnesses.md)
that keeps restored disks from starting a former cluster. Nobody else has attacked its last form. These runs after the last fixes did not test:

- Separate machines, or a power cut that loses a file's name.
- Peak load, but for [its speed](earlier-figures.md#what-the-last-fixes-cost). Overload and hostile clients, but for those reproductions. Relays.
- An upgrade, `export` and `import`, the console, and most commands. Testers tried most of those at `46133bc1`, or beside their fixes.

**The runs and figures in the sections below are from earlier builds.** Recovery, placement and the API have changed since.

## Power loss on separate machines

Someone who wrote none of the code checked commit `9e1f49c` on five virtual machines of 8 cores, in three zones 2 ms apart. **No answer was wrong, and nothing confirmed was lost.**
Each run was made once. `testing/audit/run record` and `landfall bench` had a machine each, and in the second run so had `landfall torture --cluster`.

A power loss drops the writes that were not synced, and the note in `/dev/shm`. To cut all five together, they were first frozen within a quarter of a second. In the second run an unsynced file
was put beside each node's data before those cuts, and came back empty or missing in ten cases of ten.

1. **12,000 bookings a second, for 220 s.** One node loses power, one is killed and one is paused. Two lose power. Then all five do, twice.
2. **16,000 a second, for 185 s, with `--kept-log=1`.** Two nodes are paused while three commit alone for 10 s, and all five lose power. Four return, and must not serve during the 21 s that the fifth stays away.
   All five lose power again 4 s after commits resume. Two lose power for 15 s, and one of them again 10 s after its return. Then all five are killed.

| | First run | Second run |
| --- | --: | --: |
| The benchmark's bookings: offered | 2,569,058 | 2,863,606 |
| committed | 2,192,278 | 1,767,419 |
| starved or shed | 376,780 | 1,096,187 |
| partial, wrong or unchecked | 0 | 0 |
| Seconds with no commit | 34 | 56 |
| The audit's calls, and its calls of `transact` | 218,356 and 36,295 | 204,565 and 35,191 |
| committed, lost and partial | 22,732, 27,091 and 758 | 16,105, 27,221 and 601 |
| The torture's operations, in which it found every promise kept | – | 182,681 |

Nothing committed only while all five were down or starting. After a power cut, commits resumed about 10 s after the last node was started.

The figures below are the audit's cases, all of them kept. Every check that had a case, 31 and then 32, rejected its doctored record.

| Promise | Check | First run | Second run |
| --- | --- | --: | --: |
| One outcome, which never changes (D 1) | `one-outcome` | 126,722 | 107,026 |
| It says exactly what landed, and that survives (D 1, 3) | `true-outcomes` | 74,071 | 60,633 |
| Nothing is applied twice (D 2) | `applied-once` | 55,177 | 39,118 |
| The outcome can be asked for after any crash (D 2) | `outcome-kept` | 44,652 | 34,364 |
| Every later read sees what was committed (D 3) | `fresh-reads` | 93,722 | 68,157 |
| The replicas agree on one order (D 4) | `one-order` | 2,251 | 1,775 |
| A cold start answers nothing until all five are back (D 5, O) | `old-disks-do-not-count` | – | 5,935 |
| A partial needs a rival, after the hold (D 6) | `partials-need-a-rival` | 1,523 | 1,207 |
| What landed is serializable (D 7) | `serializable` | 23,490 | 16,706 |
| So is `transact`, with its declines and throws | `transact-serializable` | 22,288 | 16,877 |
| A loss's reason is true | `true-reasons` | 94,800 | 92,744 |
| Streams have no gap and no repeat | `whole-streams` | 21,345 | 15,335 |
| Everything finishes with nobody's help | `finishes` | 50,612 | 43,956 |

These runs did not exercise:

- `needs-a-majority`, since the network was never cut, and `no-partial-by-default`, which cannot judge faults from outside. The benchmark had no partial at the default hold.
- Old, empty, damaged or full disks, torn blocks, `proceed-without`, changes of membership (`five-voters-again`), and more than one cell.
- Tokens and TLS, retention, wrong clocks, `export` and `import`, the Node.js client, and 30,000 bookings a second.
- A planted bug that skips `fsync`, so they do not show how surely such a bug would be found.
- Any promise about time. A script showed that one was broken: a key whose turns were uneven [kept a line of over 5 s](waits-review.md#a-third-reading-of-the-last-three-changes), and not 2 s. That has [a fix](bugs/uneven-turns.md).

## The check of 5 January 2027

Someone who wrote none of the code checked commit `9f8c695`, which has the fast path, the one network thread, tentative reads, values
in their rows, the smaller recovery and the new admission. **No run broke a promise,** though later reviews found [many bugs](../docs/promises.md). Each run was made once, on one busy machine,
with node heaps of 1 GiB unless it says otherwise. The other sections' figures are from earlier commits.

| Run | Seed | Faults | Calls | Committed | Lost | Partial |
| --- | --: | --- | --: | --: | --: | --: |
| `testing/audit/run` | 944791 | [each kind](#the-runs) once: 18 | 289,303 | 31,362 | 36,427 | 826 |
| `testing/audit/run --retention 5 --node-option=--kept-log=1` | 132970 | the same 18 | 188,101 | 13,275 | 20,399 | 492 |
| `testing/audit/run --secure` | 822379 | the same, and a revoked token: 19 | 391,197 | 35,234 | 51,342 | 1,001 |
| `./landfall torture --seconds 120` | 94646 | 46 of `mixed` | 424,071 | 24,967 | 68,816 | 824 |
| `… --scenario lifetime --nodes 5 --seconds 120 --rate 300 --episodes …` | 852985 | 4 stale majorities with an old or empty disk, 1 with a first machine, `two_bad_disks`, `power_cut_with_late_nodes`, and 15 of the network | 246,638 | 13,849 | 35,780 | 288 |
| `… --scenario lifetime --nodes 5 --seconds 150 --rate 200 --episodes power_cut_with_late_nodes` | 80385 | 4 power cuts, and 10 of the network. `proceed-without` named one node once, and was refused for three nodes three times | 154,829 | 10,808 | 20,284 | 171 |
| `… --scenario crashes --seconds 25 --rate 8000`, confined to 8 cores | 61644 | overload, in which two nodes and then all were killed | 706,416 | 9,330 | 126,005 | 329 |
| `… --scenario damaged-disks --seconds 45` | 258620 | 7 damaged files, and 9 of the network | 161,569 | 13,463 | 25,197 | 461 |
| `… --scenario coordinator-crash` | 338050 | a kill that stranded 6,545 transactions. All were final after 1.3 s, and none of them partial | 69,912 | 14,417 | 3,500 | 19 |
| `… --scenario disguised-successes` | 793201 | 4 step-downs and 4 kills of two nodes, with replies hidden | 44,561 | 16,690 | 3,325 | 0 |
| `transact`, as below | 4101 | the audit's 14 that change no members | 101,384 | 62,936 | 9,167 | 760 |
| The same, with heaps of 384 MiB and `--kept-log=1` | 4102 | 11 cuts, pauses, kills, old disks and hidden replies | 75,583 | 46,898 | 6,388 | 725 |

At that commit the audit asked for no tentative read, as [it now does](#tentative-reads-and-transact). The torture did, but neither called a client's `transact`, so neither saw whether a function that
gives up or throws had its reads confirmed. The last two runs therefore used a separate program, which is not in this repository. Beside the
audit's own load, which passed too, it called the Java `transact` on hot and cold keys, with values of up to 20 KB and bursts of 3,000 calls.
It recorded what each run of each function was shown, and compared that with the commit orders. Its outcomes are counted by name.
Functions were shown 62,698 provisional values, of which 15,240 never committed and 21,052 were in a run that landed. All its partials had a hold of 0 or 50 ms.

Its checker rejected five doctored records in each run. In one short trial with three planted bugs, it found `tentative-number-outlives-its-write`
and `tentative-plain-read-is-not-confirmed`. It missed `tentative-sold-out-before-other-checks`, so that run's verdict on sold-out answers is weak.

The figures are cases examined, all of them kept: in the plain audit, in the torture's `mixed`, and in both runs of `transact`.

| Promise | Audit | Torture | `transact` |
| --- | --: | --: | --: |
| One outcome, which never changes (D 1, 2) | 174,454 | 487,262 | 126,896 |
| It says exactly what landed. Nothing confirmed is lost or rolled back (D 1, 3) | 100,803 | 666,468 | 365,020 |
| Nothing is applied twice (D 2) | 75,566 | 89,976 | 490,387 |
| Every later read sees what was committed (D 3) | 140,513 | 122,479 | 42,283 |
| A plain read is right, and shows nothing staged | 59,136 | 79,666 | 42,283 |
| The five replicas agree on one order (D 4) | 3,112 | 278,132 | 12 |
| Without a majority, nothing is answered or committed (D 5) | 5,059 | 28,093 in `lifetime` | 7,913 |
| An old or empty disk catches up before it votes or answers | 4,019 | the same cases | – |
| A partial needs a rival, after the hold (D 6) | 1,658 | 824 | – |
| What landed is serializable, in real-time order (D 7) | 32,188 | 25,791 | 127,433, with declines and throws |
| What can be finished is finished, with nobody's help | 68,658 | 94,720 | 142,382 |
| A tentative read shows a committed write, or marks it provisional | – | 84,254 | 244,559 |
| Nothing lands on a read that was wrong | 78,815, none tentative | 50,283 | 175,376 |
| A decline or a throw rests on committed reads that held together | – | – | 38,988 |
| A sold-out answer is true (for the first two, any reason for a loss) | 128,368 | 83,376 | 2,543 |
| A `transact` that is refused as overload has no effect | – | – | 34,771 |

This check leaves out:

- Unsynced writes being lost, so `fsync` on the fast path. That needs separate machines, and was [checked later](#power-loss-on-separate-machines).
- Peak load, more than one cell, two live processes of one node, three bad disks, `export` and `import`, a full disk, and wrong clocks.
- The Node.js client's `transact`, and Java's asynchronous one.
- Every promise about time or fairness, such as a line that drains in 2 s. Saturated keys, the client's window and a node's refusals were all
  met, but only the truth of the answers was judged.

## The runs

| Run | What | Commit | Calls | Committed | Lost | Partial | Faults | Result |
| --- | --- | --- | --: | --: | --: | --: | --: | --- |
| Plain | `testing/audit/run` | `203f08f` | 262,275 | 28,092 | 32,712 | 147 | 18 | passed |
| Secure | `testing/audit/run --secure` | `203f08f` | 251,464 | 26,236 | 29,100 | 131 | 19 | passed |
| Pruned | `testing/audit/run --retention 5 --node-option=--kept-log=1` | `203f08f` | 152,433 | 11,310 | 15,129 | 159 | 18 | passed |
| Peak | `testing/audit/run record`, on separate machines at peak load | `203f08f` | 148,815 | 18,383 | 16,331 | 111 | 5 | passed |

**Plain, Secure and Pruned** are five processes on one machine, with 250 new clients a second on few keys. Each has
every fault that the audit then had, once:

- One, two, three or all nodes are killed. Some are stopped with SIGTERM, or paused.
- Partitions: both ways, one way, and ragged. Commits are stalled past the hold, and replies are hidden.
- One or two nodes return with old or empty disks, also after a cold start, and are killed while they catch up.
- A node joins, is drained, is replaced by command, and is replaced with nobody's help. One drain meets cuts, lost disks
  and a cold start.

**Peak** is five virtual machines of 8 cores, in three zones 2 ms apart. A sixth runs the audit, and beside it
`landfall bench --rate 30000 --seconds 170`. A power loss there drops the writes that were not synced. In turn:

1. One node loses power. Another is paused for 5 s, and a third is cut off for 11 s.
2. Three nodes commit alone. Two of them lose power, return with an old and an empty disk, and are left with the two that
   missed those commits. These four must not serve.
3. All five lose power at once.

In Peak the benchmark offered 5,100,854 bookings. It committed 2,290,879, none was partial, and its own check found no wrong
answer. The rest were shed or starved. Nothing committed in 37 of the 170 s: 27 without a majority, 9 after the power cut, and
one later second that is unexplained. These machines were near their limit before the first fault, so the queue from each
fault lasted into the next.

| Peak at | Committed | Partial | Seconds with no commit | Committed in the 32 s after the old and the empty disk could catch up |
| --- | --: | --: | --: | --- |
| `8547c74` | 2,706,392 | 0 | – | – |
| `d15b91a` | 2,023,711 | **15** | 34 | 16,060, and at most 1,607 a second |
| `203f08f` | 2,290,879 | 0 | 37 | 344,494: under 1,200 a second for 6 s, and about 14,000 a second after 10 s |

The slow recovery at `d15b91a` led to [a fix](bugs/README.md#catching-up-was-held-back-while-nothing-could-commit-without-it)
in `203f08f`. Recovery still reached only about half of the offered rate before the next fault. The 15 partials were at the
default hold. That is allowed when a fault outlasts the hold of 10 s, as two did, but the benchmark does not record when its
partials happened. One run without any does not show that the fix prevents them. Each row is one run on other machines, and
whether the machines or the code made `8547c74` commit more was not found out.

Each run was made once at this commit. All four also passed at `d15b91a`. [Earlier runs failed](#what-the-audit-found).

## The promises that the audit checks

A figure is the number of cases that a check examined in that run, all of them kept. A dash means that the run did not
put it to the test. A check is a function in `testing/audit/judging/`.

D is [design.md](../docs/design.md), whose promises 1 to 7 the README and [concepts/](../docs/concepts/) repeat. I is
[interface.md](../docs/reference/interface.md), O [failures.md](../docs/operating/failures.md), L [limits.md](../docs/reference/limits.md), B [building.md](../docs/building.md),
S [security.md](../docs/operating/security.md), A [ageing.md](../docs/ageing.md), Z [resizing.md](../docs/operating/resizing.md), and P the comments in the `.proto` files.

### Outcomes

| Promise | From | Check | Plain | Secure | Pruned | Peak |
| --- | --- | --- | --: | --: | --: | --: |
| A transaction ends in exactly one outcome, which never changes. A loss is permanent, also that of a resolved ID. No error means lost. | D 1, IDs | `one-outcome` | 133,776 | 129,622 | 38,863 | 76,702 |
| The outcome can be asked for by ID after any crash, and is kept for ever by default. | D 2, IDs | `outcome-kept` | 55,134 | 53,000 | 33,872 | 31,032 |
| Committed is in every collection, lost in none, and partial in exactly those named, at those revisions. What was committed survives, and nothing is rolled back. | D 1, 3, 5, 6 | `true-outcomes` | 89,190 | 81,834 | – | 53,319 |
| What a pending answer says has landed, or has not, stays so. | D rule 5, I | `true-pendings` | 34,834 | 29,494 | – | 31,831 |
| No action is applied twice. A change holds exactly its part's actions. | D 2, P | `applied-once` | 67,055 | 62,582 | – | 44,197 |
| Of the attempts of one name, or of one repair, at most one lands. | D IDs, Repair | `one-attempt` | 6,404 | 5,559 | 6,520 | 3,167 |
| A resend is safe. Other content under the same ID is an error that carries the first outcome. | D IDs, I | `id-reuse` | 57,759 | 55,708 | – | 32,344 |
| Every answer gives the name's true fate and attempts, and none advises retrying a name that has landed. | D IDs, I | `name-fate` | – | – | – | – |
| A declined name never lands, and keeps its one reason. | D IDs | `declined-for-good` | – | – | – | – |
| An outcome is a replay to every call but its own. Another fingerprint is an error. | D IDs, P | `replays-marked` | – | – | – | – |
| A part lands only while its checks and bounds hold, and only if every part was staged. Turns never affect safety. | D rule 3, hot collections | `checks-held` | 68,982 | 64,559 | – | 45,537 |
| All that landed has one serial order across collections, which agrees with real time. | D 7 | `serializable` | – | – | – | – |
| A loss's reason is true, and says whether a retry can help. Busy is never called sold out. | D hot collections, P | `true-reasons` | 43,210 | 38,186 | – | 21,799 |
| Errors have the documented codes. Bad input is refused whole. A created collection serves at any node. | I, L, P | `honest-errors` | 236,064 | 227,302 | – | 143,993 |

### Partials

| Promise | From | Check | Plain | Secure | Pruned | Peak |
| --- | --- | --- | --: | --: | --: | --: |
| Within its hold a part is never displaced. A partial needs a rival that really took its keys. | D 6 | `partials-need-a-rival` | 300 | 271 | – | 227 |
| At the default settings neither contention nor a crash makes a partial. | D 6 | `no-partial-by-default` | 9,525 | 8,456 | – | – |
| A partial gives back the actions that did not land, is in the feed once, and is listed until it is closed. | D rule 5, I, B | `partials-listed` | 536 | 479 | – | 413 |
| A partial is closed once, by an acknowledgement or by the one repair that lands. Every later answer shows which. | D Repair, B | `closed-once` | 583 | 1,150 | – | 482 |

### Reads

| Promise | From | Check | Plain | Secure | Pruned | Peak |
| --- | --- | --- | --: | --: | --: | --: |
| A read is at one revision, names each key's last writer, and shows nothing that is staged. | D, I, P | `right-reads` | 61,666 | 55,233 | – | 32,698 |
| A scan's page is at one revision, in the order of UTF-8 bytes, within its bounds, and leaves nothing out. | P | `right-scans` | 4,920 | 4,639 | – | 2,952 |
| Every later read sees what was committed, or read, before it began. | D 3 | `fresh-reads` | 135,018 | 124,039 | – | 80,692 |
| The replicas agree on one commit order, numbered from 1 without gaps. | D 4, P | `one-order` | 3,261 | 3,757 | – | 2,168 |
| The streams of changes and of partials have no gap and no repeat, wherever they are resumed. | B, [streams](../docs/reference/streams.md) | `whole-streams` | 25,420 | 23,475 | – | 16,671 |

### Tentative reads, and `transact`

These checks are newer than the four runs above, so their figures are from one plain run of their own, at `87211f8` with seed 57216. It had each of the 18 faults once, and 52,577 calls of the
Java client's `transact`, whose functions ran 65,524 times and were shown 14,350 staged values. `--node-client` now audits the Node.js client's `transact` too. Java's asynchronous one is not audited.

| Promise | From | Check | Cases |
| --- | --- | --- | --: |
| A read is tentative only if it asked to be. It shows committed writes, or marks ones that were sent. | P | `tentative-reads` | 18,953 |
| What `transact` returns is how its name ends, whichever delivery asks. Every name ends. | D 1, 2 | `transact-outcomes` | 52,577 |
| A name leaves exactly the writes of one run of its function. | D 2 | `transact-lands-once` | 40,237 |
| A function is shown committed writes, or staged ones that are marked. `check` shows no staged one. | [holds](../docs/concepts/holds.md) | `transact-shown` | 81,383 |
| A run lands only on reads that committed, and still held. | [holds](../docs/concepts/holds.md) | `transact-reads-held` | 42,062 |
| Giving up, throwing and being sold out rest on reads that committed, and were not already out of date. | [IDs](../docs/concepts/ids.md) | `transact-refusals` | 8,274 |
| The runs that landed, gave up or threw have one serial order, which agrees with real time. | D 7 | `transact-serializable` | 35,053 |

That run first failed, in 17 cases, because `transact-shown` also wanted `check` to be up to date. No document promises that, and `Tx` says that any of its reads may be out of date.
The figures are from the same record, checked again without that demand.

Four bugs were planted, with one `--short` run at `--transact-rate 250` for each. The audit found `tentative-number-outlives-its-write`, `tentative-plain-read-is-not-confirmed`, and a client that
does not check several reads together before it gives up. It missed `tentative-sold-out-before-other-checks`, until [`true-reasons` was made stricter](leniencies.md).

### Faults, and changes of membership

| Promise | From | Check | Plain | Secure | Pruned | Peak |
| --- | --- | --- | --: | --: | --: | --: |
| Without a majority, no read is answered and no new work gets an outcome. | D 5, O | `needs-a-majority` | 4,344 | 2,593 | 2,382 | 611 |
| An old or empty disk neither votes nor counts until it has caught up. A cold start survives two of them. | D old disks, O | `old-disks-do-not-count` | 4,956 | 5,566 | 2,539 | 6,431 |
| When the faults end, all serve, all five replicas are level, and every staged transaction has an outcome, with nobody's help. | D rules 6, 7, O | `finishes` | 60,994 | 55,511 | – | 34,855 |
| Draining and replacing finish under load, by command or by themselves. Every group then has five other voters. | Z, P | `five-voters-again` | 160 | 173 | 120 | – |
| A node stops only when it is told to. | O | `stays-up` | 1 | 1 | 1 | 13 |

### Retention

| Promise | From | Check | Plain | Secure | Pruned | Peak |
| --- | --- | --- | --: | --: | --: | --: |
| A name runs at most once, however late it is sent again, and never once it has expired. | D IDs, A | `expired-never-runs` | – | – | 57,527 | – |
| An expired ID stays so at every node: never new, unknown or lost. | D IDs, A | `expired-for-good` | – | – | 33,787 | – |
| Nothing is pruned before its time. A name that is no UUIDv7 is kept. So is an open partial, which can still be repaired, and so are repairs and the feed. | D IDs, A | `kept-long-enough` | – | – | 75,216 | – |
| A reader that is behind the retention is told so. Neither a list nor a stream skips a change. | A, B | `reader-behind-is-told` | – | – | 6,334 | – |
| Pruning leaves no transaction pending, and no node unable to catch up. | D rules 6, 7 | `finishes-while-pruning` | – | – | 42,133 | – |

### Tokens

| Promise | From | Check | Plain | Secure | Pruned | Peak |
| --- | --- | --- | --: | --: | --: | --: |
| Data and outcomes are shown only to a token that may read all their collections: also in lists and streams, in the console's figures, and in the error for a reused ID. Another gets 403, never 404. | S | `shown-only-to-readers` | – | 21,692 | – | – |
| Submitting, taking a turn, resolving, closing a partial and operating need their grants. `--ids` binds. A refused call has no effect. | S | `written-only-by-writers` | – | 2,542 | – | – |
| A missing, forged, expired or revoked token gets 401 at every node, also after a restart. A revoked token's streams end. | S | `invalid-tokens-refused` | – | 3,739 | – | – |

## What the audit found

| Violation | Seen at | Fixed in |
| --- | --- | --- |
| The error for a reused ID showed a closed partial as open. It needed no fault. | `696851f`, `431df18` | `7b56332` |
| A token with grants for a prefix could not repair a partial whose first attempt had never arrived, and was told that there was none. | `99cd0c2` | `7e9014a` |
| The repair ID of an expired name was expired to a submit, unknown to a lookup, and lost to a resolve. | `99cd0c2` | `7e9014a` |

None of them lost data, or let anything run twice. The last two failed the Secure and Pruned runs at `99cd0c2`.

A rehearsal at `20d04b9` passed Plain and Secure, and found these:

| What | Cause | Since |
| --- | --- | --- |
| Pruned failed: a drain did not end in 120 s. | In a replay that stuck too, the audit's own proxies had stopped passing on new connections. | [Mended](audit.md) in `d15b91a`. Pruned passed there with the same seed. |
| `torture --dir` did not start. | The folder was taken for a cluster's. | Fixed in `d384855`. |
| `torture --scenario coordinator-crash` failed: the killed node's port was taken. | Probably by an outgoing connection. That machine gives those ports from 16384, and the torture assumes 32768 or more. | The runs below had Linux's usual range. Ports are now picked below the machine's own range. |
| After `proceed-without`, a returning node set its data aside up to eight times in simulation. The guide said twice. | [The test had no bound.](test-changes.md#a-third-reading) | The guide is corrected. Nothing was lost. |

## The torture's runs

`./landfall test` runs 35 s of `mixed`, and the last four scenarios. Longer runs so far: 4.5 million operations under
453 faults, with no promise broken. Stranded transactions were all final 1.2 to 1.3 s after their coordinator's kill.
[The journal](torture.md) has each run, and [another entry](whole-life-torture.md) those of `lifetime` and `disasters`.
Three more ran on [separate virtual machines](separate-machines.md),
with power loss, partitions and up to 80 ms between regions, and kept every promise.

The table below is from before recovery was redesigned. For that redesign see
[the simulator's campaigns](old-copies.md#the-campaigns): 6 of 100,000 seeds failed, and each has a fix and a test. The longer runs on
real processes have not been repeated since, but [short ones](#at-f6debed2) have.

At commit `203f08f`, and just before it, every promise was kept:

| Run | Commit | Size |
| --- | --- | --- |
| `mixed`, 90 s | `203f08f` | 292,875 operations under 31 faults |
| `simulate --from=47000000 --seeds=2000` | `203f08f` | 2,000 new seeds |
| `mixed`, 90 s | `d15b91a` | 317,311 operations under 26 faults |
| `resizing`, 90 s | `d15b91a` | 317,340 operations under 20 faults |
| `coordinator-crash` | `d15b91a` | 6,538 stranded transactions, all final 1.3 s after the kill, and none partial |
| `simulate --from=32000000 --seeds=9000` | `d15b91a` | 9,000 new seeds |
| `simulate --from=-911000 --seeds=1000` | `d15b91a` | 1,000 new seeds, with relays |

Before that, at `d776beb`, it was kept in 42,000 seeds, `mixed` and `coordinator-crash`.

### What is promised about failures, and which verdict checks it

Most verdicts are the checker's, and need only the history. Those that must also know the faults are in `testing/torture/`. The
faults are episodes of `lifetime` and `disasters`.

| Promise | From | Verdicts | Faults that test it most |
| --- | --- | --- | --- |
| One outcome, which reads confirm | D 1 | `one-outcome`, `true-outcomes`, `right-reads`, `finishes` | all |
| Nothing is applied twice, and an outcome can be asked for after any crash | D 2 | `applied-once`, `one-attempt`, `id-reuse`, `one-outcome` | all; a fifth of the clients ask about IDs from any time in the run |
| A confirmed write survives, and every later read sees it | D 3 | `true-outcomes`, `linearizable` | `two_bad_disks`, `bad_disks_while_groups_move`, `bad_disks_at_a_birth` |
| Replicas agree on one order | D 4 | `one-order`, `finishes` | `two_processes_of_one_node` |
| Nothing lands, or is refused for good, on a tentative read that was wrong | D | `tentative-reads`, `checks-held`, `true-refusals` | whatever changes a leader |
| Without a majority, work waits or is refused | D 5 | `needs-a-majority`, `true-outcomes` | the three below, and lost disks |
| An old or empty disk catches up before it votes or answers | D, O | `needs-a-majority`, `linearizable` | `empty_disk_in_a_stale_majority`, `old_disk_in_a_stale_majority` |
| An older run of a node is fenced | D | the same | `first_machine_in_a_stale_majority` |
| So is a second live process | D | `one-order`, `linearizable`, `stays-up` | `two_processes_of_one_node` |
| So is a retired node | D, Z | `retired-stay-out`, `one-outcome`, `well-formed` | `retired_machines_start_empty`, `retired_machines_start_as_they_were` |
| A kill, pause, cut or restart costs only time | D, O | `recovers`, `goes-on`, `stays-up` | `crash`, `pause`, `planned_restart`, `power_cut_in_a_cell`, the network's |
| An empty node finds the cluster when no founder is left | D | `goes-on` | any empty disk after `remaining_founders_replaced` |
| Commands are safe to interrupt and to repeat, and a silent node's groups move by themselves | Z | `goes-on` | `drain`, `cancelled_drain`, `replace`, `unreported_death`, `repeated_init`, `outage_while_groups_move` |
| A group is born once. If it loses most or all disks it refuses work, its IDs are never called lost, and `status` fails | D, O | `needs-a-majority`, `one-outcome`, `honest-status` | `most_disks_of_a_group_lost`, `all_disks_of_a_group_lost` |
| `proceed-without` loses nothing if no disk is bad, and affects only the members that it names | O | `true-outcomes`, `set-aside`, `goes-on` | `power_cut_with_late_nodes` |
| Damage to a store affects only the groups that are damaged | D, O | `goes-on`, `stays-up` | `rot_in_different_groups`, and the scenario `damaged-disks` |
| Nothing automatic destroys the last copy | O | `last-copy`, `set-aside` | `rot_in_one_group_everywhere` |
| An expired ID is never new or lost | A | `expiry` | `retention` |
