# Uploads that waited in buffers were sent twice

**How we knew.** `SlowLinkTest.anUploadUsesUpNoDeadlineWhileItWaitsAtItsLink` failed once in CI, with its last upload pending. It looked like a busy machine. But on an idle one the node got 141 calls for 121.

**The cause.** The sockets' buffers held more uploads than cross in one try of 2 s. A node reports progress only for a message that takes 200 ms to arrive, so on a middling link nothing extended those tries. Each upload was sent again,
behind the others, and the answer to its first copy was dropped. With no answer counted, the deadlines of those behind it were no longer put off.

**The fix.** An upload's answer restarts the tries of the uploads that were sent after it on that link. One that is stuck in the node gains nothing from later ones, so it is still sent again.
The old test is unchanged, and takes 12 s where it took 22. `uploadsAreNotSentAgainWhileThoseAheadOfThemAreAnswered` fails without the fix.
