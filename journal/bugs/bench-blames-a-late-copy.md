# In an overload, `bench` judged a resent booking by what the wrong copy had read

**How it showed.** With no fault, an overloaded run of a trace that repeats IDs reported "a read or check saw something else than the key held",
or "was refused, but not for any of its operations". The cluster and the client had answered rightly.

**The cause.** A copy that is still pending after 10 s is resolved by its ID after the run. That lookup belongs to no call, so its outcome is never marked as a replay,
and the copy passed for the one that had decided the name.

- A copy sent after the booking had landed reads its checks anew. Those readings were claimed for the revision at which the first copy landed, which is wrong if the key has been written since.
- Of two pending copies, the first to be resolved had to explain a decline, even if it had read nothing and the other had given up.
- Only the first copy was listed as under way. Once that was shed, a third did not know of the second.

**The fix.** A pending copy claims no checks for a landing that has been reported already. Any of the overlapping copies may explain a decline, unless the decliner is known; one must have given up, and its reason must have been true.
All open copies are listed. Twins date their refusal from the first of them, and no longer from the start of the run, which is stricter.

**Test.** In `AuditTest`, `whatALateCopyReadIsNotHeldAgainstTheCopyThatLanded`, `aCopyThatWasPendingNeedNotKnowWhyItsTwinDeclined` and their neighbours.

**Cost.** A list for each open booking of a workload that may repeat IDs.
