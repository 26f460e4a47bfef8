# A retired node passed on the orders of a revoked token

**How it showed.** A tester drained a node and left it running, and revoked an admin token: "All 5 nodes refuse token". The drained node still took that token's retention of one second, and the cluster pruned its history.

**The cause.** Neither `token revoke` nor the directory tells a retired node, since it refuses clients. But it refused only their calls, and passed on `retention`, `join`, `drain`, `replace` and `revoke`.

**The fix.** A retired or fenced node refuses those too, with `UNAVAILABLE`. The commands go on to another node; `retention` now picks one that takes orders.

**Tests.** `RetiredNodeTest`, and `LeavingNodesTest.aRetentionIsNotSentToARetiredNode`.

**Cost.** `--join` must name a node that is not retired.

A node refuses once it has heard that it is retired, which can take 5 s. So this was not enough, and `token revoke` [now asks it too](retired-node-takes-revoked-tokens.md).
