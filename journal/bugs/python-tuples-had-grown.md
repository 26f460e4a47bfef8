# Two of Python's named tuples had grown

**Found by** a tester.

**How it showed.** A program for 0.2.0 that unpacks a `PartOutcome` or a `Landed` died of a `ValueError`.

**Cause.** Three new fields were added to the tuples, where all other news were properties.

**Fix.** They are properties too. So is `Change.erased_prefix`, which the manual told readers to go by, and Python lacked.

**Test.** `test_parts_and_landed_transactions_unpack_as_they_always_have` and `test_a_change_shows_an_erasure`.
