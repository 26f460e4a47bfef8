/// Joins the protocol to Raft and the store. Start at [GroupStateMachine].
package io.landfall.server.group;
