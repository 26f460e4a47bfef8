# The route of `give-up` found a dropped namesake

A tester gave a collection up, dropped it, created it again and damaged the new one. `POST /v1/admin/give-up` with its name answered 200, and did nothing.

**Cause.** The name was matched against every group that had ever been given up, so the order passed for a repeat.

**Fix.** The name is looked up among the groups that have not been removed, and a plain name means the living collection. It costs nothing.

**Test.** `GivenUpTest.anOrderForItsNamesakeIsNotTakenForARepeat`.
