package io.landfall.server.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.Groups.Departure;
import io.landfall.replication.Groups.Whereabouts;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// Whom a cold start with a lost disk must hear from, besides the members that it knows.
class FormerVotersTest {
    private final FormerVoters formerVoters = new FormerVoters();
    private Catalog catalog = Catalog.founded(
                    IntStream.range(0, 5).mapToObj(FormerVotersTest::node).toList(), 1)
            .with(List.of(node(5)));

    @Test
    void theNodeThatWasDroppedLastMayStillVote() {
        place(1, 2, 3, 4, 5);
        place(0, 1, 2, 3, 4);
        assertThat(whereabouts())
                .isEqualTo(new Whereabouts(List.of(0, 1, 2, 3, 4), List.of(new Departure(5, true, List.of())), true));
    }

    @Test
    void havingTakenPartDoesNotShowThatANodeHasLeftIfItHasBeenAMemberTwice() {
        place(1, 2, 3, 4, 5);
        place(0, 1, 2, 3, 4);
        place(1, 2, 3, 4, 5);
        assertThat(whereabouts().dropped()).containsExactly(new Departure(0, false, List.of()));
    }

    @Test
    void aNodeThatIsPlacedForTheFirstTimeIsANewcomer() {
        place(1, 2, 3, 4, 5);
        assertThat(whereabouts().dropped()).containsExactly(new Departure(0, true, List.of(5)));
    }

    /// As after two replacements at once.
    @Test
    void everyNodeThatWasDroppedMayVoteUntilTheGroupHasSettled() {
        log(node(6));
        place(1, 2, 3, 4, 5);
        place(2, 3, 4, 5, 6);
        assertThat(whereabouts().dropped())
                .containsExactly(new Departure(0, true, List.of(5, 6)), new Departure(1, true, List.of(6)));

        log(new Catalog.Settled(Catalog.DIRECTORY));
        assertThat(whereabouts().dropped()).isEmpty();
    }

    /// It takes a second or two of CPU. Work that grew with the cube of the swaps would take minutes.
    @Test
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLongHistoryInWhichAGroupNeverSettledIsSoonGoneThrough() {
        long beganNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int fresh = 6; fresh < 6000; fresh++) {
            log(node(fresh));
            place(0, 1, 2, 3, fresh);
        }
        assertThat(whereabouts().dropped()).hasSize(5994).endsWith(new Departure(5998, true, List.of(5999)));
        assertThat(Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beganNanos))
                .isLessThan(Duration.ofSeconds(30));
    }

    /// See "The first start after an upgrade" among the known issues. Format 5 has no event for a move
    /// that has settled, so node 5 may have left years ago.
    @Test
    void knownIssueAHistoryOfFormat5StillNamesANodeThatLeftLongAgo() {
        place(1, 2, 3, 4, 5);
        place(0, 1, 2, 3, 4);
        List<Departure> dropped = whereabouts().dropped();
        assertThatThrownBy(() -> assertThat(dropped).isEmpty()).isInstanceOf(AssertionError.class);
    }

    @Test
    void nobodyWaitsForARetiredNode() {
        place(1, 2, 3, 4, 5);
        log(new Catalog.Node(0, "host0:1", "host0:2", "", "host0", 0, Catalog.Node.State.RETIRED));
        assertThat(whereabouts()).isEqualTo(new Whereabouts(List.of(1, 2, 3, 4, 5), List.of(), true));
    }

    @Test
    void aRemovedGroupIsNowhereSoThatNoOldCopyConfirmsItself() {
        Catalog.Group any = requireNonNull(catalog.group(Catalog.DIRECTORY));
        int id = catalog.groups().size();
        log(new Catalog.Group(id, "orders", any.birth(), any.members(), 1, any.cell()));
        log(new Catalog.Dropped(id, 1));
        assertThat(formerVoters.whereabouts(id, catalog, false)).isPresent();

        log(new Catalog.Removed(id));
        assertThat(formerVoters.whereabouts(id, catalog, false)).isEmpty();
    }

    private Whereabouts whereabouts() {
        return formerVoters.whereabouts(Catalog.DIRECTORY, catalog, true).orElseThrow();
    }

    private void place(Integer... members) {
        Catalog.Group old = requireNonNull(catalog.group(Catalog.DIRECTORY));
        log(new Catalog.Group(old.id(), old.name(), old.birth(), List.of(members), 1, old.cell()));
    }

    private void log(Catalog.Event event) {
        formerVoters.note(List.of(event), catalog);
        catalog = catalog.with(List.of(event));
    }

    private static Catalog.Node node(int id) {
        return new Catalog.Node(id, "host" + id + ":1", "host" + id + ":2", "", "host" + id);
    }
}
