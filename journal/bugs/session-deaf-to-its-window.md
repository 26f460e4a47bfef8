# Well-behaved sessions deadlocked with the node

**How it showed.** Thirty sessions of one token, with HTTP/2's standard window, each queued a megabyte of reads at a node with 256 MiB. Nearly all then heard nothing for a minute or more, although each call's deadline was 15 s.

**The cause.** A session pauses while its answers are unsent. With no room for more unread input, the node stopped reading the socket until the session had caught up. That needed a WINDOW_UPDATE, which was in that socket.

**The fix.** `UnreadInput` looks for room again four times a second, and reads on when there is some. If for 2 s there is none, the socket's output is empty, and the client has taken no message, only a read could help.
The session is then ended with `UNAVAILABLE` and words, and its connection is closed. The node cannot answer those calls: it has no room to read up to the update, and has not seen their tags.

With only that, 13 of the 30 were still ended at once: the unread input had used the share from which a session's next message is charged. That message may now use the reserve.
A session that does run out while calls are open says `UNAVAILABLE`. It said `RESOURCE_EXHAUSTED`, which means that nothing was done.
Its connection is closed too. Before that was added, up to six of the 30 got their status within a second and kept an idle connection, which a client that ignores trailers takes for silence.

**The tests.** `ServerSessionTest.aSessionWhoseWindowUpdateCannotBeReadIsEndedInWordsAndNotLeftSilent`, and the four after it.

**The cost.** Such a client must connect again and resend. One tenant's half-received messages can take half of the free budget, where they took a third.

**A second reading.** The thirty sessions were run again, and the longest silence was 13 s. By reading, a session that is paused always waits for its reader or its turn, so none is left silent.
