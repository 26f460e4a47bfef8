# A test of the clients' packages rewrote its own port

**Found by** CI. All three programs of `ClientPackagesTest` refused the address `127.0.0.1:33983-462deef1`.

**Cause.** The test put the cluster's address into the manual's example, and then made the booking's name unique by replacing `83"`. One port in a hundred ends so. The clients were right to refuse.

**Fix.** The name is replaced first, and the address last. The assertions are unchanged.
