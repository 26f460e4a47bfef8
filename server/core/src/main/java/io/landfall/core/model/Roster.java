package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// The groups of a convoy, which one node leads and whose shares of a block count together or not at all.
///
/// @param voters the nodes that vote in every one of the groups
/// @param terms for each group, the only term in which it logs shares. Kept in the order of the groups
public record Roster(ConvoyId id, List<Integer> voters, Map<Integer, Integer> terms) {
    public Roster {
        voters = List.copyOf(voters);
        terms = Collections.unmodifiableMap(new TreeMap<>(terms));
    }

    public Set<Integer> groups() {
        return terms.keySet();
    }

    /// 0 for a group that is not in it.
    public int termOf(int group) {
        return terms.getOrDefault(group, 0);
    }

    public Encoder write(Encoder out) {
        id.write(out).integers(voters).number(terms.size());
        terms.forEach((group, term) -> out.number(group).number(term));
        return out;
    }

    public static Roster read(Decoder in) {
        ConvoyId id = ConvoyId.read(in);
        List<Integer> voters = in.integers();
        Map<Integer, Integer> terms = new TreeMap<>();
        for (int left = in.integer(); left > 0; left--) {
            terms.put(in.integer(), in.integer());
        }
        return new Roster(id, voters, terms);
    }
}
