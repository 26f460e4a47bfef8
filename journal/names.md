# What became of a name

An outside review asked about `order-7` after its second attempt had committed. It was told "lost, retry as `order-7~2`". That had
happened by itself in 1 of 200 concurrent payments. Every promise was kept, because every promise was about an ID, and so was every check.
Applications think in names. The same review found that `giveUp` left no trace, and that a reused name looked like a fresh commit.

## Where the fate goes

| Option | Verdict |
| --- | --- |
| A lookup of a bare name answers with the attempt that landed | No. The name is also the first attempt's ID, which would then have two outcomes |
| A second call, for names | No. Every program that uses the first call would go on being misled |
| **Every answer about an ID carries its name's fate, and `retryable` follows the fate** | Chosen. An old program that reads only `retryable` stops retrying |

So `retryable` and the message are advice, and no longer part of the outcome that never changes. The session's `other_attempt` had
said some of this, but only in sessions, and the clients had hidden the gap from us by using it.

The submit that commits has no fate. It is answered before the ledger has it, and it is the hot path. [A repair](bugs/repaired-partial-shown-open.md) waits, and has one.

## Listing the attempts

Attempts may be numbered by hand, up to 999,999,999, so they cannot be probed in order. A scan of the rows would need a save and a trip to
another thread for each lookup. So the first attempt's row keeps the last 16 later losses in brief, about 12 bytes each. A retry that
loses now writes two rows instead of one. Losses after the name has landed are not listed, because that row may hold a partial of a megabyte,
and anyone could have it rewritten at will.

## Declining

A decline could have been a loss of the next attempt, with a reason that clients treat as final. Then a racing attempt with a higher number would
still land: `BUG_DECLINE_LOSES_ONE_ID` in the model. So it is a mark on the name, and every ID without an outcome reads as lost from it. Nothing
is written for those. Submits, resolves and orphans needed no new case, since each already starts by asking for the ID's outcome.

A decline that meets an open attempt must wait, since a predecessor may have answered "committed" (`BUG_DECLINE_BESIDE_OPEN_ONE`). Answering
"try again" would let a rival's retries starve it, so it waits in the coordinator and is decided together with that attempt's loss.
The ledger's model grew from 571,189 states to 1,202,791, and catches 10 of 10 planted mistakes. Its larger bounds were not run again.

`transact` also reported a blind insert of an existing key as final, though the ledger called it retryable. That is a decline now too.
Giving up takes one round instead of two. A repair is never declined, because its partial would stay open for ever.

**A wrong guess:** that declining needed no more permission than resolving. The test that tries every route with a token for other collections
failed: resolving a known ID changes nothing, but declining ends someone else's name. A limited token's decline now looks the name up first.
The reason for a decline may quote data, and has no parts to say whose, so the client sends the collections that the function touched.

A fingerprint is often the request's own text. A lookup that carries one is refused if it differs, so any reader could have tried amounts until one
fitted. Only a token that could have submitted the name may send one.

## Replays

| Option | Verdict |
| --- | --- |
| The client infers it from a 409 or a later attempt | No. A second delivery with the same content gets a plain "committed" |
| The ledger says "this was known already" | No. That is also true of a call's own resend, so every lost reply would become a false replay |
| **Each call draws a 32-bit number, which is kept with the outcome** | Chosen. Two deliveries are taken for one once in 4 billion |

## The time

A commit is answered before the ledger records it. If the leader then dies, its successor records it, seconds later and by another clock. Only
what BEGIN holds is the same for both, so an outcome's time is when it began. An end time would cost the third round that the design avoids.

The row of a commit with one part went from 16 bytes to 26: 6 for the time and 4 for the call. A fingerprint adds 8, only where one is given.
None of them goes to the collections.

## Whose clock expires a name

The horizon started from the clock of the node that took the operator's call, and was capped by the clock of the shard's leader. When both were
one node, a year ahead, that shard refused every new UUIDv7 for a year.

| Option | Verdict |
| --- | --- |
| The command sends its own time, and the node refuses if they differ | No. The command often runs on that node, and it does nothing about a leader whose clock leaps later |
| The directory gathers clocks from its reports | It works, but lags by two periods, and passes through one node |
| **Each node asks the members of one of its groups, and takes the time that a majority has reached** | Chosen. A reading is a lower bound, so no delay or monotonic clock enters into it |

It costs a node five messages and their answers a second, and only under a retention. The age of changes is capped by the same time, so a monotonic
clock that races cannot prune them either. The limit of twice real time stays, for clocks that all leap together.

## What was dropped silently

`tx.add(c, k, -2n, 0n)` spread a bigint into an object, which adds nothing. Looking for more of the kind found that the JavaScript client also dropped a
misspelt bound, an undefined bound, a misspelt `checks` in `submit`, a prefix given to `scan` as in Java, and unknown options. It dropped the check of a read
that was not awaited. `giveUp()` without a reason committed. Each request is now checked against its schema before it is sent.

Half a surrogate pair was already refused in a JSON body. It was not in a URL: `%ED%A0%80` and `%FF` both became U+FFFD, and one resolved the other's ID.
The commands did the same to `é` and `ü` in the C locale. They now refuse an argument with U+FFFD in it.

## How it was checked

| Check | Result |
| --- | --- |
| The simulator, with declines, second deliveries and other fingerprints | 12,000 new seeds, from 71,000,000 and 72,000,000. The first 6,000 had 41,154 declines, and 10,185 times a decline met an open attempt. One seed failed, through [a wrong guess of the checker](test-changes.md#names-and-their-fates) |
| `testing/audit/run --short`, plain, `--secure` and `--retention 5` | All passed. The secure run judged 69,483 cases of `name-fate`, 6,566 of `declined-for-good` and 41,530 of `replays-marked`, and each rejected its doctored record |
| Six planted mistakes, `names-*` in [`testing/planted-bugs/`](../testing/planted-bugs) | All caught, five of them by 14 to 294 of 300 seeds. No seed caught a fingerprint that is not compared with an open attempt's; only `NameFateTest` did |
| The tests for clocks, unknown fields, surrogates, bounds and the guide's worker | Each failed with its fix taken out |
| The nodes' CPU for 90,000 bookings at 2,000 a second, in turns | 370 and 297 s before, and 325 and 263 s after. Other work kept the machine at a load of 60 to 135, so this shows only that nothing got much slower. The headline was not run |
