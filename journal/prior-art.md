# Prior art: staged commits and idempotent transaction IDs

"(unconfirmed)" marks a recalled claim, not checked against a source. Lessons are this project's inferences.

## 1. Optimystic, the closest design

Source: github.com/gotchoices/Optimystic (TypeScript, peer-to-peer), v0.24.2 (`daeac298`): `docs/{transactions,correctness,optimystic}.md`, `packages/db-core/src/transaction/{coordinator,errors}.ts`. "Later" means subsequent tickets, of which only a sample is covered.

**Protocol.** The client stages actions locally and records (block, revision) reads. The ID hashes a stamp, the statements and the reads; it expires after 30 s. An in-process coordinator gathers each log tail's peers, pends everywhere in parallel at each collection's next revision, cancels if any pend fails, then commits each collection independently. Replication is signed 75% voting, without a stable leader. The log tail commits before the data blocks.

**Features.** Tree, diary and custom collections; client-side staging with local rollback; SQL; pluggable validation by re-execution; conflict-merge hook; change notifications; per-block status; retry budget, deadline and abort signal; errors listing committed and failed collections. Later: eleven typed failure classes, durability reports, a journaled offline queue with status events.

**How partials arise.** A rival takes the revision between pend and commit; a lagging member refuses; three transport attempts fail; or the coordinator dies and its pends expire.

| Failure | Handling | Gap |
|---|---|---|
| Hot collection | 10 attempts, jittered 100 ms–5 s backoff (about 21 s total); priority rises per loss to 8 | Priority only breaks simultaneous ties; slow transactions can starve. Reservation is backlog (`feat-occ-priority-reservation`) |
| Disguised success | v0.24.2 treats any returned commit refusal as a stale loss. Later: find its own log entry, resend the identical attempt, retry only collections still staged | A rival's commit can make the half-written action unfinishable (`TornActionError`); some outcomes stay in doubt |
| Coordinator crash | No cross-collection journal | Nobody finishes or reports the transaction |

**Bugs** (under `tickets/`):

| Ticket | What happened |
|---|---|
| `a-write-whose-log-entry-landed-alone-is-reported-saved` | Entry stored, data not; success reported, row lost |
| `a-write-reported-torn-can-already-be-saved` | Failure reported for a saved write |
| `a-half-saved-multi-collection-commit-is-reported-as-not-saved` | The retry loop forgot an earlier landing |
| `bug-a-refused-write-can-leave-its-log-entry-behind` | History shows a refused action; resubmission shows it twice |
| `bug-a-retried-write-can-store-two-versions-of-one-log-revision` | Rebuilt timestamp gives replicas different bytes (found by inspection) |
| `occ-priority-first-breaks-promise-monotonicity` | Priority could displace a quorum holder, so both commit |
| `abandoned-pend-holds-the-block` | Dead pends blocked rivals for 2 s, renewed by each retry |
| `a-pending-record-reserves-its-block-only-for-a-bounded-time` | Orphans wedged blocks; now they lapse after 300 s |

**Absent in v0.24.2.** Outcome lookup by ID alone: `getStatus` needs block IDs and answers "aborted" for a committed action since superseded. Fresh reads by default: a local copy is trusted for 10 s. Reliable cancellation: errors are swallowed, and an exhausted transport retry is listed as failed although it may have landed.

**Figures.** No throughput benchmark found. The documented ceiling is about one write per consensus round per collection; the advice is to shard. One in-process test logs 30–41 ms from pend to commit.

**Lesson.** Tidewell's three hot collections need at least 4,000 bookings/s each on average; one revision slot per 50 ms round gives 20. Check revisions per key and batch.

## 2. Identity and recovery

