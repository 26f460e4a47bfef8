# A node that was told to stop closed its streams without a word

**How it showed.** On SIGTERM, followed streams over HTTP ended with no `failure` event, although the reference promises one.

**The cause.** A stream heard that its node refused calls only when it asked for its next page, and an idle one waits for seconds in between.

**The fix.** The node ends every followed stream with `UNAVAILABLE` as it begins to refuse calls.

**The test.** `StreamPumpTest`, and `RollingRestartTest.aStoppingNodeTellsItsStreamsWhyTheyEnd`, which sends the signal.

**The cost.** A node that is killed, or whose client is not reading, still cannot say so.

**A second reading.** The test with a real signal was added, and fails without the fix. By reading, the node gave the event only its last 200 ms to leave, which a busy machine can miss.
It now waits for that, within the 3 s that it waits for submits. So a follower that is not reading can make a stop take those 3 s. No test starves the node to show the race.
