# The independent audit

**The problem.** The torture and the checker live beside the server and use its Java client. An audit should share nothing
with either. `testing/audit/` was written from the documents and the `.proto` files, without reading the code.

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

Two more came from features that meet. Under a retention, the repair ID of an expired name was expired only to a submit.
With a token for a prefix, a partial could not be repaired if its first attempt had never arrived. Both were seen at
`99cd0c2`, after runs that passed: the first once the load repaired old partials, the second once in 2,973 cases. They failed Pruned
and Secure, and `7e9014a` fixed both.

**Retention needs a run of its own.** The other checks compare with the full list of changes, which pruning takes away. So
there each part adds 1 to a key that is named for its transaction, and a scan at the end shows how often it ran.

**Forbidden calls count as never sent.** A write that a token should not have made then breaks the ordinary checks, even
if its answer was a refusal or never came.

**On separate machines** the one who breaks the cluster notes when. It passed at `7b56332` and `8547c74`, beside 30,000
bookings a second. In the first run a restored disk had not been synced when the power went again. The node found it
damaged and healed itself.

**The short run among the tests** takes 38 to 54 s, and up to 86 s on a machine with four times more work than cores. The
load goes on until it has seen a partial, so a slow machine cannot fail it for lack of one. Four lies could miss their mark
by chance, which counts as a check that accepts a doctored record. One did: it doctored a page of the feed that no check
reads. Each now picks its case as its check does. No check was loosened.

**A wrong guess.** Two paused nodes exited with code 0 and no log line, which looked like a bug. The shell that had started
the audit ended during the pause. Two `sleep` processes, one of them stopped, showed that the stopped one gets SIGHUP then.

**The check before the last** was at `d15b91a`, by someone who had written neither the code nor the audit. All four runs passed, each
made once on machines of 8 cores. So did three scenarios of the torture, and 10,000 new seeds.
[Another entry](earlier-checks.md#the-runs) has the figures. Peak was slower than before, and its benchmark had 15 partials at the default hold.
It also committed at most 1,607 bookings a second for 33 s, while an old and an empty disk caught up.

**The last check** was at `203f08f`, after the fix for that, again by someone who had written none of it. All four runs passed,
each made once, with new seeds. So did 90 s of `mixed` and 2,000 new seeds. `resizing` and `coordinator-crash` were not repeated.
Peak committed 2,290,879 with no partial. In the 32 s from the first commit after the heal to the power cut, it committed 344,494,
against 16,060 before. That is still under half of what was offered. Both runs had one second with no commit and no fault in force,
about 15 s after commits resumed from the power cut. The cause was not found.

**A drain that stuck, and another wrong guess.** In the rehearsal at `20d04b9`, Pruned with seed 991935 left seven groups
unmoved for 106 s. The first guess was the new pacing of catch-up. Sixteen drains alone all finished. One of four replays of
the whole seed stuck, and there some pairs of nodes heard nothing from each other, with no fault in force. It was the proxies.
Each new connection read `/proc/net/tcp` to learn who was calling. 122 threads were doing that at once, and 221 connections
held bytes that no proxy had read. The nodes had given up on 182 of them and called again, which kept the queue full.
Now all who wait share one look. The first failure left no such dump, so that it had the same cause is an inference.
