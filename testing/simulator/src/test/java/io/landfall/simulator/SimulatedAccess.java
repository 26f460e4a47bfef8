package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.BackupRequest;
import io.landfall.api.BackupResponse;
import io.landfall.api.Call;
import io.landfall.api.CreateCollectionRequest;
import io.landfall.api.Outcome;
import io.landfall.api.PreferLeadersRequest;
import io.landfall.api.Retention;
import io.landfall.backup.BackupException;
import io.landfall.backup.ClusterAccess;
import io.landfall.server.NodeService;
import io.landfall.server.budget.Requester;
import io.landfall.server.common.ApiException;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/// Carries a backup's or a restore's calls to a simulated cluster, and runs the world while each one blocks.
final class SimulatedAccess implements ClusterAccess {
    /// Stands for the death of the command.
    static final class Killed extends RuntimeException {}

    private static final int DEADLINE_MILLIS = 1_000;

    private final World world;
    private final SimulatedCluster cluster;
    private final long killAtNanos;

    /// Sees each step of a backup or a restore before it is sent, and may throw [Killed].
    Consumer<BackupRequest.Builder> beforeStep = _ -> {};

    /// May change the answer to each.
    UnaryOperator<BackupResponse> afterStep = UnaryOperator.identity();

    SimulatedAccess(World world, SimulatedCluster cluster, long lifeNanos) {
        this.world = world;
        this.cluster = cluster;
        killAtNanos = world.nowNanos() + lifeNanos;
    }

    @Override
    public BackupResponse step(BackupRequest.Builder request) {
        beforeStep.accept(request);
        return afterStep.apply(ask(node -> node.backup(Requester.NODE, "restorer", request.build(), DEADLINE_MILLIS)));
    }

    @Override
    public Optional<BackupResponse> tryStep(BackupRequest.Builder request) {
        SimulatedAccess brief = new SimulatedAccess(
                world, cluster, Math.min(killAtNanos - world.nowNanos(), DEADLINE_MILLIS * 1_000_000L));
        brief.beforeStep = beforeStep;
        brief.afterStep = afterStep;
        try {
            return Optional.of(brief.step(request));
        } catch (Killed _) {
            return Optional.empty();
        }
    }

    void create(String collection) {
        assertThat(call(Call.newBuilder()
                                .setCreateCollection(
                                        CreateCollectionRequest.newBuilder().setName(collection)))
                        .hasCollection())
                .isTrue();
    }

    @Override
    public void retain(Retention retention) {
        var _ = ask(node -> node.retain(retention));
    }

    @Override
    public void revoke(String tokenId) {
        var _ = ask(node -> node.revoke(tokenId, "", true));
    }

    void preferZones(List<String> zones) {
        var _ = ask(node -> node.preferLeaders(
                PreferLeadersRequest.newBuilder().addAllZones(zones).build()));
    }

    @Override
    public Executor executor() {
        return Runnable::run;
    }

    @Override
    public void sleep(Duration time) {
        world.runFor(time);
    }

    List<Answer> callEach(List<Call> calls) {
        return calls.stream().map(call -> call(call.toBuilder())).toList();
    }

    /// Sends it until it has an answer that is neither pending nor unavailable.
    Answer call(Call.Builder call) {
        return ask(node -> {
            CompletableFuture<Answer> answered = new CompletableFuture<>();
            node.call(List.of(call.setDeadlineMillis(DEADLINE_MILLIS).build()), answer -> {
                if (answer.getFailure().getCode() != Status.Code.UNAVAILABLE.value()
                        && answer.getOutcome().getOutcome() != Outcome.Kind.PENDING) {
                    answered.complete(answer);
                }
            });
            return answered;
        });
    }

    private <T> T ask(Function<NodeService, CompletableFuture<T>> request) {
        while (world.nowNanos() < killAtNanos) {
            CompletableFuture<T> result = new CompletableFuture<>();
            if (!cluster.running().isEmpty()) {
                Host host = world.pick(cluster.running());
                NodeService node = host.nodeService();
                host.machine.process().after(100_000, () -> {
                    var _ = request.apply(node)
                            .handle((value, thrown) ->
                                    thrown == null ? result.complete(value) : result.completeExceptionally(thrown));
                });
            }
            var _ = world.runUntil(
                    result::isDone,
                    Duration.ofNanos(Math.min(killAtNanos - world.nowNanos(), DEADLINE_MILLIS * 1_200_000L)));
            if (result.isCompletedExceptionally()) {
                ApiException refusal = (ApiException) result.exceptionNow();
                switch (Status.fromCodeValue(refusal.toFailure().getCode()).getCode()) {
                    case UNAVAILABLE, RESOURCE_EXHAUSTED, ABORTED -> sleep(Duration.ofMillis(50));
                    case OUT_OF_RANGE -> throw new BackupException.FellBehind();
                    default -> throw refusal;
                }
            } else if (result.isDone()) {
                return result.resultNow();
            }
        }
        throw new Killed();
    }
}
