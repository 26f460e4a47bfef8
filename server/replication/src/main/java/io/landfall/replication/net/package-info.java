/// The transport between nodes. [Network] is the contract, and [NettyNetwork] keeps it.
package io.landfall.replication.net;
