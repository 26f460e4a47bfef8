# A restored node outgrew the mark that would have stopped it

**Found by** a tester, who tried to break [the peers' reminders](memory-snapshot.md#what-peers-can-tell).

**How it showed.** Node 2 was restored with its note, in an idle cluster. Nodes 3 and 4 had heard from it since the snapshot, but were paused while it started. Its start logged 106 to 141 bytes, and their mark was 105 bytes ahead. It then served an old value, and a committed name became lost, in both of two runs.

**Cause.** The node compared a reminder with the present end of its log. What a new process logs is no substitute for what the old one had.

**Fix.** A process tells a peer no mark until that peer's first hello. The mark in that hello is therefore an earlier process's, and is compared with the end that the replay found. Later hellos may repeat what this process has said, and are compared with the present end as before.
A sound node is not stopped, since its replay finds all that an earlier process of the run had made durable. A hello that arrived during the replay was always judged so.

| Option | Why not |
| --- | --- |
| Judge every mark by the replay's end | A peer that reconnects repeats this process's own mark, and would stop a sound node |
| Name the process in each mark | It changes the wire. The new process's ping could also replace the old mark before the peer had sent its hello, so peers would have to keep two |

**Cost.** A peer that has never called this process hears no mark from it. No format changes, and nothing is on a booking's path.

**What is left.** A process that runs on from the snapshot has had its first hellos, and no replay, so it can still outgrow a mark. So can a node that is restored, logs enough, and is restarted again before a peer reaches it. Both need a mark that names the log's history and not only its length, and a node that can look up an old history. That was not tried.

**Tests.** `LogRemindersTest`, in which the first of those cases is an expected failure.
