# A start during read errors took its identity for damaged

- **Found by:** a tester of the [fix for tables](read-errors-ended-the-cluster.md).
- **Symptom:** every read failed for 20 s under three nodes. They restarted themselves, started empty, and set their logs and states aside. Every group refused work for good, with no byte damaged.
- **Cause:** `FileTree.Local.read` gave a file that it could not read as empty, and that came before the wait for the disk.
- **Fix:** it throws. A start waits and tries again, and says what to do. A running node still writes an unreadable identity again from its memory.
- **Cost:** a lasting bad sector in a stopped node's `identity` heals only [once all its groups serve without it](read-errors-cost-the-log.md).
- **Not covered:** by reading, an error when the node asks whether the file exists still counts as a missing file.
- **Test:** `IdentityTest.anIdentityThatCannotBeReadIsNotTakenForDamaged`. Only the tester's script, on real processes, has covered the wait.
