package io.landfall.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.Groups.Tie;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementCountsTest {
    private static final int GROUP = 7;

    private final PlacementCounts ties = new PlacementCounts(0);

    @Test
    void onlyAGroupThatHasLeftAndComeBackIsRepeated() {
        assertThat(afterPlacing(1, 2)).isEqualTo(Tie.NONE);
        assertThat(afterPlacing(0, 2)).isEqualTo(Tie.ONCE);
        assertThat(afterPlacing(0, 3)).isEqualTo(Tie.ONCE);
        assertThat(afterPlacing(1, 3)).isEqualTo(Tie.ONCE);
        assertThat(afterPlacing(0, 3)).isEqualTo(Tie.REPEATED);
        assertThat(afterPlacing(1, 3)).isEqualTo(Tie.REPEATED);
    }

    private Tie afterPlacing(int one, int other) {
        Catalog.Birth birth = new Catalog.Birth(List.of(), List.of(), true);
        ties.note(List.of(new Catalog.Group(GROUP, "orders", birth, List.of(one, other), one, 0)));
        return ties.to(GROUP);
    }
}
