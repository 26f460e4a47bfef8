package io.landfall.core.runtime;

import static java.util.stream.Collectors.joining;

import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.Erasure;
import io.landfall.core.model.FullDisks;
import io.landfall.core.model.InternalKeys;
import io.landfall.core.model.LapseNames;
import io.landfall.core.model.Part;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.List;
import java.util.Optional;

/// Refuses new work for which the disks have no room.
///
/// Invariant: a transaction is refused only before it has begun, and the refusal is not recorded. So it makes neither
/// a partial nor a loss, and the same ID can be sent again.
public final class DiskAdmission {
    private DiskAdmission() {}

    /// Drops, lapses and repairs always pass, and so do those steps of an erasure that delete no key. Each frees room,
    /// or finishes what was promised before.
    ///
    /// @param client whose submit it is
    public static Optional<ToGateway.Declined> refusalOf(ToLedger.Submit submit, int client, GroupContext shard) {
        FullDisks disks = shard.fullDisks();
        if (disks.isEmpty()
                || isANodesOwn(submit, client)
                || submit.header().id().repairedName() != null) {
            return Optional.empty();
        }
        boolean anyAddsData = false;
        for (int i = 0; i < submit.collections().size(); i++) {
            Part part = Part.decode(submit.bodies().get(i));
            if (part.touches().stream().anyMatch(touch -> touch.key().equals(InternalKeys.DROPPED))) {
                return Optional.empty();
            }
            List<Integer> members = shard.membersOf(submit.collections().get(i));
            boolean addsData = part.touches().stream().anyMatch(DiskAdmission::addsData);
            List<Integer> refusing = addsData ? disks.refusingData(members) : disks.refusingDeletions(members);
            if (!refusing.isEmpty()) {
                return refusal(refusing, shard);
            }
            anyAddsData |= addsData;
        }
        List<Integer> own = shard.membersOf(shard.group());
        return refusal(anyAddsData ? disks.refusingData(own) : disks.refusingDeletions(own), shard);
    }

    /// For a decline or a resolve that would record a new name. Like a deletion, it takes little room.
    public static Optional<ToGateway.Declined> refusalOfAName(GroupContext shard) {
        return refusal(shard.fullDisks().refusingDeletions(shard.membersOf(shard.group())), shard);
    }

    /// For the next batch of a restore.
    static Optional<ToGateway.Declined> refusalOfMoreRows(GroupContext context) {
        return refusal(context.fullDisks().refusingData(context.membersOf(context.group())), context);
    }

    private static boolean isANodesOwn(ToLedger.Submit submit, int client) {
        Bytes name = submit.header().id().name();
        return client == MemoryAccount.NO_CLIENT
                && (LapseNames.homeOf(name).isPresent() || name.startsWith(Bytes.of(Erasure.NAME_PREFIX)));
    }

    private static boolean addsData(Part.Touch touch) {
        return touch.writes()
                && !InternalKeys.contain(touch.key())
                && !(touch.action() instanceof Action.Put(Value.Absent _));
    }

    private static Optional<ToGateway.Declined> refusal(List<Integer> nodes, GroupContext context) {
        if (nodes.isEmpty()) {
            return Optional.empty();
        }
        context.mark(Metric.REFUSED_FOR_DISK);
        String list = nodes.stream().map(String::valueOf).collect(joining(", "));
        return Optional.of(new ToGateway.Declined(
                ToGateway.Declined.Why.DISK_FULL,
                nodes.size() == 1 ? "the disk of node " + list + " is" : "the disks of nodes " + list + " are"));
    }
}
