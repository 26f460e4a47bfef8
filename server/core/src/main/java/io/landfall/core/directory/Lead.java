package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// Who is to lead in one cell. It changes with the load and the machines for as long as the cluster runs, so it
/// is a row that is overwritten, and no event of the [Catalog]. It bears only on time: a node with an old one, or
/// with none, hands groups to the wrong member.
///
/// @param serial of two rows, the one with the higher is the later
/// @param order empty unless the cell is gathered. Then its nodes, best first, and the first sound one leads
///     every group but the directory
/// @param homes those that differ from the catalog's, by group
public record Lead(int cell, long serial, List<Integer> order, SortedMap<Integer, Integer> homes) {
    public static final Lead NONE = new Lead(0, 0, List.of(), Collections.emptySortedMap());

    /// So that the row fits in any message. A cell with more records them in the catalog.
    static final int MOST_HOMES = 2_000;

    public boolean isGathered() {
        return !order.isEmpty();
    }

    /// The order in which its members are to lead it, or none if its home is to.
    public List<Integer> orderOf(Group group) {
        return group.cell() == cell && group.id() != Catalog.DIRECTORY ? order : List.of();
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
        return out.number(cell)
                .number(serial)
                .integers(order)
                .list(homes.entrySet(), (home, to) -> to.number(home.getKey()).number(home.getValue()));
    }

    public static Lead read(Decoder in) {
        int cell = in.integer();
        long serial = in.number();
        List<Integer> order = in.integers();
        SortedMap<Integer, Integer> homes = new TreeMap<>();
        in.list(home -> Map.entry(home.integer(), home.integer()))
                .forEach(home -> homes.put(home.getKey(), home.getValue()));
        return new Lead(cell, serial, order, homes);
    }
}
