# Every line and every retry loop

Five bugs were starvation or an overload that did not end: [hot keys collapsed](bug-hot-keys-collapse.md), [writers starved a reader](bug-reader-starves.md), [a wrong clock starved a key](bug-wrong-clock-starves.md),
[a transaction was renewed for ever](bug-renewed-for-ever.md), and [a line was too long](bug-uneven-turns.md). This is one pass over their siblings.

## The check that stays

`LastingOverloadTest` runs the real collections and coordinator in simulated time. It has thirteen kinds of caller: readers of one key and of two in either order, checkers, blind writers and adds,
which submit once, retry as the clients do, or retry by hand with no age. Each kind, each pair and all together are offered 80 calls a second for 40 s, on keys that serve 22.
Commits must go on in every 10 s, no call may last until its deadline, and 15 s after the surge nobody may be refused or slow. Other cases put one reader beside writers that never pause, and overload a key with slow functions.

With the refusal of parts that would come too late taken out (`PartLine`, the second fix for [the collapse](bug-hot-keys-collapse.md)), 28 of its 88 mixes that do not cross fail.
It does not notice if the first of those fixes is taken out, which only halves the rate. That is left to `HotKeyOverloadTest`.

## What it found

| How it showed | Cause | Fix |
| --- | --- | --- |
| Checkers starved beside blind writers: 82 of 1,640 committed, and one ran until its deadline | Readers shared a turn, but only the first of them had it. When its part came, writers went ahead of all the others | The turn passes to the oldest that still shares it. 1,451 then committed |
| Checkers and retried writers took up to 30 s | A late attempt was wounded whenever one of its parts was unanswered, even if that part was only on its way | It is wounded only once a collection has said that it waits. They then took up to 15 s |
| With all kinds together, nothing committed for 2 s at a time: in some runs, 30 commits in 10 s | A deadlock. A reader waited for a staged write, whose other part waited behind a reader of the other key, which waited likewise. Only the readers' limit of 2 s ended it | A reader that still waits after half a second no longer holds writers back, unless it is late. 133 or more then committed |
| Retried writers piled up in their back-off beside readers | Late attempts gave way to each reader, so no line could refuse them | They wait for a reader, for up to a second |

The first and last rows each fail two mixes if their fix is taken out. The others have scripted tests, which fail without them: `aLateAttemptIsWoundedOnlyOnceItIsKnownToWait` and `aReaderThatStillWaitsAfterHalfASecondHoldsNoWriterBack`.

**What it cost.** Writers wait for the whole batch of checkers: in the first row 427 committed, where 827 had. With adds and checkers in overload, the slowest call takes about 10 s.

**What failed.**

- Having every reader wound the younger writers ahead of it: readers beside plain adds fell from 290 commits in 10 s to 42.
- Giving a reader that has no age the date of its first read at each collection. It helped slow functions by a tenth, but two collections then disagree on who is older.
- A shorter wait for the older of two readers that cross: no gain.

**What is left.** Readers that take two keys in opposite orders deadlock on almost every turn, and the loser runs again. In overload they commit 23 to 60 in 10 s, where one order gives 177.
Slow functions that give no age use just under half of the keys' time. Nobody starves, and the overload ends. Both are a known issue, with tests that are expected to fail.
A fix would have a collection know what a reader holds elsewhere.

## The other lines and loops

These were read, and nothing was changed.

| Where | Why nobody starves, and why it ends |
| --- | --- |
| The Java client's `Window` | The newest call goes first, but one start in eight goes to the oldest. A call that has used three quarters of its time is shed |
| `FairScheduler`, `FairInput` | The tenant that has had the least time goes next, and idle time earns nothing |
| `FairSemaphore`, `StoreReads` | Tenants take turns. Work starts whenever the running weight is under the limit, so heavy work is never passed over |
| `Rounds`, and the watermarks in `Contacts` | First come, first served. Admission takes the oldest first whenever a round has room |
| `transact` after a loss, or after torn reads | It keeps its age, pauses for longer each time, and stops at its deadline or at a saturated key |
| A coordinator's questions | Each part has one open question, which is sent again after half a second or more, so they do not multiply |
| Renewals | Each has twice the window of the last |

The queues of the log, the network and the store were not read for this. The benchmark's own limit [starved its bookings](bug-benchmark-sheds-only-bookings.md).