| System and source | Mechanism, limits, figures | Lesson |
|---|---|---|
| **RIFL** doi:10.1145/2815400.2815416 | Client ID plus sequence number. The completion record is stored atomically with the effect and migrates with it. Client acknowledgements and lease expiry free records; stale retries get an error. Adds 530 ns to a 13.5 µs write; transactions take about 20 µs | Deduplicate inside the replicated state, snapshots included. Acknowledgement-driven cleanup conflicts with later lookup by ID |
| **Sinfonia** sosp2007.org/papers/sosp064-aguilera.pdf | One-shot compare/read/write carried on two-phase commit; one phase for one participant. The coordinator keeps no log; recovery forces participants that have not voted to vote no, remembered in a forced-abort list trimmed by epoch (unconfirmed) | Recovery must write its question into the log. Reject old epochs before dropping fences |
| **CockroachDB** cockroachdb/cockroach `docs/RFCS/20180324_parallel_commit.md` | A STAGING record, written alongside the intents, lists them; all present means committed. Two consensus rounds become one, but locks last two. Recovery checks each intent and blocks any missing one. Lost commit replies surface as ambiguous. Issue #103817: retries after ambiguity reported possibly committed transactions as failed, or crashed nodes | Ambiguity must stick across retries. The RFC warns that eager cleanup lets a committed record reappear as aborted. Its TLA+ model is a template |
| **Percolator/TiKV** tikv.dev/doc-sig-txn/design/async-commit/initial-design.html | A primary lock decides. With async commit it lists the secondaries, and whoever is blocked checks them. Expired locks are rolled back, leaving a record that stops late prewrites (unconfirmed) | Timeouts start recovery; they never decide outcomes |
| **DynamoDB** awsdocs/amazon-dynamodb-developer-guide `doc_source/transaction-apis.md`; ATC'23 paper | One-shot, timestamp-ordered two-phase commit; now 100 actions, 4 MB; two writes per item. Conflicts cancel, with a reason per item. The token lasts 10 minutes, then counts as new; changed parameters are an error. A scanned ledger reassigns stalled transactions, duplicate coordinators being harmless; writes take roughly 4× a single put's latency (unconfirmed) | Give reasons per collection. Silent token expiry would break "never twice" |
| **FoundationDB** apple/foundationdb `design/idempotency_ids.md`, `documentation/sphinx/source/` | Optimistic conflict ranges; 5 s, 10 MB limits. Retrying `commit_unknown_result` can repeat an atomic add; the designers rank this the likely worst user trap. Automatic idempotency (documented as experimental) keeps unacknowledged IDs a day; its design fences in-flight attempts before looking. 19,715 tps baseline, 19,516 with batched IDs, 13,831 with one ID row each. Tested by deterministic simulation (unconfirmed) | Store IDs in batches: 1% cost against 30%. Commutative actions lose the accidental protection of revision checks |
| **etcd** etcd-io/website `content/en/docs/v3.5/learning/api_guarantees.md` | One Raft group, one revision per transaction; compares include per-key `mod_revision` (unconfirmed). Watches are ordered, duplicate-free and resumable until compaction. A timeout leaves the outcome unknown | A retried compare can fail against its own success: check the ID before the revision |
| **TigerBeetle** docs.tigerbeetle.com/reference/requests/create_transfers | The client persists its ID before sending. Replays return `exists`, altered ones `exists_with_different_*`; a declined ID stays declined (`id_already_failed`). Pending transfers are posted, voided or time out. Integrators deriving IDs from business keys find that one refusal burns the key | Losses must be permanent too. Separate transaction ID, attempt and business key |
| **Seata TCC** seata.incubator.apache.org/blog/seata-tcc-fence | A fence row per branch: tried, committed, rolled back, suspended. Cancel before try ("empty rollback") writes suspended, which blocks the late try. Issues: fence deadlocks (#6383, #6679), cleanup (#4180, #4489) | Cancelling an unknown ID must leave a tombstone |
| **Temporal** docs.temporal.io/activity-definition | Durable workflows retry activities, which must be idempotent; sagas use user-written compensations (unconfirmed) | Repairing a partial is a new, linked transaction |
| **Idempotency-Key** datatracker.ietf.org/doc/draft-ietf-httpapi-idempotency-key-header | Replay the first result, errors included; 422 for a different payload, 409 while running, 400 if missing; publish the expiry. Stripe keeps keys at least 24 hours (unconfirmed) | Fingerprint payloads; expose "in progress" |
| **Ignite 3** ignite.apache.org/docs/ignite3 (Transactions and MVCC) | Serializable locking, wait-die, two-phase commit. Each write intent names the commit partition holding the outcome | Every pend should say where its outcome lives |
| **Accord** Cassandra CEP-15 | Leaderless, strictly serializable, normally one wide-area round trip. Conflicts are ordered by dependencies instead of aborted (unconfirmed) | Ordering beats retrying, but would replace the pend-then-commit protocol |

At 30,000 transactions/s, ten minutes is 18 million outcomes and a day is 2.6 billion (83 GB per copy at 32 bytes). Retention needs an explicit design.

## 3. Contention

| Technique and source | Mechanism and figures | Lesson |
|---|---|---|
| **Escrow** O'Neil, TODS 1986 (unconfirmed); Oracle 23 "Using Lock-Free Reservation" | Concurrent deltas reserve quantity; admission counts outstanding reservations against the bound | Carrier capacity fits exactly. Never count uncommitted credits |
| **Wait-die, wound-wait** Rosenkrantz et al., 1978 (unconfirmed) | Wait-die: older waits, younger aborts. Wound-wait: older aborts the holder. Retries keep their age | Wound only through the holder's durable decision, never locally. For callers that retry, [wait-die after a delay](../journal/bounded-waits.md) |
| **Polaris** doi:10.1145/3588724 | Higher-priority optimistic transactions reserve records. Abort-aware priority: 1.9× Silo's throughput, 17× lower tail latency under contention | Aging needs a reservation that outlives the attempt |
| **TiKV queues** tikv/rfcs pull 100 | Woken waiters retried and lost to newcomers, inflating tails; the RFC strengthens queueing for single keys. In-memory locks skip Raft but vanish on failure | Hand the key to the waiter. Leader memory may hold fairness, never safety |

## 4. Members returning with an empty or old disk

Such a member has forgotten votes and acknowledgements. If A, B and C stored an entry and C forgets, C, D and E can elect a leader without it: one disk loses committed data.

| System and source | Empty disk | Old disk |
|---|---|---|
| **TigerBeetle** `docs/operating/recovering.md`, `src/vsr/replica_reformat.zig` | Reformatting is forbidden. `recover` needs a healthy cluster, commits a full pipeline of requests, then starts two views ahead | Not addressed there |
| **KRaft** KIP-853 | A voter is (node ID, directory UUID). A new disk is a new voter, added by reconfiguration | A restored copy keeps its UUID, so passes (inference) |
| **etcd** issues #13509, #15699, #20269 | Panics when the leader's commit index exceeds its log; a recurring complaint. Remedy: remove and re-add (unconfirmed) | Same panic, only if a leader remembers its progress (inference) |
| **Viewstamped Replication Revisited** (unconfirmed) | Stays out until f+1 peers, including the latest primary, answer a fresh nonce | Same; disk is not trusted |
| **Michael et al.** doi:10.4230/LIPIcs.DISC.2017.36 | Shows existing diskless protocols unsafe, Viewstamped Replication among them (that name unconfirmed). Crash vectors identify quorums during whose replies nobody recovered | Applies if every restart counts as amnesia (inference) |
| **Protocol-aware recovery** doi:10.1145/3241062 | Repairs damaged entries from peers; stock LogCabin and ZooKeeper lost data or availability | Checksums cannot reveal a consistent rollback (inference) |

Lesson: make bootstrap explicit. An empty member neither votes nor counts until caught up under a new incarnation, and its earlier acknowledgements are discarded. Rollback is undetectable locally: either confirm with peers on every restart, which complicates whole-group restarts, or exclude it from the fault model.

## 5. Jepsen findings as tests

Reports are at `jepsen.io/analyses/<name>`.

| Source | Finding | Test |
|---|---|---|
| `jetcd-0.8.2` | Client retries repeated transactions, or reported successes as failures | Drop replies after commit; append unique values; count each |
| `redis-raft-1b3fbf6`; RedisLabs/redisraft#23 | A no-leader error on a visible write; stale reads; loss on failover | Depose a leader between append and reply; read from new and paused leaders |
| `bufstream-0.1.0` | Kafka's delayed commit or abort hit a later transaction | Deliver old pends, commits and cancels after retry, outcome and cleanup |
| pingcap/tidb#10075 | Automatic retry replayed writes past conflicts, losing updates | Conserve balances; never refresh a client's read revision silently |
| `nats-2.12.1` | Two-minute fsync default; minority corruption lost acknowledged writes | Cut all power; cut one node's power while pausing others; flip bits; truncate logs and snapshots |
| `tigerbeetle-0.16.11` | Endless retries hid errors; one failed node raised latency; no lost-disk procedure | Deadlines return "pending"; measure with a member down; wipe members in turn |
| tikv/tikv#16069 | Follower reads broke linearizability | After each reported commit, read through every member |

## 6. Rules that follow

1. Only a replicated record is definite. Timeouts, refusals and "not found" mean unknown.
2. Report a loss only when no commit can ever follow, and a partial only after fencing every missing collection.
3. Apply effect, revision and outcome in one state-machine step.
4. A pend that cannot be stolen or expire prevents partials, but blocks its keys while the decision is unreachable. Unilateral expiry frees them and creates partials.
5. Recovery must start without clients and tolerate the old coordinator returning.
6. Once a record is discarded, refuse its ID as too old.
