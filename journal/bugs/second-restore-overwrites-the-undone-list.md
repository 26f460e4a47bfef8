# A second restore overwrote the first's undone list

A tester ran two restores from one folder, and the second truncated `undone.jsonl`. A restore that undid nothing left the old list, to pass for its own.

| Option | Verdict |
| --- | --- |
| Name the file after the cluster and the cut | It breaks scripts that read `undone.jsonl`, and does nothing for a repeated `--undone` |
| Refuse a file that exists | It stops a restore in a disaster, and an interrupted restore would meet its own file |
| **Keep the old list as `undone.jsonl.N`** | Built. It is copied and synced before the file is emptied. A move would be wrong for `/dev/stdout` and other links |

If the old list turns out to be the start of the new one, as after an interrupted run, the copy is deleted.

**Lapses.** In one restore, all 97 listed transactions were the cluster's own. Nothing outside Landfall follows from those, and their keys are back with their timers. They are now only counted in the command's output. They are told by their whole form, so a user's `expiry-of-a-card` is listed.
Drops and an erasure's deletes stay listed, since somebody asked for them and must ask again. The counts of commits whose names had expired may still include lapses.
