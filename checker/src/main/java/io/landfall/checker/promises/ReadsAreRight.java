package io.landfall.checker.promises;

import io.landfall.api.Entry;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Facts;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

final class ReadsAreRight extends Promise {
    private static final int DEFAULT_LIMIT = 1000;

    private record Token(String collection, String text) {}

    ReadsAreRight() {
        super("right-reads", "A read or a page of a scan shows exactly the contents at its revision.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        Map<Token, String> lastKeys = lastKeys(facts);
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
                String after = lastKeys.getOrDefault(
                        new Token(
                                operation.collection(),
                                operation.call().getScan().getPageToken()),
                        "");
                compare(
                        operation,
                        page(operation, order, after),
                        operation.heard().getScan().getEntriesList(),
                        findings);
            }
        }
    }

    /// For each page token, the last key of the page that gave it out.
    private static Map<Token, String> lastKeys(Facts facts) {
        var lastKeys = new HashMap<Token, String>();
        for (Operation operation : facts.operations()) {
            ScanResponse page = operation.heard().getScan();
            if (!page.getNextPageToken().isEmpty() && page.getEntriesCount() > 0) {
                lastKeys.put(
                        new Token(operation.collection(), page.getNextPageToken()),
                        page.getEntriesList().getLast().getKey());
            }
        }
        return lastKeys;
    }

    /// A page that has a successor may be short. The last page must hold all that is left.
    private static List<Entry> page(Operation scan, CommitOrder order, String after) {
        ScanRequest request = scan.call().getScan();
        ScanResponse response = scan.heard().getScan();
        long limit = request.getLimit() == 0 ? DEFAULT_LIMIT : Integer.toUnsignedLong(request.getLimit());
        String from = Collections.max(List.of(request.getPrefix(), request.getStart(), after), CommitOrder.KEY_ORDER);
        return order.keys().tailSet(from, !from.equals(after)).stream()
                .takeWhile(key -> key.startsWith(request.getPrefix()))
                .takeWhile(
                        key -> request.getEnd().isEmpty() || CommitOrder.KEY_ORDER.compare(key, request.getEnd()) < 0)
                .map(key -> order.entryAt(key, response.getRevision()))
                .filter(entry -> entry.getRevision() > 0)
                .limit(
                        response.getNextPageToken().isEmpty() && response.getEntriesCount() <= limit
                                ? response.getEntriesCount() + 1
                                : Math.clamp(response.getEntriesCount(), 1, limit))
                .toList();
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
}
