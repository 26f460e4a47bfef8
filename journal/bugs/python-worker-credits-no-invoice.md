# The Python README's worker credited an invoice that never landed

**Found by** a tester of the clients and connectors.

**How it showed.** The shipper had its pallets, and owed -950.

**The cause.** The worker wrote a credit note for every partial. Only the manual's Java worker had been mended.

**The fix.** It redoes what is missing, and credits only an invoice that landed.

**Cost.** None.

**Test.** `test_readme_worker.py` runs the printed code. It failed before.
