# `changes --all` stopped early after the clocks were set back

**How it showed.** A tester of cuts set five clocks back by two minutes. The command then left out about 3,500 of 8,200 confirmed transactions, and exited with 0.

**Cause.** It took a cut, and read until a mark's time was not before that cut's.

**Fix.** It compares the cuts' numbers, so `CutResponse` has one. It costs nothing.

**Test.** `AllChangesTest`.
