/// The coordinator's transaction log, as a replicated state machine. A leader writes it through [LedgerShard], and
/// every member applies it in [LedgerReplica].
package io.landfall.core.ledger;
