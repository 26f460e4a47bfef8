# `backup --follow` stopped for good once the cluster had moved

**How it showed.** A tester of the operator's tools joined five nodes and drained the first five. The backup tried the old addresses for ever, and never exited.

**Cause.** `RemoteCluster` learnt the addresses once.

**Fix.** The answer that gives the catalog, which a following backup asks for each second, also lists the nodes.

**Cost.** That list, once a second.

**Tests.** `RemoteClusterTest`.
