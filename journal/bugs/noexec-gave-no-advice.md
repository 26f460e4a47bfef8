# A `noexec` temporary folder stopped a node with no advice

- **Found by:** a tester of deployments.
- **Symptom:** every node stopped at `init`, with a stack trace of the linker.
- **Cause:** RocksDB is unpacked there, by a static initializer that caught only I/O errors.
- **Fix:** `RocksLibrary` loads it when a store is opened. If that fails, the message names the folder and the setting for another.
- **Cost:** none.
- **Test:** `DevTest.aTemporaryFolderThatCannotHoldRocksDbIsNamed`, with a folder that is absent, since a mount needs privileges.
