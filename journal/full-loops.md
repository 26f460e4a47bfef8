# Room on full loops

When a zone is lost, three machines lead everything, and their loops set the ceiling.

## Searches of the store

A new leader's row cache is empty, and a search of RocksDB costs its loop 25 to 45 µs. A turn now does two searches itself, and gives the rest to the store's threads in batches.
With three nodes of one full loop each, that raised the ceiling from 22,400 bookings a second to 24,100.
