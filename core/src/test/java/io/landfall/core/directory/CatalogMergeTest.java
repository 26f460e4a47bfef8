package io.landfall.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Event;
import io.landfall.core.directory.Catalog.Group;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// The directory has lost the end of its history, and a node's copy still has it.
class CatalogMergeTest {
    private static final List<Integer> NODES = List.of(0, 1, 2, 3, 4);
    private static final Catalog FOUNDED = Catalog.founded(
            IntStream.range(0, 5)
                    .mapToObj(id -> PlacementTest.node(id, "", "m" + id))
                    .toList(),
            1);

    @Test
    void forgottenNodesGroupsAndRevocationsAreGivenBack() {
        List<Event> lost = List.of(PlacementTest.node(5, "", "m5"), collection(2, "a"), new Catalog.Revocation("t"));
        Catalog directory = FOUNDED.with(List.of(new Catalog.Run(0, 9)));
        assertThat(CatalogMerge.missingFrom(directory, FOUNDED.with(lost))).hasValue(lost);
        assertThat(CatalogMerge.missingFrom(directory.with(lost), FOUNDED.with(lost)))
                .hasValue(List.of());
    }

    @Test
    void aNumberOrANameThatWasGivenOutTwiceCannotBeMerged() {
        Catalog cached = FOUNDED.with(List.of(collection(2, "a"), collection(3, "b")));
        assertThat(CatalogMerge.missingFrom(FOUNDED.with(List.of(collection(2, "b"))), cached))
                .isEmpty();
    }

    @Test
    void aHistoryIsNotContinuedFromAnotherOfTheSameLength() {
        CatalogHistory one = new CatalogHistory(List.of(collection(2, "a")));
        CatalogHistory other = new CatalogHistory(List.of(collection(2, "b"), collection(3, "c")));
        assertThat(other.after(one.end())).isEmpty();
        assertThat(one.after(new CatalogHistory(List.of()).end())).hasValue(List.of(collection(2, "a")));
    }

    private static Group collection(int id, String name) {
        return new Group(id, name, new Catalog.Birth(NODES, List.of(1L, 1L, 1L, 1L, 1L), true), NODES, 0, 0);
    }
}
