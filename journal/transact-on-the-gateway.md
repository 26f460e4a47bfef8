# `transact` on the gateway

## The problem, and how we knew

Each client decided by itself which attempt came next, when to confirm a function's reads, and how old a call was. The three
were translations of each other, about 900, 500 and 590 lines in Java, Python and Node.js. A review of the design sorted the recorded bugs by title, and
put 29 of the clients' 67 down to logic that each client repeats. Plain HTTP had no safe `transact`, and the simulator could run none of the three.

The next change to hot keys, a waiting room, needs something that sees all of a booking's keys at once. In the clients that would have been a fourth thing written three times.

## What was built

A client runs the function and sends a `Finish`: what the run read and wrote, how it ended, and an opaque state. It is told the name's
outcome, or `Again` with a new state, or that its own error stands. `server/transact` decides which. [The manual](../docs/transact.md) has the protocol, and the package's
`package-info.java` its four invariants.

## The options

### Where the walk runs

| Option | Verdict |
| --- | --- |
| Inside the gateway, on the protocol's own messages | Every rule about tokens would be needed again: who may resolve, whose fate is hidden, which IDs a token may use. Not built |
| In the coordinator, which has the name's fate at hand | It would save a hop after a loss. But it needs new messages between nodes, so a cluster version, and it cannot read keys. Not built |
| **Above the permissions, as a client of its own node** | Each step is an ordinary call, so it is allowed, admitted and cut down as before. Nothing new passes between nodes, and one upgraded node can serve it in a mixed cluster |

The third also let the package depend on the API alone. So the clients' scripted nodes run the real walk, and all 81 retry cases still run in every client.
One lost a lookup: the node never learns what a function threw, so it no longer asks twice when that error was `OUT_OF_RANGE`.

### The headline's path

Parsing a finish into protobuf objects would have undone the gain of leaving submits encoded. So the usual finish keeps its transaction as bytes, the node appends the
five fields of its header, and the submits of one message go on together. A commit's encoded answer goes back untouched. Only a loss builds objects.

A booking makes the same crossings as before: its reads, and one finish in place of one submit. [`FinishCost`](experiments/transact/FinishCost.java) times what a node does to take in three reads and a commit of three parts,
alternately as plain calls and as a run. In six warm rounds on a crowded machine that took 1.4 to 2.1 µs of the thread's CPU, against 2.5 to 3.2. So it costs about 1 µs of a booking's 300 or so.
**The whole cluster has not been timed against the release,** at the headline's rate or on hot keys.

### A call's age

| Option | Verdict |
| --- | --- |
| Each client keeps the cluster's clock, as before | One age for every read and submit. It takes a ping before the first call, and 50 to 70 lines in each client |
| The client echoes the newest time that an answer carried | An idle client claims to be old, so it needs the time since then, and then a bound on drift. That is the same clock again |
| **The client says how long ago the call began** | The node subtracts that from its own agreed time, and the first `Again` fixes the result in the state |

