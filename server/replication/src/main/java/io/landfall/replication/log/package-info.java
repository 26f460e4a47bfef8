/// The write-ahead log that all of a node's groups share. [SharedLog] is the contract, and [FileSharedLog] keeps it.
package io.landfall.replication.log;
