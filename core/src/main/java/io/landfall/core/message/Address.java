package io.landfall.core.message;

/// Where an answer goes.
///
/// @param inbox the group that asked, or a negative number for one of the node's gateways
/// @param call which of a gateway's calls it answers
public record Address(int node, int inbox, long call) {}
