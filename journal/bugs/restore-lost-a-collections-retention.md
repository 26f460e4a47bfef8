# A restore lost a collection's own retention

**Found by** a tester.

**How it showed.** A collection that kept its changes for ever was dropped, and the cluster was restored to before that. It came back under the cluster's retention, and its changes were pruned early.

**Cause.** A restore applies the settings of the backup's end, and a drop ends a collection's own retention.

**Fix.** The catalog remembers the last one, and describes a dropped collection with it. A restore sets it for each that comes back. It follows from the existing events, so no format changes.

**Test.** `BetweenBackupsTest.aCollectionThatIsBroughtBackHasItsOwnRetention`.
