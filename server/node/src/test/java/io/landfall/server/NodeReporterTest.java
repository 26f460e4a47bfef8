package io.landfall.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.Groups;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Whether node 4, which hears its leader, may renew its lease and say that it has saved the catalog.
class NodeReporterTest {
    private static final int GROUP = Catalog.DIRECTORY;
    private static final int SELF = 4;
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2, 3, 4);
    private static final List<Integer> FIRST = List.of(5, 1, 2, 3, 4);
    private static final List<Integer> SECOND = List.of(5, 6, 2, 3, 4);

    private Catalog catalog =
            Catalog.founded(FOUNDERS.stream().map(NodeReporterTest::node).toList(), 1);

    private boolean behind = true;

    @Test
    void aFollowerIsExcusedTheMoveUnderWayButNoEarlierOne() {
        move(FIRST);
        assertThat(hasMissed(FOUNDERS, List.of())).isFalse();

        catalog = catalog.with(List.of(new Catalog.Settled(GROUP)));
        move(SECOND);
        assertThat(hasMissed(FOUNDERS, List.of())).isTrue();
        assertThat(hasMissed(FIRST, List.of())).isFalse();
    }

    @Test
    void oneThatIsOnRecordAsUnawareMustNameTheNewMemberUnlessItsGroupHasNoRoom() {
        move(FIRST);
        catalog = catalog.with(List.of(new Catalog.Missed(GROUP, List.of(SELF), List.of(0, 1, 2, 3))));

        assertThat(hasMissed(FOUNDERS, List.of())).isTrue();
        assertThat(hasMissed(FOUNDERS, List.of(5))).isFalse();

        // It may only seem to be level, since it hears its leader late.
        behind = false;
        assertThat(hasMissed(FOUNDERS, List.of())).isTrue();

        // With six voters, its leader adds no member until this node's report has freed a witness.
        move(SECOND);
        List<Integer> six = List.of(0, 1, 2, 3, 4, 5);
        assertThat(hasMissed(six, List.of())).isFalse();
        behind = true;
        assertThat(hasMissed(six, List.of())).isTrue();
    }

    /// Its leader adds no third learner, and may promote none until this node's report has freed a witness.
    @Test
    void orUnlessItsLogNamesThreeOfTheWantedAndHasNoRoomForALearner() {
        move(List.of(3, 4, 5, 6, 7));
        catalog = catalog.with(List.of(new Catalog.Missed(GROUP, List.of(SELF), List.of(0, 1, 2, 3))));
        assertThat(hasMissed(FOUNDERS, List.of(5, 6))).isTrue();

        behind = false;
        assertThat(hasMissed(FOUNDERS, List.of(5, 6))).isFalse();
        assertThat(hasMissed(FOUNDERS, List.of(5))).isTrue();
        assertThat(hasMissed(FOUNDERS, List.of(5, 8))).isTrue();

        move(List.of(8, 4, 5, 6, 7));
        assertThat(hasMissed(FOUNDERS, List.of(5, 6))).isTrue();
    }

    /// Its lease had run out, so a voter may have left with no witness kept.
    @Test
    void soMustOneWhoseRecordWasDroppedBeforeTheMoveHadSettled() {
        move(FIRST);
        catalog = catalog.with(List.of(new Catalog.Missed(GROUP, List.of(SELF), List.of())));
        move(SECOND);

        assertThat(hasMissed(FOUNDERS, List.of())).isTrue();
        assertThat(hasMissed(FIRST, List.of(6))).isFalse();
    }

    @Test
    void aLearnerThatHasMissedItsPromotionMustNameLaterMembersToo() {
        List<Integer> others = List.of(0, 1, 2, 3, 7);
        assertThat(hasMissed(others, List.of(SELF))).isFalse();

        move(FIRST);
        assertThat(hasMissed(others, List.of(SELF))).isTrue();
    }

    private void move(List<Integer> members) {
        Catalog.Group old = catalog.groups().get(GROUP);
        catalog = catalog.with(List.of(new Catalog.Group(GROUP, old.name(), old.birth(), members, 2, old.cell())));
    }

    private boolean hasMissed(List<Integer> voters, List<Integer> learners) {
        List<Integer> none = List.of();
        var status = new Groups.Status(
                GROUP,
                2,
                false,
                1,
                voters,
                voters.size(),
                learners,
                0,
                false,
                behind,
                false,
                false,
                none,
                none,
                none,
                Groups.Blockage.NONE);
        return NodeReporter.hasMissedAMove(SELF, status, catalog);
    }

    private static Catalog.Node node(int id) {
        return new Catalog.Node(id, "", "", "", "m" + id, 0, Catalog.Node.State.ACTIVE);
    }
}
