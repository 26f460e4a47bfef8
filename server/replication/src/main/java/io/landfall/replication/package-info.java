/// Many Raft groups on one node. [Groups] is what the server calls, and [StateMachine] is what it implements.
package io.landfall.replication;
