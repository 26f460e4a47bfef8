package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.GroupStatus;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.Retention;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A new retention holds everywhere within 10 s. Ten of these fifteen nodes have no member of the directory. All
/// times are simulated.
class NewRetentionTest {
    private static final Duration PROMISED = Duration.ofSeconds(10);
    private static final Duration A_WHILE = Duration.ofSeconds(20);
    private static final int NODES = 15;
    private static final int NAMES = 150;

    private final World world = new World(1);
    private final Plan plan = new Plan(
            NODES,
            NODES,
            List.of(),
            0,
            0,
            0,
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            1 << 20,
            NodeSettings.defaults(),
            true);
    private final SimulatedCluster cluster = new SimulatedCluster(world, plan);
    private final Calls calls =
            new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));

    @BeforeEach
    void form() {
        cluster.members().forEach(Host::start);
        world.runFor(A_WHILE);
    }

    /// The call meets the nodes' periodic reports at different moments.
    @ParameterizedTest
    @ValueSource(ints = {0, 1_700, 3_400})
    void aShorterOneExpiresOldNamesInEveryShard(int laterMillis) {
        world.runFor(Duration.ofMillis(laterMillis));
        long old = nowMillis() - 5_000;
        keepOutcomes(1);
        world.runFor(PROMISED);

        assertThat(cluster.members())
                .allMatch(host -> host.status().getRetention().getOutcomes().getSeconds() == 1);
        assertThat(lookUpNamesOf(old, _ -> true)).allMatch(NewRetentionTest::hasExpired);
    }

    @Test
    void aLongerOneAlsoStopsTheShardsThatCannotHearOfIt() {
        keepOutcomes(1);
        world.runFor(A_WHILE);
        List<Integer> directory = directory().getVotersList();
        Predicate<Host> elsewhere = host -> !directory.contains(host.id());
        cluster.members().stream()
                .filter(elsewhere)
                .forEach(host -> directory.forEach(member -> world.wires().cutBothWays(member, host.id())));
        keepOutcomes(3_600);

        assertNothingExpiresOnceThePromisedTimeIsOver(elsewhere);
    }

    @Test
    void withoutTheDirectoryPruningStops() {
        keepOutcomes(1);
        world.runFor(A_WHILE);
        List<Integer> lost = directory().getVotersList().stream()
                .filter(member -> member != directory().getLeader())
                .limit(3)
                .toList();
        lost.forEach(member -> cluster.host(member).machine.losePower());

        assertNothingExpiresOnceThePromisedTimeIsOver(host -> !lost.contains(host.id()));
    }

    private void assertNothingExpiresOnceThePromisedTimeIsOver(Predicate<Host> reachable) {
        long expired = nowMillis() - 10_000;
        long lastToExpire = nowMillis() + PROMISED.toMillis() - 1_000;
        world.runFor(PROMISED.plus(A_WHILE));

        assertThat(lookUpNamesOf(expired, reachable)).anyMatch(NewRetentionTest::hasExpired);
        assertThat(lookUpNamesOf(lastToExpire, reachable)).noneMatch(NewRetentionTest::hasExpired);
    }

    private void keepOutcomes(int seconds) {
        var set = cluster.host(directory().getLeader())
                .nodeService()
                .retain(Retention.newBuilder()
                        .setOutcomes(Durations.fromSeconds(seconds))
                        .build());
        assertThat(world.runUntil(set::isDone, A_WHILE)).isTrue();
        assertThat(set).isCompleted();
    }

    /// So many that each shard has some, asked of these nodes in turn.
    private List<Answer> lookUpNamesOf(long millis, Predicate<Host> via) {
        List<Host> hosts = cluster.members().stream().filter(via).toList();
        List<Answer> answers = new ArrayList<>();
        for (int name = 0; name < NAMES; name++) {
            String id = new UUID(millis << 16 | 0x7000, Long.MIN_VALUE | name).toString();
            Call.Builder call =
                    Call.newBuilder().setLookup(OutcomeRequest.newBuilder().setId(id));
            calls.send(hosts.get(name % hosts.size()), call.setDeadlineMillis(2_000), it -> answers.add(it.heard()));
        }
        assertThat(world.runUntil(() -> answers.size() == NAMES, A_WHILE)).isTrue();
        return answers;
    }

    private static boolean hasExpired(Answer answer) {
        return answer.getFailure().getMessage().contains("expired");
    }

    private long nowMillis() {
        return cluster.host(NODES - 1).machine.process().wallMicros() / 1000;
    }

    private GroupStatus directory() {
        return cluster.members().stream()
                .flatMap(host -> host.status().getGroupsList().stream())
                .filter(group -> group.getName().equals("directory/0") && group.hasLeader())
                .findFirst()
                .orElseThrow();
    }
}
