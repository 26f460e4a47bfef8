# A distant new member never got its vote

**How it showed.** `replace` never ended while groups were busy, if the new node was 220 ms or more away.

**The cause.** A learner had to hold, twice in a row, what was committed one heartbeat earlier. A far one never does.

**The fix.** It is also promoted once it has stayed within four heartbeats, which is a second, for three seconds.

**Test.** `FarMemberTest`.

**Cost.** A new voter may be a second behind, so a group that needs it at once waits that long. A learner that is always more than a second behind still gets no vote.

**A second reading.** In the simulator a member gets its vote at round trips of up to 450 ms, and never from 500 ms on, which is two heartbeats.
A wider allowance would only move that limit, and give votes to members that lag by seconds. So it is among the README's known issues, and `FarMemberTest` shows it and that a longer heartbeat cures it.

**The rest of it.** A learner is now also promoted once it has been sent all that is committed, and has acknowledged that, three times in a row. That does not depend on its distance, as long as
a round trip takes under 5 s. Two siblings would have kept it, or a far voter, behind for good:

- Old entries went one message of 512 at a time, so 850 entries a second outran a round trip of 600 ms. Up to eight messages may now be on their way, a tick apart. That window grows with each acknowledgement, and closes after a second without one.
- A far follower's feed never ended, and kept one of its loop's eight slots, so the ninth busy group was never fed. A feed that has reached the commit index now needs no slot.

Six cases of `FarMemberTest` failed before, with round trips of 0.5 to 2 s. **Cost:** a new voter may be two of its round trips behind. A member still cannot keep up with more than
eight messages, of 512 entries or 1 MiB each, in a round trip.

**Seen to fail again,** by a second reader. Of the nine cases of `FarMemberTest`, six fail without the later rule of promotion, eight without both, and one with a window of one message.
None fails if a feed keeps its slot. Nor did 40 or 100 groups at up to 28 times the load, in which the votes came at most 2.3 s later.
`FeedSlotsTest.aFarFollowerKeepsUpInMoreGroupsThanThereAreSlots` does fail then: a far voter restarts, and each leader's one loop must feed it in twelve groups or more, whose heaps keep few entries.
