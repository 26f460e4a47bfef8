# The metric and `/healthz` said that two nodes could fail while two lagged

- **Found by** a tester. Two followers returned after 400 MB of writes. All five nodes said 2 and were ready, two others were stopped, and nothing committed for 15 s. `landfall status` had been right.
- **Cause.** A node's own count knew of silent voters and of members that copy state, but not of members that lag behind the log. Nor did its readiness. Two lagging nodes that each count only themselves would not add up either.
- **Fix.** A leader subtracts every voter that does not keep up, by the rule that convoys use. `Readiness` is the one rule for `/healthz` and gRPC's health, and fails while a voter on that node lags.
- **Cost.** A load balancer takes a follower out while it lags, also in an overload.
- **Left.** The command and the console still add up the nodes' answers themselves, since they also count broken links between followers.
- **Test:** `FailuresToleratedTest.theMetricAndReadinessCountBothOfTwoNodesThatLag`.
