package io.landfall.server.auth;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.landfall.api.AdminCall;
import io.landfall.api.AdminCallOrBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/// Chooses the old admin calls that are kept, so that nobody can push out a call by making others.
///
/// Each token has an equal share of the room. Within that, its latest call of each method for each collection comes
/// first, then the one before that, and so on.
final class FairSample {
    /// @param rank the lower, the sooner it is kept
    private record Ranked(int index, long rank) {}

    private static final Comparator<Ranked> BEST_FIRST =
            Comparator.comparingLong(Ranked::rank).thenComparingInt(each -> -each.index);

    private FairSample() {}

    /// @param calls the oldest first, as in the result
    static List<AdminCall> of(List<AdminCall> calls, ToIntFunction<AdminCall> size, long mostBytes) {
        int[] sizes = calls.stream().mapToInt(size).toArray();
        Multiset<List<String>> later = HashMultiset.create();
        List<Ranked> byRepeats = new ArrayList<>();
        for (int i = calls.size() - 1; i >= 0; i--) {
            AdminCall call = calls.get(i);
            byRepeats.add(new Ranked(i, later.add(kindOf(call), 1)));
        }
        byRepeats.sort(BEST_FIRST);

        Map<String, Long> bytesByToken = new HashMap<>();
        List<Ranked> byShare = new ArrayList<>();
        for (Ranked each : byRepeats) {
            String token = calls.get(each.index).getBy();
            byShare.add(new Ranked(each.index, bytesByToken.merge(token, (long) sizes[each.index], Long::sum)));
        }
        byShare.sort(BEST_FIRST);

        List<Integer> kept = new ArrayList<>();
        long bytes = 0;
        for (Ranked each : byShare) {
            if ((bytes += sizes[each.index]) <= mostBytes) {
                kept.add(each.index);
            }
        }
        return kept.stream().sorted().map(calls::get).toList();
    }

    /// Calls of one kind are repeats of each other.
    static List<String> kindOf(AdminCallOrBuilder call) {
        return List.of(call.getBy(), call.getMethod(), call.getCollection());
    }
}
