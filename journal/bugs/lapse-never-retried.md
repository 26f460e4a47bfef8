# A lapse that failed twice was never tried again

**Symptom.** With a second side load beside it, four of the simulator's seeds 900,000,000,000 to 900,000,000,099 left keys that never expired.
A tester of the protocol found it too, on real processes: a reservation outlived an outage.

**Cause.** The sweep that goes back for failed lapses restarted only once it had run out of rows. If any later timer existed, it stopped in front of that one for the rest of the term.
So after a second failure, as in two elections of a ledger shard, held capacity came back only with the collection's next leader.

**Fix.** It restarts once nothing that it was sent for is left. `ExpiryTest.aLapseThatFailsTwiceIsTriedAgainAlthoughALaterTimerIsNotDue` fails without that. It costs nothing.
