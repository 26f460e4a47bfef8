# Clients find the nodes

**The problem.** A client called only the addresses that it was given. After a cluster grew, most calls were forwarded, and a client outlived none of its addresses. In a very large cluster the application had to pick gateways itself.

**The choice.** A ping names the digest of the list that the client knows, and the answer has the list if that differs. Java already pings ten times a second. Node.js and Python ask at most every 5 s, and only when a call has been answered.
A status would have needed a second service in each client, and is far larger.

- **A found address may mean something else to the client,** as `127.0.0.1:7401` does through a tunnel. So each session to one names the cluster's founding, and any other cluster refuses it. Its ID would not do, since two clusters can share that.
- **A node may be behind.** The first version took any list that differed, so a cut-off node would have closed the links to new ones at each ping. Lists now have a version.
- **It may be out of reach.** No call goes to it until it has answered a ping.
- **The zone is measured, not configured:** it is that of the shortest ping.
- **Java connects by need:** three spares, and a leader once an answer has named it. A light client of 100 nodes would otherwise hold 100 connections.
- **Commands do not discover.** An operator who names one node wants that node's answer.

The limit of 128 nodes, and the 32 gateways above it, are what was chosen by hand for [1,000 nodes](scale.md). They have only a unit test, and were not timed again.