The price is that a first run's reads and its submit are dated separately, and differ by their delays on the way. Two rivals that began within that of each other can
be ranked differently in two collections. That can cost one of them a turn, and never a right answer: parts are ranked by their one submit. [On hot keys](#what-a-tester-tried) it costs under 2% more attempts.

### Silence

The clients used to retry each step by themselves. A node that did that would keep a call which another node might serve, so it tries nothing twice,
and the client sends the whole finish again. That broke one thing. A resend carries the time that was left when it was first sent, so the node cannot know when to
stop confirming reads and settle for a loss. It now answers a slow confirmation with `Again`, and the client notices that its time is out.

That alone would never finish on a cluster whose commits take longer than one try. So the ID of the check is a digest of the call and its reads, and not random: the next run joins the check
that is under way. This also left the package with no source of chance.

### Telling an insert from a read

A blind insert of a key that exists declines the name, while a key that was read as absent only makes the function run again. Both are a check of revision 0.
Listing the reads beside the parts would have sent each key twice. A flag on the check costs two bytes for each insert.

### Replay to a cut

The design proposed a streaming snapshot. A unary `CatchUp` was enough: the client scans and takes the cut as before, and the node turns the later changes into entries with the
`CutReplay` that it already had. It keeps nothing between pages, so a page that begins after the cut's `through` replays that short stretch again.

## What was not moved

- **Reservations.** `confirm` and `release` return the amount while the function runs, and must see the function's own `reserve`, so they cannot wait for the finish.
  Taking the amount from `Entry.expiry` in place of the text would keep as much code in each client, and would stop `release` from giving back a reservation that an import has loaded without its expiry.
  The nodes already refuse the writes that would lose an amount.
- **`landfall import` and `partials repair`.** Both are meant to differ. An import must not decline a batch whose key exists, since the operator may delete that key. A typed repair is submitted once.

## Sizes

| Lines of source, without generated code | Before | After | |
| --- | --- | --- | --- |
| Python | 4,250 | 3,873 | 9% fewer |
| Node.js | 3,444 | 2,976 | 14% fewer |
| Java | 7,266 | 6,508 | 10% fewer |
| `server/transact` | 0 | 1,521 | and about 400 in the node |

The target was a third off Node.js and Python, and this missed it by far. The walk and the clock were only a sixth of the one and an eighth of the other, and each still needs a loop of about 170 lines.
What is left is transport, discovery, checks of arguments, result types, and Python's guard against work that a function leaves behind.

## How it is checked

Two of every five simulated seeds run functions beside the other bookings, with second deliveries, repairs, and copies of a finish that arrive late. Each step is recorded as a call, so every
earlier promise judges it, and the promise `transact` judges what the caller was told. Three planted bugs break it, in 2 of 7, 3 of 7 and 6 of 12 seeds.

## Wrong guesses

- **The first simulated function gave up when its key was at 0.** Two of the three planted bugs went unnoticed, because such a key stayed at 0, so the reads always held and every delivery ended alike. Now half of the runs end otherwise, by chance.
- **A decline's collections were taken from all that the run had tried to read.** A function that caught a refused read of a misspelt collection could then not give up. The Node.js tests against a cluster found it.
- **Two adds to one key could simply be summed under the tighter bounds.** That lets `add(-5, min 0)` and then `add(8)` pass on an empty counter. The first add's bounds move by the second's delta instead.

## What a tester tried

**A ledger under faults.** Callers in Java, Python, Node.js and the manual's HTTP shared names and four accounts, with deadlines from 0.4 to 12 s. Their functions gave up, threw, merged adds and looked for torn sums.
Four runs made 22,038 calls: beside kills and pauses, with `--convoys` and a cut link too, beside the released Python client, and in a deep overload. No name landed twice, the balances matched the log of landed runs,
no call that was told a loss or its own error had landed, and no torn sum reached a caller. On full disks, replays, errors and give-ups were answered rightly, and a refused name landed later.

**A narrow token.** Every ending was sent under another tenant's names, outside `--ids` and with a read-only token, and so were guesses at hidden revisions, damaged and forged states, oversized finishes and cuts that do not exist.
Each got a clear error or a true answer. Another call's state for the same name is accepted, and the name still lands once. `CatchUp` refuses a cut beyond the collection only on the page that runs out of changes.

**A late give-up.** One copy of a `GAVE_UP` finish can be told `Again` while another goes on to decline. Sent by hand, such a copy declined a name after its call had been told `rethrow`, and after a retryable `TIMED_OUT`. After a commit it changed nothing.
The released clients could not do that: once they had sent a decline, the call ended in its answer or in `PENDING`. It did not occur by itself in those runs.

| Option | Verdict |
| --- | --- |
| Confirm every give-up by a transaction whose ID all copies share | It makes each sold-out on one key a write, and a pending check still splits the copies |
| Let the ledger refuse a decline once a later attempt exists | It needs a cluster version, and a throw writes no attempt |
| Answer `PENDING` in place of the error or the loss | It hides a true answer, and the caller's next step is the same |
| Say so in the manual | Chosen at first: nothing lands, and the decline rests on reads that held. But the caller's answer was still wrong, so [it was mended](#a-decline-stands-for-one-attempt) |

**Hot keys,** with both builds running at once on a crowded machine, three times. Neither starved a booking. On `one-key-rmw` both refused most callers as saturated.

| | Released | Now |
| --- | --- | --- |
| `crossing`, attempts for each booking | 2.38, 2.50, 2.37 | 2.41, 2.54, 2.41 |
| commits a second | 38, 56, 26 | 33, 53, 25 |
| commits of the slowest and the fastest client | 22-24, 33-35, 15-17 | 19-21, 31-32, 14-16 |
| `one-key-rmw`, attempts for each booking | 1.001, 1.000, 1.000 | 1.002, 1.002, 1.001 |
| commits a second | 140, 43, 22 | 129, 43, 24 |

The rates are mostly noise, though `crossing` was slower each time. Reading the code showed two small costs, neither of them timed. A first attempt's turn and part now differ in age, so `EarlierTurns` makes a note of nearly each, where it made none.
And a read's patience is half of the time left for runs, where it was half of the call's, so a call with a deadline under about 5 s is refused as saturated a little sooner.

**Mended.** The manual's program took full disks for silence, and said after its whole deadline that the outcome was unknown. And `status` said that no node answers when it had spent its 5 s on its own start. Given a fifth of the time to run, or less,
the released command did so three times of three. It now asks once more, and then never did, except once with a tenth at a higher load.

**Not tried:** repairs and tracing on real processes, a rolling upgrade under this load, backups beside it, and a node's memory under many large finishes.

## A decline stands for one attempt

A late submit is harmless because it names an attempt, which its call shuts out before it reports a loss. A decline named none. From cluster version 16 it does, and the ledger refuses it once that attempt or a later one is lost.
The objection above was that a throw writes no attempt. It now resolves one, but only if the call's state says that a run may have sent a decline as that attempt. So a plain throw still writes nothing.

The price is one more run for a call that gives up under a name which earlier calls have lost: its node cannot tell it from a late copy. Reading each loss's caller would save that run, except after a resolve, which records none. It would take a lookup for each loss, and was not built.

**Why the simulator had missed it.** It sent late copies of finishes, but a late copy reads late too, and revisions never come back. The copy must confirm its reads *early* and decline late. So a stray copy is now often sent first, and one of its steps is held up for up to 0.5 s.
The checker requires that no call which was told `rethrow` or a retryable loss has declined its name. The simulated callers also send `MISREAD`, `ABANDONED` and `FAILED`. `LateGiveUpTest` scripts the scene.
