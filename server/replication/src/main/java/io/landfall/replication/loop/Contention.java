package io.landfall.replication.loop;

/// How far other programs have lately been in this node's way.
///
/// @param ofNeighbours the share of the node's cores that they have used. It does not follow the node's own load
/// @param waiting the share of the time for which the most hindered thread of the loops has waited for a core
public record Contention(double ofNeighbours, double waiting) {
    public static final Contention NONE = new Contention(0, 0);
}
