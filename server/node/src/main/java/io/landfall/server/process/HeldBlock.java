package io.landfall.server.process;

import java.util.List;

/// What a stopped node's copy of a group becomes if the next block that it holds counts. No one copy can tell whether
/// it does. It includes the plain decisions behind the group's share.
///
/// @param revision that of a collection afterwards
/// @param underWay in place of what was under way in the group before
/// @param written the keys that it puts or deletes
/// @param keys those of them that exist afterwards
/// @param pages of the writers that it adds to a collection, or of the rows that it puts in a shard
public record HeldBlock(
        int group,
        long block,
        long revision,
        List<UnderWay> underWay,
        List<String> written,
        List<ExportedKey> keys,
        List<byte[]> pages) {
    /// Whether that fact of [StoppedNode#ledger] is one that this shard's decisions can change.
    public boolean replacesInALedger(UnderWay fact) {
        return switch (fact) {
            case UnderWay.Horizon horizon -> horizon.shard() == group;
            case UnderWay.Begun begun -> begun.ticket().shard() == group;
            case UnderWay.Binding binding -> binding.ticket().shard() == group;
            default -> false;
        };
    }
}
