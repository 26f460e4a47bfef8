package io.landfall.core.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.wire.Encoder;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/// The directory has lost the end of its history, and a node's copy still has it.
class CatalogHistoryTest {
    private static final List<Integer> NODES = List.of(0, 1, 2, 3, 4);

    @Test
    void aHistoryIsNotContinuedFromAnotherOfTheSameLength() {
        CatalogHistory one = new CatalogHistory(List.of(collection(2, "a")));
        CatalogHistory other = new CatalogHistory(List.of(collection(2, "b"), collection(3, "c")));
        assertThat(other.after(one.end())).isEmpty();
        assertThat(one.after(new CatalogHistory(List.of()).end())).hasValue(List.of(collection(2, "a")));
    }

    @Test
    void answersToManyNodesShareTheirEvents() {
        CatalogHistory history = new CatalogHistory(List.of());
        CatalogHistory.Position start = history.end();
        for (int run = 0; run < 10_000; run++) {
            history.add(List.of(new Catalog.Run(0, run)));
        }
        assertThat(history.after(start).orElseThrow().getFirst())
                .isSameAs(history.after(start).orElseThrow().getFirst());
    }

    @Test
    void aLongHistoryIsPassedOnInPagesThatFitInAMessage() {
        CatalogHistory full = new CatalogHistory(Collections.nCopies(100_000, collection(2, "c".repeat(128))));
        CatalogHistory copy = new CatalogHistory(List.of());
        while (!copy.end().equals(full.end())) {
            List<Catalog.Event> page = full.after(copy.end()).orElseThrow();
            assertThat(new Encoder().list(page, Catalog.Event::write).size()).isLessThan(4 << 20);
            copy.add(page);
        }
    }

    /// See "The catalog's history grows for ever" among the known issues.
    @Test
    void knownIssueEventsThatLaterOnesHaveReplacedAreAllKept() {
        CatalogHistory history = new CatalogHistory(List.of());
        for (int move = 0; move < 100_000; move++) {
            history.add(List.of(new Group(2, "a", collection(2, "a").birth(), NODES, move % 5, 0)));
        }

        int kept = history.from(0).size();

        assertThatThrownBy(() -> assertThat(kept).isLessThan(100_000)).isInstanceOf(AssertionError.class);
    }

    private static Group collection(int id, String name) {
        return new Group(id, name, new Catalog.Birth(NODES, List.of(1L, 1L, 1L, 1L, 1L), true), NODES, 0, 0);
    }
}
