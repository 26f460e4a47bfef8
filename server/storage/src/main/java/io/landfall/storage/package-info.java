/// The applied state of every group, in one RocksDB with no log of its own. [Store] is the contract, and [RocksStore]
/// keeps it. [WriteBuffers] says how a write reaches RocksDB.
package io.landfall.storage;
