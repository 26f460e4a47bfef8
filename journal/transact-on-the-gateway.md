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
be ranked differently in two collections. That can cost one of them a turn, and never a right answer: parts are ranked by their one submit. What it costs on hot keys has not been measured.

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
