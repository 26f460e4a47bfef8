package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// Who is to lead in one cell. It changes with the load and the machines for as long as the cluster runs, so it
/// is a row that is overwritten, and no event of the [Catalog]. It bears only on time: a node with an old one, or
/// with none, hands groups to the wrong member.
///
/// @param serial of two rows, the one with the higher is the later
/// @param order empty unless the cell is gathered. Then its nodes, best first, and the first sound one leads
///     every group but the directory
/// @param homes those that differ from the catalog's, by group
/// @param gatherings none unless the cluster has several cells, and then `order` is empty
public record Lead(
        int cell, long serial, List<Integer> order, SortedMap<Integer, Integer> homes, List<Gathered> gatherings) {
    /// The record of a [Gathering].
    ///
    /// @param order as a gathered cell's, but only for the groups in `led`, which are sorted
    /// @param waiting its other groups, which go by their homes
    public record Gathered(List<Integer> order, List<Integer> led, List<Integer> waiting) {
        private void write(Encoder out) {
            out.integers(order).integers(led).integers(waiting);
        }

        private static Gathered read(Decoder in) {
            return new Gathered(in.integers(), in.integers(), in.integers());
        }
    }

    /// A row with gatherings begins with this, which is no cell's number.
    private static final int WITH_GATHERINGS = Integer.MAX_VALUE;

    public static final Lead NONE = new Lead(0, 0, List.of(), Collections.emptySortedMap());

    /// So that the row fits in any message. A cell with more records them in the catalog.
    static final int MOST_HOMES = 2_000;

    public Lead(int cell, long serial, List<Integer> order, SortedMap<Integer, Integer> homes) {
        this(cell, serial, order, homes, List.of());
    }

    /// Whether one node is to lead all of the cell, or all of a gathering in it.
    public boolean isGathered() {
        return !order.isEmpty() || gatherings.stream().anyMatch(each -> !each.order.isEmpty());
    }

    /// The order in which its members are to lead it, or none if its home is to.
    public List<Integer> orderOf(Group group) {
        if (group.cell() != cell || group.id() == Catalog.DIRECTORY) {
            return List.of();
        }
        return gatherings.stream()
                .filter(each -> Collections.binarySearch(each.led, group.id()) >= 0)
                .findFirst()
                .map(Gathered::order)
                .orElse(order);
    }

    /// The groups that have the same order as that one, if it has any.
    public Set<Integer> ledWith(int group, Catalog catalog) {
        List<Integer> its = catalog.group(group) instanceof Group known ? orderOf(known) : List.of();
        return catalog.liveGroups().stream()
                .filter(each -> !its.isEmpty() && orderOf(each).equals(its) && !catalog.isGivenUp(each.id()))
                .map(Group::id)
                .collect(Collectors.toSet());
    }

    /// The catalog that has the group may be older or newer than this row.
    public int homeOf(Group group) {
        return group.cell() == cell
                        && homes.get(group.id()) instanceof Integer home
                        && group.members().contains(home)
                ? home
                : group.home();
    }

    public Encoder write(Encoder out) {
        if (!gatherings.isEmpty()) {
            out.number(WITH_GATHERINGS).list(gatherings, Gathered::write);
        }
        return out.number(cell)
                .number(serial)
                .integers(order)
                .list(homes.entrySet(), (home, to) -> to.number(home.getKey()).number(home.getValue()));
    }

    public static Lead read(Decoder in) {
        int first = in.integer();
        List<Gathered> gatherings = first == WITH_GATHERINGS ? in.list(Gathered::read) : List.of();
        int cell = first == WITH_GATHERINGS ? in.integer() : first;
        long serial = in.number();
        List<Integer> order = in.integers();
        SortedMap<Integer, Integer> homes = new TreeMap<>();
        in.list(home -> Map.entry(home.integer(), home.integer()))
                .forEach(home -> homes.put(home.getKey(), home.getValue()));
        return new Lead(cell, serial, order, homes, gatherings);
    }
}
