# `audit` passed over a retired node

**Found by** a tester, after a plain `drain`.

**How it showed.** A retention that had been set through that node was no longer listed, and the command exited with 0.

**Cause.** It asked no retired node, and could not tell when one had been retired.

**Fix.** It asks a retired node that still runs. Each node notes in its trail when it learns of a retirement, and an audit of that time fails if the node is gone. To fail for every retired node would have failed every later audit. Retirements from before this build have no such note.

**Test.** `RetiredAuditTest`.
