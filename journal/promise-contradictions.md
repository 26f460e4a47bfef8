# Four promises that could not be kept as they were written

Where the manual contradicted itself, the stronger promise was kept. Four rows of `docs/promises.md` are the exceptions. No behaviour changed with their words.

| Row | It said | Why that cannot hold |
| --- | --- | --- |
| P32 | Work that needs no stopped group goes on | An atomic transaction is never partial (P140). If its ledger shard has no majority, a healthy collection cannot know whether it committed. Giving its key to a rival could tear it, so the key waits |
| P57 | A rival waits for at most 15.5 s | The same lock has no bound. And a caller may ask for a longer hold than the default |
| P41 | A node stops only when told to, or for its disk | A node that went on beside a fork, or at another node's address, could deny a confirmed write. One whose heap cannot hold its groups cannot go on |
| P85 | At most two nodes are shunned | Each node judges its own peers, so in a cluster of several cells more than two can be shunned in all. The bound is there to keep leaders in each group, which the bound for each node does |

The longer waits after a revoked hold or a slow renewal are not excused in this way. They break P57, and are known issues.
