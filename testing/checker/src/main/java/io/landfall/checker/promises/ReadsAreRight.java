package io.landfall.checker.promises;

import static io.landfall.checker.facts.CommitOrder.KEY_ORDER;

import io.landfall.api.Entry;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Facts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

final class ReadsAreRight extends Promise {
    private static final int DEFAULT_LIMIT = 1000;

    private record Token(String collection, String text) {}

    /// Where a page begins: past the last key of the page before, and not past the key that then came next. Keys that
    /// were added in between since then may count to either page.
    private record Boundary(String earliest, String latest) {
        static final Boundary FIRST_PAGE = new Boundary("", "");

        /// Several pages can give out the same token, which must then suit them all.
        Boundary and(Boundary other) {
            return new Boundary(max(earliest, other.earliest), min(latest, other.latest));
        }
    }

    ReadsAreRight() {
        super("right-reads", "A read or a page of a scan shows exactly the contents at its revision.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        Map<Token, Boundary> boundaries = boundaries(facts, findings);
        for (Operation operation : facts.operations()) {
            CommitOrder order = facts.order(operation.collection());
            long revision = Facts.revisionRead(operation).orElse(-1);
            if (revision < 0) {
                continue;
            }
            if (revision > order.last()) {
                findings.require(
                        false,
                        "%s saw revision %s, but the commit order ends at %s",
                        operation,
                        revision,
                        order.last());
            } else if (operation.heard().hasRead()) {
                List<Entry> expected = operation.call().getRead().getKeysList().stream()
                        .map(key -> order.entryAt(key, revision))
                        .toList();
                compare(operation, expected, operation.heard().getRead().getEntriesList(), findings);
            } else if (operation.heard().hasScan()) {
                var token = new Token(
                        operation.collection(), operation.call().getScan().getPageToken());
                List<Entry> expected = page(operation, order, boundaries.getOrDefault(token, Boundary.FIRST_PAGE));
                compare(operation, expected, operation.heard().getScan().getEntriesList(), findings);
            }
        }
    }

    private static Map<Token, Boundary> boundaries(Facts facts, Findings findings) {
        var boundaries = new HashMap<Token, Boundary>();
        for (Operation operation : facts.operations()) {
            ScanResponse page = operation.heard().getScan();
            if (!page.getNextPageToken().isEmpty() && page.getEntriesCount() > 0) {
                String earliest = page.getEntriesList().getLast().getKey() + '\0';
                String latest = entriesFrom(
                                facts.order(operation.collection()), earliest, page.getRevision(), _ -> true)
                        .findFirst()
                        .map(Entry::getKey)
                        .orElse(earliest);
                Boundary all = boundaries.merge(
                        new Token(operation.collection(), page.getNextPageToken()),
                        new Boundary(earliest, latest),
                        Boundary::and);
                findings.require(
                        KEY_ORDER.compare(all.earliest(), all.latest()) <= 0,
                        "%s gave a token that also stands for another place",
                        operation);
            }
        }
        return boundaries;
    }

    /// A page that has a successor may be short. The last page must hold all that is left.
    private static List<Entry> page(Operation scan, CommitOrder order, Boundary boundary) {
        ScanRequest request = scan.call().getScan();
        ScanResponse response = scan.heard().getScan();
        int count = response.getEntriesCount();
        long limit = request.getLimit() == 0 ? DEFAULT_LIMIT : Integer.toUnsignedLong(request.getLimit());
        String begins = count == 0
                ? boundary.latest()
                : max(boundary.earliest(), min(response.getEntries(0).getKey(), boundary.latest()));
        Predicate<String> inRange = key -> key.startsWith(request.getPrefix())
                && (request.getEnd().isEmpty() || KEY_ORDER.compare(key, request.getEnd()) < 0);
        return entriesFrom(
                        order,
                        max(begins, max(request.getPrefix(), request.getStart())),
                        response.getRevision(),
                        inRange)
                .limit(
                        response.getNextPageToken().isEmpty() && count <= limit
                                ? count + 1
                                : Math.clamp(count, 1, limit))
                .toList();
    }

    private static Stream<Entry> entriesFrom(CommitOrder order, String from, long revision, Predicate<String> inRange) {
        return order.keys().tailSet(from, true).stream()
                .takeWhile(inRange)
                .map(key -> order.entryAt(key, revision))
                .filter(entry -> entry.getRevision() > 0);
    }

    private static void compare(Operation operation, List<Entry> expected, List<Entry> actual, Findings findings) {
        int same = 0;
        while (same < expected.size()
                && same < actual.size()
                && expected.get(same).equals(actual.get(same))) {
            same++;
        }
        findings.require(
                same == expected.size() && same == actual.size(),
                "%s has %s as entry %s, instead of %s",
                operation,
                same < actual.size() ? actual.get(same) : "nothing",
                same,
                same < expected.size() ? expected.get(same) : "nothing");
    }

    private static String min(String a, String b) {
        return KEY_ORDER.compare(a, b) <= 0 ? a : b;
    }

    private static String max(String a, String b) {
        return KEY_ORDER.compare(a, b) >= 0 ? a : b;
    }
}
