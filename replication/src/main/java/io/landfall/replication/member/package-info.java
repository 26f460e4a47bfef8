/// One node's members of Raft groups: the only code that knows MicroRaft.
///
/// A [Host] runs the members of one loop. Start reading at [Member], which names its parts.
package io.landfall.replication.member;
