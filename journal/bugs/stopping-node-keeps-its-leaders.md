# A stopping node kept its leaderships

**Found by** `RollingRestartTest.aStoppingNodeHandsOver…`, once, with two clusters on four cores. The node led its six groups until 4 s after its SIGTERM, took a seventh meanwhile, and left a submit unanswered.

**Cause.** It tried to hand over once, waited three seconds for its submits, and only then tried again. The first try had moved nothing. We guess that no follower had answered in the last half second, so that none was fit.

**Fix.** While it waits for its submits, it tries every half second. That makes no stop longer.

**Test.** `HandoverForBalanceTest.aStoppingNodeHandsOverWhatItStillLeads…` fails without it. It has a leadership that came home, and no first try that failed.
