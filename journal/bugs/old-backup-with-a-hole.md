# An earlier release's backup with a hole verified, and restored without confirmed keys

**How it showed.** A tester of the tools ran the earlier release with a retention of changes and `backup --follow`. This build verified and restored that folder. Some transactions were `COMMITTED`, and their keys were absent.

**Cause.** That release could drop fresh changes. Verifying compared only the ends of pages, and not the revisions within them.

**Fix.** `verify` and `restore` refuse a cut that needs a missing revision, and name it. Earlier cuts still restore.
They also refuse a cut that lacks a transaction whose writes are in the copied keys, as that release's [lagging cuts](cuts-lag-after-a-restore.md) could.

**What cannot be told.** A cut that only lags is consistent, and what it lacks is listed as undone. A folder in which that release [spliced two histories](backup-splices-two-histories.md) has no gap. [A later check](early-backup-verifies.md) finds most of both.

**Cost.** Verifying reads the feeds once more. Nothing restores the cuts after a hole.

**Tests.** `SoundBackupTest.aHoleInTheCopiedChangesStopsOnlyTheCutsAfterIt` and `aCutThatLagsBehindTheCopiedKeysIsRefused`.
