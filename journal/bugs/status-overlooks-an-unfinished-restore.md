# `status` said "Serving" after an interrupted restore

**Found by** a tester of the operator's tools.

**How it showed.** Every read got 503, and `status` exited with 0 and did not mention the restore.

**Cause.** It looked only at the groups, and no node's status said that the cluster was shut.

**Fix.** A status has `being_restored`. If the newest catalog has it, `status` says so and exits with 1.

**Not chosen.** `/healthz` and the exit code of `resume` stay as they were. A restore must reach the nodes through a load balancer, and go on after `resume`.

**Cost.** A script that waits for `status` before it goes on with a restore must look at `being_restored` in `--json`.

**Test.** `SickNodeStatusTest.aClusterIsNotCalledServingWhileItsNewestCatalogHasAnUnfinishedRestore`.
