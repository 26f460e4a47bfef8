# Hot keys committed nothing under overload, and stayed slow after it

**How it showed.** Each booking put one hot key in each of two collections, which could serve about 22 a second. At 80 a second nothing committed.
Back at 14 a second, plain submits still took 5 s, and `transact` 30 s, for as long as anyone watched. There was no fault.

**The causes.** There were four.

1. A COMMIT may be sent only within 1 s of *asking* a part, and otherwise the parts are renewed. So once a line was a second long, every transaction held its keys for
   one more round, and the key served half as many. A load above half of the ceiling then never drained the line.
2. Parts go oldest first. Once the line was as long as the timeout, the key went each time to a transaction that was about to time out.
3. `transact` gave way after a short wait and came back, so many doomed attempts held keys for nothing.
4. A retry keeps its age, so the line in the clients' back-off grew as long as their deadline of 30 s.

**The fix,** for each in turn.

1. A staged part's answer says how long it waited before its hold began (`Stands.queuedMillis`), and the window counts from there. The part is protected exactly as before.
2. When a part is timing out in a line that moves, `PartLine` works out which of the others would be staged too late as well, and those are refused at once. Nobody else's wait is shortened.
3. A third or later attempt keeps its place while its line moves, and can be wounded like a plain submit. It never goes ahead of an older reader's turn.
4. The refusal of 2 is marked `saturated`. Both clients stop retrying on it once the call is older than their patience, with the error that a reader gets from a saturated key.

**The tests.** `HotKeyOverloadTest` runs the real collections and coordinator in simulated time. It failed with each of 1 to 3 taken out: 267, 12 and 193 commits in 20 s of overload,
where it asks for 380, 380 and 340. Three rows of `clients/retry-cases.json` hold both clients to 4.

**What it cost.**

- `Stands` has one more number, `PartOutcome` one more flag, and stored refusals one more reason.
- `transact` can now fail with a saturated key that it only writes, where it used to retry until its deadline. `withPatience` makes it go on.
- A late attempt holds its other keys while it waits. In `KeyWaits`, with an earlier form of 3, four drawn workloads were unchanged or slightly better.
  Seed 24 at 12,000 a second, which is overloaded, went from 16% of bookings over 100 ms to 24%.
- After a surge of four times the ceiling, plain submits are fast again within about 7 s. `transact` took 5 s on real nodes and 11 s in simulated time, at 60% of the ceiling.

**What failed.**

- Refusing a whole line once a part had spent *half* of its timeout in it. That ended the collapse of plain submits, but refused bursts that would have committed in time, and it hid cause 1.
- Having a retried writer take a reader's turn on the keys that it lost: the keys then served a third to a half as many.
- Letting late attempts wait without 4: the key served well, but waits stayed at 30 s.
- Starting the refusals only at the part that had reached its deadline. Under retries that is the youngest, so those ahead of it were never judged. On a starved machine nothing landed in the last 3 s of a surge.
- The first form of 3 let late attempts stay ahead of an older reader, and [that reader starved](reader-starves.md).
- Forgetting a key's pace whenever a part was staged without waiting. An old retry often arrives just as the key comes free, and the whole line then gave way, unmarked.
  The simulated leaders had too short a turn to show that. Real nodes did.

**A second reading of the clients' part.** By reading, both clients stop only on a loss of their own call, and only after a lookup has shown that nothing holds the name. The next call walks past that loss. Nothing was found.

**A second reading.** By reading, `queuedMillis` cannot shorten a hold. The coordinator adds it to the time at which it first sent the PEND, which is no later than the part began to wait. It is rounded down, and is 0 for
a repeated answer, a renewed part and an inherited one. Late attempts cannot deadlock: the oldest wounds the holders that keep it waiting, and a line that stands still for a second makes them give way.
