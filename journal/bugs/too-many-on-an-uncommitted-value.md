# `TOO_MANY` rested on a value that never committed

**How it showed.** A tester's function read which prefix to delete, and was shown a rival's staged value. The rival was lost. The run was lost as `TOO_MANY`, which is final, so the function never ran on the true value.

**Cause.** There were two lists of final refusals. The ledger's had `TOO_MANY`, and the coordinator's did not, so it reported that loss while other parts' checks were open.

**Fix.** `Reason.isRefusedWrite` is the only list, and [every guard goes by it](expiry-pending-on-a-torn-read.md). The refusal now waits for the other parts' checks.

**Left.** By reading, a range that is too large by its 64 MiB of values, and not by its keys, stays refused for a part that was waiting while an overwrite shrank it.

**Test.** `FinalRefusalsTest`, each case with `TOO_MANY`.
