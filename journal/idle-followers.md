# What an idle follower costs

**The problem.** A stream is a row of long polls. A leader kept each for 500 ms, so that the gateway would not take the wait for silence, and ended it with an up-to-date read.
A waiting reader also kept its leader ticking every 10 ms. So 800 followers of 80 collections cost 1,022 rounds a second with no write at all.

| Option | Verdict |
| --- | --- |
| One subscription for each gateway and group | Gains only where followers share a group. Ten thousand followers of a collection each would cost as before, and the gateway would keep state for streams |
| End an empty wait with no round | A new message behind the cluster version, and a deposed leader could say "nothing new" for 2.5 s. Not needed yet |
| **Let the leader keep a poll for the whole 5 s** | **Chosen.** No message changes. An earlier build's leader answers after 500 ms, and is asked again |

The gateway's patience now begins when the wait ends, and a resend asks only for what is left of it. A leader looks at the position on the tick that follows each round, and otherwise sets one alarm.
A cancelled poll is freed at once, since it could now hold its charge ten times as long.

**Measured,** once each, on a busy machine: the same 800 followers cost 175 rounds a second in place of 1,022. The five nodes took 0.67 cores in place of 0.79, against 0.3 with no followers.
That is within seconds of their start, so much of it is the compilers. The target of 10,000 followers on 5% of a core was not measured.

**What it does not mend.** A gateway that is no member of the group does not hear that its leader is gone. It still polls twice a second, or news would be late by 5 s after each failure.
And a request that a member's link loses now delays a change by up to 5.7 s, where it was 0.7.

**A tester's check.** With a deadline under 2.8 s that resend came too late, so a page failed where it used to succeed. The gateway now keeps room for one before the deadline.
Fused commits and lapses end a wait at once (`ConvoyNeighboursTest`). A restore and mixed builds were only read.
