# `resume` said that a half-restored cluster served

**Who found it.** It was on the list of known issues, with no finder on record.

**How it showed.** During an unfinished restore it printed "The cluster serves" and exited with 0, while applications were refused.

**Cause.** It asked only whether every group serves.

**Fix.** It still ends a cold start, but then prints the status and exits with 1. **Test.** `UnfinishedRestoreExportTest`.
