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

## An attempt at round trips of over 5 s

[A patch](../experiments/waits/far-member.patch) lets each round take 5 s more than twice the last, while the learner keeps answering and has not stalled. In the simulator the move then ends.
Then the leader and another near member were switched off, so that the group needed the new one. Each cell is one run, of at most 300 s.

| Round trip | The move ends after | With the patch | The group then commits again after |
| --- | --- | --- | --- |
| 0.35 s | 5 s | | 3 s |
| 2 s | 14 s | | 16 s |
| 4 s | 33 s | | never |
| 6 s | never | 51 s | never |
| 12 s | never | 161 s, or 97 s if old entries are resent after 15 s | never |

**It was not kept,** because that vote does not help when it is needed, probably since each election is given up before it arrives. The move would end, and a drain would take a sound voter away, so a group that survives only one failure would pass for whole.
A move that waits keeps the old voter. A real fix needs elections whose timeouts follow the farthest voter.

The table also shows that the present limit is too generous: a voter at 4 s is no help either. `FarMemberTest` has an expected failure for each.
