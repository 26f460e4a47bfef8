# One client's pipelined requests shut everyone out of a node

**How it showed.** One address wrote 1,500 pipelined health checks to each of 2,400 connections. Other clients' commits and health checks at that node timed out after 15 s.

**The cause.** Netty gives each socket a turn, and Armeria parsed all that a read held before any turn by tenant applied. It also went on parsing after a close.

**The fix.** `FairInput` passes input on in slices of 8 KiB, in the turn of its address, and nothing once the socket is closed. `Http1Input` also drops what arrives while a close waits for TLS.
Under the same flood the slowest commit takes 0.2 s. [The admission notes](../admission.md) have the attempts that did less.

**The test.** `FairInputTest`.

**The cost.** A read is at most 16 KiB, where it was 64, and each passes through a scheduler. That was not measured by itself. Clients behind one address share its turns.

**A second reading.** By reading, no input or end of a read is lost between slices, and the first read, which comes before the handlers that count, is at most one slice. The flood was not run again.
