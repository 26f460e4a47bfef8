package io.landfall.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.landfall.core.directory.Catalog;
import io.landfall.core.runtime.Replica;
import io.landfall.simulator.world.World;
import io.landfall.storage.Store;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// Requires any two members of a group to save the same state if they have applied the same entries, and know the
/// same blocks to be settled. The [Archive] does so for a collection's changes.
final class EqualSaves implements World.StoreWatcher {
    private static final byte[] MARKS_ROW = "convoys".getBytes(UTF_8);
    private static final byte OPEN_TICKET = 'o';
    private static final List<String> COMPARED = List.of("convoy rosters", "revision", "partials");

    private record Point(int group, String applied, String marks) {}

    private final Map<Point, Map<String, String>> states = new HashMap<>();

    @Override
    public void put(int group, Store.Table table, byte[] key, byte[] value, Store.View saved) {
        if (group <= Catalog.DIRECTORY
                || table != Store.Table.STATE
                || !Arrays.equals(key, Replica.APPLIED_ROW.array())) {
            return;
        }
        byte[] marks = saved.get(table, MARKS_ROW);
        Point point = new Point(group, hex(value), marks == null ? "" : hex(marks));
        Map<String, String> state = new TreeMap<>();
        saved.scan(table, new byte[0], (row, content) -> {
            if (row[0] == OPEN_TICKET) {
                state.put(hex(row), "open");
            } else if (COMPARED.contains(new String(row, UTF_8)) && !Arrays.equals(content, new byte[1])) {
                state.put(new String(row, UTF_8), hex(content));
            }
            return true;
        });
        // Members learn of a new cluster version apart, and may then cut the same bytes into other rows.
        state.put("held", heldIn(saved));
        Map<String, String> first = states.putIfAbsent(point, state);
        if (first != null && !first.equals(state)) {
            throw new AssertionError("two members differ at equal marks: " + point + " has " + first + " and " + state);
        }
    }

    private static String heldIn(Store.View saved) {
        StringBuilder all = new StringBuilder();
        String name = "held";
        for (int next = 1; saved.get(Store.Table.STATE, name.getBytes(UTF_8)) instanceof byte[] row; next++) {
            all.append(hex(row));
            name = "held " + next;
        }
        return all.toString();
    }

    private static String hex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }
}
