# Raft's rules in the simulator

## The problem

Seeds 0 to 299 missed six of eight bugs [planted in the fast path](planted-bugs.md#the-fast-path), and one was an acknowledgement before the fsync. The simulator judged only what
clients saw. That bug loses data only if three machines fail within the same half millisecond, just after a commit, and none of the other two has the entry.

## Options

| Option | Outcome |
| --- | --- |
| Aim power cuts at the moment after a commit | Not built. It needs an ambush for each bug, and shows a bug only as a lost write, long after its cause. |
| Assertions inside `AppendPipeline` and `AppendReceiver` | Not built. They would share the code's mistakes, and be rewritten with it. |
| One global invariant: a committed entry is on three disks | Not built. Emptied disks, old disks and disasters rightly break it, so it would need the whole fault budget as an excuse. |
| **Rules for each process, on its messages and its log records** | Chosen. Together they imply the global invariant, and they hold beyond the promise too, so they need no excuses. |

`MemberRules` lists the four rules. They know nothing of classes, threads or paths: `Observation` decodes the bytes, and a `ProcessWatcher` gets them from the simulated network and log.
They also run in every test of groups alone. They take the shared log's word for what is synced, which `SharedLogFaultsTest` checks.

## What the seeds catch now

Failing seeds among 0 to 299, at `456ac62`, with one patch of `testing/planted-bugs/` applied and `./landfall simulate --seeds 300`.

| Patch, after `fast-path-` | Before | Now |
| --- | --: | --: |
| `acknowledged-before-the-fsync` | 0 | 300 |
| `all-that-was-taken-is-applied` | 1 | 300 |
| `leader-counts-its-unsynced-log` | 0 | 276 |
| `majority-of-six-is-three` | 0 | 100 |
| `row-of-an-older-term-is-taken` | 13 | 36 |
| `answer-to-an-earlier-check-counts` | 0 | 8 |
| `batch-is-not-fenced` | 0 | 0 |
| `acknowledgement-is-not-fenced` | 0 | 0 |

The last two need a fenced run's message to get past the connection's own check of runs, which is rare: before other changes shifted the draws, one seed caught the first.

The other 14 patches had not been run against seeds before. Six are caught: `gap-is-ignored` (234), `old-voters-are-kept` (144), `older-term-is-committed-by-counting` (73), `earlier-entry-confirms-a-read` (28),
`refusal-does-not-hand-back` (26) and `late-entries-are-not-applied-first` (15). Three of the rest cost only time. For those, and for `acknowledgement-beyond-the-log`, `acknowledgement-of-any-term-counts`,
`acknowledgement-under-a-later-run`, `late-entries-are-forgotten`, `term-of-the-last-entry-is-ignored` and the two above, CI relies on the scripted tests.

A stale read needs no broken rule of these, so `answer-to-an-earlier-check-counts` needed a scene: a leader sleeps between two reads while it is replaced, and the answers about the first arrive late.
As one more fault among the others it was caught by 0 to 2 seeds, since nearly any other fault or write spoils it. A fifth of the seeds now begin with it, on a quiet cluster.

## Wrong guesses

- The first rule wanted each acknowledgement to name an index that a request had named, and failed 187 of 300 seeds. MicroRaft answers a request from before its snapshot with the snapshot's index.
  That is sound, since the snapshot is committed. The entry must be durable all the same.

## Sold-out answers

`true-refusals` now asks that a final loss's checks held together: if one part checks a rival's write, no other may rest on a state that the same rival ended. If the write was read while staged, that
goes for the failed `add` too. It looks at direct dependencies, and not at longer cycles. `SoldOutTest` has the cases. It catches `tentative-sold-out-before-the-writer-arrives` in 4 of 300 seeds, which no seed did before.

Writing it showed one more way to a torn read. Once a rival's hold has run out, a check passes by revoking the rival's part. If the checker commits, the rival is partial and the reads were true. If it is sold out, the rival's
part lands after all. Seeds 971003689 and 971004723 showed it, of 8,000. We first listed it as not promised, but a fault may not cost a right answer, so it is mended.

A part's answer now says if a revoked part may still write what it checks, and a failed `add` beside such a part is lost as `BUSY`, which can be tried again. An answer to a resend always says so, because nothing records
how it was. Having the loser overtake the rival would also be right, but would make a partial for nobody's gain. The tests are `soldOutCanBeTriedAgainIfACheckPassedBesideARevokedWriter` and
`theChecksOfAPartAreDoubtfulWhileARevokedWriterOfTheirKeyMayStillLand`.

## Disasters

| It was | It is |
| --- | --- |
| A rotten log excused a refusal after rotten stores, in any group, and also on a node that was counted already. | Each group counts its own distinct bad members. |
| If no set of disks could go back without harming another group, the seed ended in a refusal, and three promises were judged. | All the disks go back. Every group with at most two bad ones must get a leader. All promises are judged against the archived commit orders, but for the five that need every ID's final outcome. |

That second case is rare, so it was forced in 267 seeds. Only those five promises failed.
