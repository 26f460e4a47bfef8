package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;

/// The nodes that are short of disk, as the directory has last heard. It is soft state: no log holds it.
///
/// One such member does not stop a group's writes. It stops taking entries before its disk is full, which costs the
/// group what a dead node does. A second would leave the group no slack, so writes are refused then.
///
/// @param nearlyFull the nodes that have no room for more data
/// @param full those of them that have none for deletions either
/// @param silent the nodes that the directory does not hear. Empty unless some node is nearly full
public record FullDisks(List<Integer> nearlyFull, List<Integer> full, List<Integer> silent) {
    public static final FullDisks NONE = new FullDisks(List.of(), List.of(), List.of());

    private static final int TOO_MANY = 2;

    public boolean isEmpty() {
        return nearlyFull.isEmpty();
    }

    /// The members for whose disks a group takes no more data. Empty if it does take more.
    public List<Integer> refusingData(List<Integer> members) {
        return refusing(members, nearlyFull);
    }

    /// The same, for transactions that only delete or check.
    public List<Integer> refusingDeletions(List<Integer> members) {
        return refusing(members, full);
    }

    private List<Integer> refusing(List<Integer> members, List<Integer> lacking) {
        long unfit = members.stream()
                .filter(node -> lacking.contains(node) || silent.contains(node))
                .count();
        // A node that is dead, or has stopped taking entries, gains nothing from a refusal.
        boolean sparesANode = members.stream().anyMatch(node -> lacking.contains(node) && !silent.contains(node));
        return !sparesANode || unfit < Math.min(TOO_MANY, members.size())
                ? List.of()
                : members.stream().filter(lacking::contains).sorted().toList();
    }

    public Encoder write(Encoder out) {
        return out.integers(nearlyFull).integers(full).integers(silent);
    }

    public static FullDisks read(Decoder in) {
        return new FullDisks(in.integers(), in.integers(), in.integers());
    }
}
