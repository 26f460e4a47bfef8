# `import` exited with 0 on logs that it could not check

**Found by** a review of the known issues.

**How it showed.** All five folders were exported after a reboot, and three of them were old copies, or had lost the ends of their logs. `import` mentioned that it had no notes, loaded less than had been confirmed, and exited with 0.

**Cause.** We had [decided not to stop](export-of-a-short-log.md#without-a-note), because `--allow-missing` would have dropped the expiries of holds after every power cut. That tied two things together: asking the operator, and treating the copies as lagging.

**Fix.** `import` loads nothing until the operator vouches for the disks with `--without-notes`. The copies then count as complete, as they did. Unlike `--allow-missing`, which includes it, that option lets nothing else pass.
No file can show more, since such folders are those of a cluster that stopped a little earlier.

**Cost.** A script that imports after a reboot, or imports exports of format 4, needs the option.

**Test.** `ShortLogExportTest`, with three of five and with all five folders.
