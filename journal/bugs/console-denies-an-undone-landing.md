# The console said that nothing of an undone attempt had landed

**How it showed.** A tester of the tools opened an `UNDONE` attempt after a restore. Its page said "Nothing of this attempt landed" and "No cause is recorded".

**Cause.** The page had one sentence for every loss.

**Fix.** It says that the attempt had landed, that a restore undid it, and that its effects elsewhere may remain.

**Cost.** None.

**Test.** None: only the words changed.
