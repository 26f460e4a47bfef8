# The independent audit

**The problem.** The torture and the checker live beside the server and use its Java client. An audit should share nothing
with either. `audit/` was written from the documents and the `.proto` files, without reading the code.

**Choices.**

- HTTP/JSON from Python's standard library. That tests a second way in, and needs nothing installed. It is too slow for
  peak load, so `landfall bench` supplies that beside it.
- TCP proxies for cuts, not network namespaces, which need privileges. A proxy learns who is calling from `/proc`. It holds
  bytes back as a dead cable would, and at the heal either delivers them late or drops the connection.
- No search for an order. Every answer carries a revision, so each is compared with the collection's list of changes.
- Every run doctors its own record, once for each promise. A check that cannot fail is found on the run that relies on it.
- Old disks get directed faults. A forgetful node is left with only the two nodes that missed the last commits, and any
  read that they answer breaks the promise.

**Found.** The error for an ID reused with other content carried a closed partial without its closure, and told the client
to acknowledge or repair it. It needs no fault. Seen at `696851f` and `431df18`.

**A wrong guess.** Two paused nodes exited with code 0 and no log line, which looked like a bug. The shell that had started
the audit ended during the pause. Two `sleep` processes, one of them stopped, showed that the stopped one gets SIGHUP then.
