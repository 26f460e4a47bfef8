package io.landfall.bench.verify;

import io.landfall.api.Entry;
import io.landfall.bench.traffic.Flight.Reading;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/// What the copies of a booking read for its checks, when any of them may be the one that landed.
///
/// @param copies the readings of each, all of the same keys in the same order
record TwinChecks(List<List<Reading>> copies) {
    /// Drops the copies that revisions rule out: of a key's readings, only the newest below the landing can have held.
    ///
    /// @param landedAt a part's revision by its collection, and not positive if the outcome gives none
    TwinChecks possible(ToLongFunction<String> landedAt) {
        return new TwinChecks(copies.stream()
                .filter(copy ->
                        IntStream.range(0, copy.size()).allMatch(nth -> mayHaveHeld(copy.get(nth), nth, landedAt)))
                .toList());
    }

    private boolean mayHaveHeld(Reading reading, int nth, ToLongFunction<String> landedAt) {
        long landing = landedAt.applyAsLong(reading.collection());
        long own = reading.entry().getRevision();
        if (landing <= 0 || !isNumbered(reading.entry())) {
            return true;
        }
        return own < landing
                && entries(nth).stream()
                        .filter(TwinChecks::isNumbered)
                        .noneMatch(other -> other.getRevision() > own && other.getRevision() < landing);
    }

    private static boolean isNumbered(Entry entry) {
        return entry.getRevision() != 0 && !entry.getProvisional();
    }

    /// Keys are judged one by one. That shows that one copy's checks all held only if the copies differ in at most one.
    boolean canBeJudged() {
        return IntStream.range(0, copies.getFirst().size())
                        .filter(nth -> entries(nth).size() > 1)
                        .count()
                <= 1;
    }

    /// The different things that were read for one check.
    List<Entry> entries(int nth) {
        return copies.stream().map(copy -> copy.get(nth).entry()).distinct().toList();
    }
}
