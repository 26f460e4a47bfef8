# Each start that had no room to copy its log left pieces of the copy behind

**How it showed.** A review found it by reading, and a test then showed it. A start that finds its log damaged, or without its beginning, first [copies segments](missing-log-files.md) to `*.damaged`.
On a nearly full disk it stopped, as it should. But each new start began another copy, so the pieces took whatever room an operator had made, unless that was enough for a whole copy at once. They also looked like a whole copy. Nothing was lost.

**The cause.** Each copy has a suffix of its own, and one that failed was never removed.

**The fix.** A copy that fails deletes its own files. The originals are untouched until a copy is whole.

**Test.** `FileSharedLogTest.aCopyThatFillsTheDiskLeavesNothingBehind`, which fails without the fix.

**Cost.** None. Such a start still needs room for the copy, and one that is killed in the middle still leaves its pieces.
