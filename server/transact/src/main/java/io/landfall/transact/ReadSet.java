package io.landfall.transact;

import io.landfall.api.Check;
import io.landfall.api.Finish;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.RangeCheck;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/// What a run read, and what it expected by hand. The revision of such a check may come from a plain read in
/// that run, or be the same in every run, as one from the application's own caller is.
final class ReadSet {
    /// Revisions above this stand in for writes that have yet to commit.
    private static final long PROVISIONAL = 1L << 62;

    /// An empty key is the whole collection.
    private record Place(String collection, String key) {}

    private final Map<Place, Long> read = new LinkedHashMap<>();
    private final Map<String, List<RangeCheck>> scanned = new LinkedHashMap<>();
    private final List<Dependency> expected = new ArrayList<>();

    /// Where it has read, or tried to, and so may hold turns.
    final Set<String> readIn = new LinkedHashSet<>();

    /// Where it has read or would write. A read that failed may have named no collection at all.
    final Set<String> touched = new LinkedHashSet<>();

    ReadSet(Finish finish) {
        finish.getExpectedList().forEach(part -> checksOf(part, true).forEach(expected::add));
        boolean isListed = finish.getReadsCount() > 0;
        Set<Dependency> byHand = isListed ? Set.of() : Set.copyOf(expected);
        for (Part part :
                isListed ? finish.getReadsList() : finish.getTransaction().getPartsList()) {
            List<Dependency> checks = checksOf(part, isListed || finish.getRun().getWhole())
                    .filter(check -> !byHand.contains(check))
                    .toList();
            checks.forEach(this::add);
            if (part.getRangeChecksCount() > 0) {
                scanned.computeIfAbsent(part.getCollection(), _ -> new ArrayList<>())
                        .addAll(part.getRangeChecksList());
            }
            if (isListed || !checks.isEmpty()) {
                readIn.add(part.getCollection());
            }
        }
        Stream.of(finish.getTransaction().getPartsList(), finish.getReadsList(), finish.getExpectedList())
                .flatMap(List::stream)
                .filter(part -> !part.equals(partIn(part.getCollection()).build()))
                .forEach(part -> touched.add(part.getCollection()));
    }

    private static Stream<Dependency> checksOf(Part part, boolean withWhole) {
        return Stream.concat(
                part.getChecksList().stream()
                        .filter(check -> !check.getInserts())
                        .map(check -> new Dependency(part.getCollection(), check.getKey(), check.getRevision())),
                withWhole && part.hasRevision()
                        ? Stream.of(new Dependency(part.getCollection(), "", part.getRevision()))
                        : Stream.empty());
    }

    void add(Dependency seen) {
        read.put(new Place(seen.collection(), seen.key()), seen.revision());
    }

    boolean hasRead(String collection, String key) {
        return !key.isEmpty() && read.containsKey(new Place(collection, key));
    }

    /// Whether the key of an insert may come from a read: one in this run, or one that it checks by hand.
    boolean dependsOnAnything() {
        return !read.isEmpty() || !scanned.isEmpty() || !expected.isEmpty();
    }

    /// Whether it saw a write that had not committed.
    boolean hasProvisionalValue() {
        return read.values().stream().anyMatch(revision -> revision > PROVISIONAL);
    }

    /// Whether it takes a transaction to show that all of it held together.
    boolean isMoreThanOneRead() {
        return read.size() > 1
                || !scanned.isEmpty()
                || reads().anyMatch(seen -> seen.key().isEmpty())
                || unreadExpected().findAny().isPresent();
    }

    Stream<Dependency> reads() {
        return read.entrySet().stream()
                .map(seen ->
                        new Dependency(seen.getKey().collection(), seen.getKey().key(), seen.getValue()));
    }

    private Stream<Dependency> unreadExpected() {
        return expected.stream().filter(check -> !hasRead(check.collection(), check.key()));
    }

    /// Parts that check all of it, and do nothing else. Of several revisions of a collection, the oldest counts.
    List<Part> asChecks() {
        Map<String, Part.Builder> parts = new LinkedHashMap<>();
        Stream.concat(reads(), unreadExpected().distinct()).forEach(check -> {
            Part.Builder part = parts.computeIfAbsent(check.collection(), ReadSet::partIn);
            if (check.key().isEmpty()) {
                part.setRevision(Math.min(check.revision(), part.hasRevision() ? part.getRevision() : Long.MAX_VALUE));
            } else {
                part.addChecks(Check.newBuilder().setKey(check.key()).setRevision(check.revision()));
            }
        });
        scanned.forEach((collection, ranges) ->
                parts.computeIfAbsent(collection, ReadSet::partIn).addAllRangeChecks(ranges));
        return parts.values().stream().map(Part.Builder::build).toList();
    }

    private static Part.Builder partIn(String collection) {
        return Part.newBuilder().setCollection(collection);
    }

    /// The check by hand that made [#asChecks] fail, if one did.
    Optional<Dependency> unreadExpectedBehind(Outcome loss) {
        return oldestBehind(loss, unreadExpected());
    }

    /// The same for the run's own transaction, in which a key that it has read may have no check but that.
    Optional<Dependency> expectedBehind(Outcome loss) {
        return oldestBehind(loss, expected.stream());
    }

    private static Optional<Dependency> oldestBehind(Outcome loss, Stream<Dependency> checks) {
        return checks.filter(check -> check.isBehind(loss)).min(Comparator.comparingLong(Dependency::revision));
    }

    /// The misses of the checks by hand that its own reads disagree with.
    Stream<Long> contradictions() {
        return expected.stream().flatMap(check -> {
            Long seen = check.key().isEmpty() ? null : read.get(new Place(check.collection(), check.key()));
            return seen == null || seen == check.revision() ? Stream.empty() : Stream.of(check.missedAt(seen));
        });
    }

    void leaveOut(Dependency hopeless) {
        expected.removeIf(hopeless::equals);
    }
}
