# A leap of all clocks expired fresh outcomes

**How it showed.** All five clocks leapt a year ahead for 4 s. Outcomes that were 6 s old expired under a retention of 300 s, and new names were refused.
It took a retention that had been lengthened, or a call that a node with a wrong clock had taken.

**The cause.** The guard limited how fast the *horizon* moves. A horizon that stood still saved up time. It could also always jump to the time of the
operator's call, which came from one clock.

**A first fix was too small.** Saving up no time while standing still left two cases. After a change from 1 day to 30, a leap moved the horizon on from where it
stood, up to 29 days early. And time in which the nodes had agreed on no clock still counted twice.

**The fix.** The guard now limits a *clock* that the shard logs, and the horizon stays a whole retention behind that. A gap counts once. The operator's call is
stamped with a time that most of the directory's members have reached. Changes were not affected, since their age is capped by a monotonic clock.

**Tests.** `OutcomeRetentionTest`: `aLeapTakesOnlyItsOwnLength…`, `aTimeWithoutAnAgreedClock…` and `aHorizonThatHasStoodStill…`.
`StaleRetentionTest.aLeapOfAllClocksPrunesNothingFresh…` runs whole nodes, and checks changes too.

**Cost.** A new decision in the ledger's log, at most once a step, and a second number in the horizon's row. Setting a time for outcomes takes a round trip more,
or half a second if a member of the directory is down, and is refused if most do not answer.

**A second reading.** An election can only set the shard's clock back, to where it was last logged, so it expires nothing sooner. `electionsDuringALeapExpireNothingSooner`
now checks that, and passed as the code was. By reading, a call through a node whose clock is behind starts that clock late, which only delays pruning.
