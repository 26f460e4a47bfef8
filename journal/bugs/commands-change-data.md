# Commands dropped or changed data, and exited with 0

| How it showed | Cause | Fix |
| --- | --- | --- |
| `submit --file` dropped a second transaction, or the first of two `"checks"` | protobuf's lenient parser | the server's strict `Json` |
| `--delete a/k --put a/k=v` committed a deletion, and `repair --redo --put` replaced the `add` that it was to redo | a later action replaces an earlier one in a `Draft`, and options are taken kind by kind | two actions on a key are refused |
| `redo` replaced an earlier action on its key, in both clients | it skipped the check that `add` makes | it throws |
| Without a locale, `Zürich` was printed as `Z?rich` | the JVM's default encoding | both output streams are UTF-8 |
| `get c @@k` read `@k`, and `@k` became the content of a file `k` | picocli's argument files | they are switched off |

**Tests.** `RepairTest.theCommandLineDropsAndChangesNothing` and `theCommandLineClosesPartials`, `LandfallTest.redoDropsNoEarlierAction`, and its twin in `retry-cases.test.ts`.

**Cost.** Argument files, which no document mentioned, no longer work.

**A second reading.** By reading: two actions on a key in every pair of options, a field under both of its names, two checks that disagree, and output that cannot be written. Each is an error. Nothing was found.
