/// The applied state of every group, in one RocksDB with no log of its own. [Store] is the contract, and [RocksStore]
/// keeps it.
package io.landfall.storage;
