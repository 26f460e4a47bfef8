# No key lapsed across slow links

A tester who followed a review's leads showed it with 600 ms each way: bookings committed, and a reservation was still there 45 s after its time.

A lapse had a fixed timeout of 2 s. It now gets twice as long as the last lapse on the same collections took, from 2 to 16 s. A loss to a lock does not count.
A lapse that waits for a dead collection therefore stays open for longer. The test is `ExpiryTest.aKeyLapsesThoughStagingTakesSeconds`.
