/// The coordinator of the commit protocol, which is the leader of a ledger shard. Start at [Coordinator], and then read
/// [CoordinatedTransaction], which takes one transaction from BEGIN and PEND (prepare) to its outcome.
package io.landfall.core.coordinator;
