/// A participant of the commit protocol: one collection's keys, locks and changes. Start at [CollectionLeader].
/// [LockManager] decides who gets a key, [PartTable] logs each part's state, and [CollectionReplica] applies the log.
package io.landfall.core.collection;
