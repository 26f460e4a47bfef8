# `partials repair` ran for ever if its fingerprint was refused

**How it showed.** A tester's first repair had a fingerprint in its file, and was lost. The second had another. That command printed nothing, and left 891 lost attempts in the ledger in 20 s.

**Cause.** It took every 409 for "somebody else has this ID", resolved the ID, and went on to the next.

**Fix.** A refused fingerprint ends it with that error.

**Test.** `RepairTest.aRepairWhoseFingerprintIsRefusedEndsAndUsesUpNoId` failed before. The tester's script now passes. The fix costs nothing.
