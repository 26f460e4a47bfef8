# With the default settings, a dead collection stopped the others

- **Found by** a tester. All nodes were killed under load, and three then had a bad block in the rows of one collection. The other collections had five sound members each, and served nothing until the dead one was given up.
- **Cause.** They were in one convoy, whose end cannot be found without every group's answer.
- **Fix.** Convoys are now an option. [The decision](../two-rounds-by-default.md) has what else was tried, and the cost: a light load waits about four times as long.
- **Left.** With `--convoys` the stop remains. `ConvoyRecoveryTest.knownIssueACollectionWithAMajorityWaitsForOneWithout` shows it.
- **Test:** `IndependentGroupsTest`.
