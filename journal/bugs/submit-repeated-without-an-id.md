# The manual's advice could apply a `submit` twice

**How it showed.** A tester read that after exit code 5 one should "run the same command again". A `submit` with no ID makes a new one on each run, so both runs could commit.

**The cause.** The advice was written for commands that have an ID.

**The fix.** The manual and the help say "with the same ID". A pending `submit` that made its own ID ends by naming the `--id` with which to repeat it.
An ID cannot be derived from the content, since two equal `add`s may well be meant as two.

**Test.** `PendingSubmitTest`, which fails without the fix.

**Cost.** None.
