# A caller that found no leader was not told of the next

**Who found it.** `HandoverAcrossCellsTest`, once [the deletion of the leases](witnesses-hold-up-drains.md) had shifted its timing.

**How it showed.** A read from another cell took 709 ms across a handover of about 2 ms.

**Cause.** It reached the old leader between the two terms. That member dropped it and named no leader. Later it named the successor only to nodes that had asked while it led, so the gateway waited out its patience.

**Fix.** A member also remembers whom it turned away for want of a leader, and tells them of the next, even if that is itself.

**Cost.** At most four messages from each member for an election. It still remembers only four askers, and any other waits as before. **Test.** That one, unchanged.
