# A restore copied the settings field by field

**How it showed.** A reviewer of the fixes saw that the cause of [one dropped setting](restore-drops-feed-retention.md) and [another](restore-drops-preferred-zones.md) was still there.

**Cause.** A backup named each setting when it read them, and a restore named each again. A new one would have been left out in silence.

**Fix.** The catalog keeps the latest event of each kind of `Catalog.Setting`. A backup stores them as one record, and a restore logs them in one step. Only preferred zones are looked into, since the new cluster may lack one.

**Cost.** A field of the manifest's catalog, which earlier builds ignore, and one kind of message. Older backups are read from their fields.

**Tests.** `RestoreTest.everySettingComesBack` and `soDoThoseOfAnOlderBackupAndALateCopyOfThemIsRefused`.
