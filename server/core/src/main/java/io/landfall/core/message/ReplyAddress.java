package io.landfall.core.message;

/// Where an answer goes.
///
/// @param inbox the group that asked, or a negative number for one of the node's gateways
/// @param call which of a gateway's calls it answers
/// @param client whose share of the node's memory and time the request uses, or 0
public record ReplyAddress(int node, int inbox, long call, int client) {
    public ReplyAddress(int node, int inbox, long call) {
        this(node, inbox, call, 0);
    }
}
