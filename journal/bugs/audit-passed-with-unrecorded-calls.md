# `audit` exited with 0 though calls had gone unrecorded

**Found by** a tester, whose flood of admin calls kept a drop out of the trail.

**How it showed.** The command printed how many calls a node had failed to record, and exited with 0. A timer that saves the trail would have noticed nothing.

**Cause.** That was on purpose. The count has no times, and a line that a crash cut short long ago was not to fail every later audit.

**Fix.** An audit that cannot tell whether it is whole exits with 1.

**Cost.** Every audit of admin calls now fails until the count is 0 again. That takes a restart of the node, or for a torn line, its ageing out or its deletion by hand. To fail only the audits of that time, the node would have to report when it lost calls, which was not built.

**Left.** Calls that a flood or a failing disk lost are counted only in memory, so an audit after a restart does not learn of them.

**Test.** `RetiredAuditTest.callsThatAnyNodeFailedToRecordFailAnAuditOfAnyTime`.
