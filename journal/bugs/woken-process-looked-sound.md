# A process that woke called itself sound

- **Found by:** reading.
- **Symptom:** a paused process is superseded, and wakes. Its own status says `SERVING` until a peer refuses it.
- **Cause:** its members count silence in ticks, and it had slept through those.
- **Fix:** after a sleep of 3 s it is `WAITING`, until a peer answers a probe that it has sent since. Peers that hear from a successor answer none.
- **Not chosen:** doing that after any pause. No successor starts and is confirmed so soon, and a busy machine would make the state flicker.
- **Cost:** a sound node is `WAITING` for up to a second after such a sleep.
- **Test:** `OwnStatusTest.aProcessThatHasSleptWaitsUntilAPeerAnswersIt`.
