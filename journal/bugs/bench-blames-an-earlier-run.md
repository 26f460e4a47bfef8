# `bench` called right refusals wrong

**How it showed.** In a tester's trace every booking took a lane's last pallet and paid from an empty account. All 400 were rightly refused, and `bench` called 300 of them wrong.

**Cause.** A run gave up on a staged value that never committed, and the next run was refused for another key. `bench` still judged the first run's claim. That could also have explained away a refusal that had no true reason.

**Fix.** Each run starts with no such claim.

**Test.** `BenchTest.aRefusalIsJudgedByTheLastRunOfItsFunction` failed before. The tester's trace now passes. The fix costs nothing.
