# Three open reads with a false age kept every other reader from a key (partly open)

**How it showed.** A tester kept three HTTP reads open that claimed to be older than any other, and never submitted. An honest `transact` on that key then committed nothing, and timed out. Nothing was lost.

**Cause.** Each new turn went ahead of the honest reader. The line moved and was short, so that reader was neither answered anyway nor refused.

**Fix.** No transaction's first read goes ahead of another's that has waited for 5 s. An age cannot be verified: the ledger gives a true old one to any name that was lost long ago.

**A failed attempt.** With 2 s, the retries of an honest burst could not pass its other readers, and some of the burst failed (`aBurstOfReadersThatHasBeenLetInAllGetsThrough`).

**Test.** `FalseAgeTest` failed before. In the tester's script the honest calls now commit.

**Cost.** None was seen for honest callers. Beside such a caller they still wait about 5 s each. If that matters, revoke its token.

## Two ways round that fix

A second tester got round the fix in two ways: the false names read another key first, or the honest function does. A turn has one age for all its keys, which is fixed at its first read. And an honest part gives way to any older turn.
We had guessed that a mend must give turns and parts different orders, and so risk deadlock. It need not.

**[A fix](../experiments/contention/suspended-turns.patch), which was undone.** A turn only protects a write, so the leader judges what turns achieve, and not what age they claim (`UnusedTurns`). When turns that ended with no part have had a key for a second,
and no reader's write was staged meanwhile, the key suspends its turns for 10 s. A name that has brought no part to that collection then reads at once, and keeps nobody waiting.
One that loses gets a real turn for its retry. Further unused turns prolong the suspension. It needs no wall clock, and changes nothing that is stored or sent.

**Tests.** `UnusedTurnsTest` puts six kinds of liar beside five kinds of honest caller, a slow function among blind writers, and an overload. Of the first two's 36 cases, 32 failed before.
The expected failure in `FalseAgeTest` is now a plain test. Over HTTP on `landfall dev`, with both ways round at once, none of five honest calls committed in 10 s. Now all do, in 0.1 to 0.2 s.

**Cost.** Honest callers cause a suspension too, if they all give up or pause for a second. For the next 10 s a contended call on that key runs its function once more, and its excess is refused at the retry.
In simulated time an overloaded key that could serve 22 a second still committed 21 to 23 beside each liar. A collection keeps up to 16 suspended keys in memory.

**What failed.**

- Keeping the count only while the key was in use. A liar that released each turn left gaps in which the count was forgotten, and slow calls took up to 6 s.
- Slow functions suspend their key as well. More of them were then let in, and one of 3 s ran until its deadline in `LastingOverloadTest`. Neither counting only turns that had held the key,
  nor letting a late part clear the count, helped. [Having a slow reader wait for a late one](slow-function-starves.md#a-slow-reader-waits-for-a-late-one) did.

## Still open

A tester of that fix found that it starved honest callers. A function that reads two keys, one of them hot, and then gives up never got its verdict: it ran 200 times, and timed out.
Its check goes under another name, so its turns counted as unused, and it never counted as a retry. That takes only plain use, so it is worse than the liar. `FalseAgeTest` has its expected failure again.

The patch has a second gap. A liar that first submits a losing attempt under each name is taken for a retry. `UnusedTurnsTest.knownIssueALiarWhoseNames…` shows that, and is expected to fail.
A leader cannot tell those turns from the second runs of slow functions, which also run out. Suspending them too [starved slow functions](../hot-key-attempts.md#a-liar-that-submits-losing-attempts).
