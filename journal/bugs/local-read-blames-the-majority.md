# A local read at a node without a copy blamed the majority

A tester that recorded clients' requests found it. On a healthy cluster of six, `changes?local=true` at the node that was no member waited out its deadline, and then said that no majority had answered, and to send it again.

Every request that timed out got those words, though a local one needs no majority. Now a local scan or list of changes says that the node may hold no copy, and to ask a member or leave out `local`.

It still waits, and is still `UNAVAILABLE`. A copy may be starting or on its way, and the node's catalog may lag, so a final refusal at once could be wrong.
The test is `OwnCopyTest`.
