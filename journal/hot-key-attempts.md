# Attempts at the hot keys that still collapse or starve

Six [known issues](../docs/known-issues.md#bugs-under-contention-or-overload) were tried again, after [turns could be suspended](bugs/false-age-starves-readers.md#two-ways-round-that-fix). None was mended then. That suspension has since been undone, so these numbers and this patch need its patch first.
Each has a deterministic test that is expected to fail. Their numbers are from `Leaders`, the real collections and coordinator in simulated time, where a key serves about 22 transactions a second.
Later attempts name their own tests and patches. The rest were not run on real nodes, and [one patch](experiments/contention/hot-key-attempts.patch) has them all, behind the system properties that are named below.

## Keys read in opposite orders, and bookings on several popular keys

`PopularKeysTest` now shows the second of these. A booking uses one of ten keys in each of three collections. If it reads them in any order, 20 bookings a second all commit, and of 40 only 15 do.
No key is then asked for more than a fifth of what it serves. Blind puts do far better: 53 of 60, and 43 of 120. So this collapse is one of readers, who hold one collection's key while they wait for another's.

The guess was that a loser's retry does the damage: it comes back as the oldest, and takes each key from a newcomer, who then loses too.
So `x.keep` gives a loser a place in all its keys' lines as soon as its part is refused or cancelled, before it has read again.

| Change | Crossing, with ages | One side has none | Neither has | Popular keys in one order, of 40 and 60 a second | In any order |
| --- | --- | --- | --- | --- | --- |
| None | 52, 56 | 51, 34 | 23, 39 | 38, 26 | 15, 14 |
| Losers keep their places (`x.keep=true`) | 57, 57 | 45, 42 | 47, 45 | **20, 11** | 14, 14 |
| And an older reader takes a key at once (`x.older=0`) | 84, 76 | 49, 50 | 46, 44 | **16, 13** | 13, 11 |
| `x.older=0` alone | | | | -, 25 | -, 18 |
| Turns of 1 s (`x.turn=1000`) | | | | -, 22 | -, 16 |
| No reader is shown a staged write (`x.committed=true`) | | | | -, 31 | -, 18 |

The crossing columns are commits in the worst 10 s of `LastingOverloadTest`'s surge, for seeds 1 and 2. The aim is 110, and the limit for other mixes is 40.
The test runs seed 1, so the mixes in which one side gives no age meet 40 there, but not on every seed.

Keeping places lifts every crossing mix over 40. It was not kept, because it halves what popular keys commit when callers do read in one order, as the manual asks.
Probably a place on the third key idles that key while its owner still waits for the first.

**Left to try.** A collection cannot tell a reader that holds a key elsewhere from one that holds nothing. If reads said so, it could serve one direction at a time. That changes the API and three clients.

## A burst of readers waits over 2 s

A hundred readers whose turns take 57 ms cannot all be served in 2 s, so the only other answer is to refuse some. `x.burst=true` refuses a waiting reader as soon as the pace shows that it will be late,
and counts readers of one age as ahead of each other. Both expected failures in `HotKeyOverloadTest` then meet their 2.5 s.
But `aBurstOfReadersThatHasBeenLetInAllGetsThrough` fails: calls that would have committed well within their deadline get an error that no client retries. The wait is the lesser harm, and the burst drains by itself.

## Slow functions starve

| Change | Result |
| --- | --- |
| A long turn from the second run on (`x.runs=1`) | Readers of two keys beside plain adds fall to 32 commits in their worst 10 s, under the limit of 40 |
| The same, only after a first run of over 400 ms (`x.slowFirst=true`) | Such readers with no age fall to 21 |
| A longest turn of 15 s (`x.longest=15`) | A function of 12 s gets through. That only moves the limit, and a caller that dies would keep its keys for longer than a stuck part does |

The likely cause of the first two is that a first run which stood in another line looks slow. Its retry then counts as late, and wounds the writers ahead of it.
Giving such a retry the long turn but not the right to wound [doubled the refusals of fast callers](bugs/slow-function-needs-three-runs.md).

## A true "sold out" stays `BUSY`

`x.sure=true` lets no revoked writer cast doubt on a failed add. The expected failure in `SoldOutTest` then gets its final answer. But three cases that guard against [a false one](bugs/false-sold-out.md) fail.
The revoked restocking can still land, and may have landed elsewhere already, so nobody knows yet that "sold out" is true.

The collection could make it true by dropping that part, which was not run. But that could turn a restocking into a partial although no rival took its keys, and the promises forbid it.
So this wait is one that safety needs. It ends when the writer's shard answers. The form with many deletions [was mended](bugs/sold-out-beside-deletions.md).

For a fixed `expect(key, 0)`, [a patch](experiments/contention/fixed-check-of-absence.patch) takes a second miss for hopeless, whatever the key's revision. The expected failure in `ChecksByHandTest` then ends early.
But two honest functions there no longer commit: they read a key that comes and goes, and find it absent each time. The client gets the same answers for both kinds, for any number of runs, so no count of misses can tell them apart.
A node could, by saying since when a key has existed. Rows do not hold that.

## A liar that submits losing attempts

`x.all=true` suspends the turns of retries too. Every honest call beside that liar then commits. But a function of 500 ms among blind writers times out beside each of the six liars that only read, where it now commits within 5 s.

## An overload of one cell

The Java client counts a cluster as swamped only if most nodes say so. In `WindowTest`'s model, one cell of two serves 200 calls a second and is offered 2,000. These are the calls served in the 36th second, with [this patch](experiments/contention/one-swamped-cell.patch).

| Change | Swamped cell, if the other is idle | If the other is offered 2,000 | That other cell |
| --- | --- | --- | --- |
| None | 0 | 0 | 2,000 |
| Three swamped nodes are enough (`x.cell=true`) | 200 | 0 | 2,000 |
| And prompt answers do not outweigh them (`x.cut=true`) | 200 | 173 | **4** |

Neither was kept. The first helps only a client that uses no other cell, and by reading it lets any three swamped nodes of hundreds take the allowance of every client, whichever cells it uses.
One window cannot hold back one cell's calls alone. A fix needs a window for each cell, but a `transact` is admitted before it is known which collections it will use.

## A thousand Python tasks on one key

These are from five real nodes at `9be8cd00`, which shared three cores with [the load](experiments/contention/python_hot_key.py). Its tasks retry each refusal at once. Runs of 10 s alternated, with [this patch](experiments/contention/python-hot-key.patch). Sixteen tasks commit about 340 a second.

| Change | Commits a second | Refusals a second |
| --- | --- | --- |
| None | 12, 18 | 1,604, 1,887 |
| A refusal is raised after a random pause of up to 2 s (`X_PAUSE=2`) | 146, 119 | 650, 660 |
| At most 64 calls run (`X_WINDOW=64`) | 273, 285 | 0, 0 |

Neither was kept, since a saturated key must refuse at once and affect no other key. The pause breaks the first half, and the window the second. A task that is refused at once and calls again at once never rests, so such tasks fill any interpreter.
A refusal could be made cheaper, which was not tried: it takes as many calls as a commit, as `test_hot_key.py` shows.
