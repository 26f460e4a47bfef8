/// Named consumers. Start at [ConsumerCalls], and then read [NextBatch].
///
/// A consumer's place is an ordinary key, and each step here is an ordinary call with its client's rights. So a place
/// is replicated, backed up and restored with the data that it speaks for, and nothing new passes between nodes.
///
/// Invariants:
/// - A place passes a change under its prefix only in the transaction that has the handler's writes for it, or the
///   record that it was given up, or on an operator's order.
/// - Every write of a place checks its revision. That alone keeps two copies from both landing a change. Owners,
///   times and a [CopyState] decide only who tries.
///
/// See `journal/consumers.md`.
package io.landfall.server.consumers;
