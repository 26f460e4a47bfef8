# An argument that started with `-h` made a command do nothing, and exit with 0

**How it showed.** A tester ran `outcome -hQ3kT9z` for a lost name, and got exit code 0, "committed". So did `submit … -hold 5s`, which submitted nothing, and `decline`, whose name then committed.

**Cause.** The parser read the argument as `-h` followed by more short options, and ignores all mistakes once help is asked for.

**Fix.** Short options are no longer joined, so such an argument is a mistake, with exit code 2. The manual says to put `--` before a name that may start with a dash.

**Test.** `HelpOptionTest.anArgumentThatOnlyStartsLikeItIsAMistake` failed before. The tester's script now passes. The fix costs nothing.
