package io.landfall.simulator;

import static io.landfall.api.Call.RequestCase.DECLINE;
import static io.landfall.api.Call.RequestCase.READ;
import static io.landfall.api.Call.RequestCase.RESOLVE;
import static io.landfall.api.Call.RequestCase.SUBMIT;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Check;
import io.landfall.checker.Operation;
import io.landfall.server.CallRunner;
import io.landfall.server.NodeService;
import io.landfall.server.budget.Requester;
import io.landfall.server.calls.ClientCall;
import io.landfall.simulator.world.SimulatedProcess;
import io.landfall.simulator.world.World;
import io.landfall.transact.TurnPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Carries clients' calls to nodes, and records each with its answer, or without one.
final class Calls {
    /// How long past its deadline a client waits for an answer.
    private static final long GRACE_NANOS = 1_000_000_000;

    private static final long RESET_NOTICED_NANOS = 200_000_000;

    private final World world;
    private final SimulatedCluster cluster;
    private final Diary diary;
    private long tags;
    private int open;
    private Predicate<String> isJudged = _ -> true;

    Calls(World world, SimulatedCluster cluster, Diary diary) {
        this.world = world;
        this.cluster = cluster;
        this.diary = diary;
    }

    /// Asks a running node, if there is one.
    void send(Call.Builder call, Consumer<Operation> done) {
        List<Host> running = cluster.answering();
        send(world.pick(running.isEmpty() ? cluster.members() : running), call, done);
    }

    /// For a copy of a finish whose answer nobody goes by. Only its steps are recorded. Its first step of one
    /// kind is held up, as if its node had stalled just then.
    void sendStray(Call.Builder finish) {
        List<Host> running = cluster.answering();
        Exchange stray = exchange(world.pick(running.isEmpty() ? cluster.members() : running), finish, _ -> {});
        stray.heldUp = world.pick(List.of(DECLINE, DECLINE, SUBMIT, RESOLVE, READ));
    }

    void send(Host host, Call.Builder call, Consumer<Operation> done) {
        var _ = exchange(host, call, operation -> {
            diary.add(operation);
            done.accept(operation);
        });
    }

    private Exchange exchange(Host host, Call.Builder call, Consumer<Operation> done) {
        if (call.getDeadlineMillis() == 0) {
            call.setDeadlineMillis(world.pick(List.of(100, 500, 2000, 4000)));
        }
        open++;
        var exchange = new Exchange(host, withCluster(call.setTag(++tags).build(), host), done);
        exchange.start();
        return exchange;
    }

    /// A simulated client knows one cluster only, so its revisions are that one's, unless it says otherwise.
    private static Call withCluster(Call call, Host host) {
        ChangesRequest changes = call.getChanges();
        if (!call.hasChanges() || changes.hasCluster() || !changes.getCursor().isEmpty() || !host.isUp()) {
            return call;
        }
        return call.toBuilder()
                .setChanges(changes.toBuilder().setCluster(host.clusterId()))
                .build();
    }

    /// Leaves the transactions of other collections out of the cluster's stream, since the history lacks their calls.
    void recordStreamOf(List<String> collections) {
        isJudged = collections::contains;
    }

    private Answer judgedPartOf(Answer answer) {
        if (!answer.hasClusterChanges()) {
            return answer;
        }
        var events = answer.getClusterChanges().getEventsList().stream()
                .filter(event -> event.getTransaction().getOutcome().getPartsList().stream()
                        .allMatch(part -> isJudged.test(part.getCollection())))
                .toList();
        return answer.toBuilder()
                .setClusterChanges(
                        answer.getClusterChanges().toBuilder().clearEvents().addAllEvents(events))
                .build();
    }

    /// The checker judges a function's read as the plain one that it stands for, and a check by its revision alone.
    private static Call plain(Call call) {
        Call.Builder plain = call.toBuilder();
        if (call.getRead().hasRun()) {
            plain.setRead(TurnPolicy.plain(call.getRead(), 1));
        } else if (call.hasSubmit()) {
            plain.getSubmitBuilder()
                    .getPartsBuilderList()
                    .forEach(part -> part.getChecksBuilderList().forEach(Check.Builder::clearInserts));
        }
        return plain.build();
    }

    boolean allEnded() {
        return open == 0;
    }

    private long latencyNanos() {
        return world.random().nextLong(50_000, 500_000);
    }

    private final class Exchange {
        private final Host host;
        private final Call call;
        private final Consumer<Operation> done;
        private final long startNanos = world.nowNanos();
        private final List<Call> openSteps = new ArrayList<>(0);
        private Call.@Nullable RequestCase heldUp;
        private int answers;
        private boolean ended;

        Exchange(Host host, Call call, Consumer<Operation> done) {
            this.host = host;
            this.call = call;
            this.done = done;
        }

        void start() {
            if (!host.isUp()) {
                world.after(RESET_NOTICED_NANOS, () -> end(null));
                return;
            }
            SimulatedProcess process = host.machine.process();
            var nodeService = host.nodeService();
            process.after(latencyNanos(), () -> {
                if (call.hasTransact()) {
                    finish(process, nodeService);
                } else {
                    nodeService.call(List.of(call), this::answered);
                }
            });
            watch(process);
        }

        /// It arrives encoded, as in a session. Each of its steps is recorded as a call of its own.
        private void finish(SimulatedProcess process, NodeService node) {
            CallRunner front = node.runnerFor(Requester.NODE);
            CallRunner recording = (steps, answers) -> steps.forEach(step -> {
                Call made = plain(step.message());
                openSteps.add(made);
                Runnable run = () -> front.run(List.of(step), answer -> {
                    if (openSteps.remove(made)) {
                        diary.add(new Operation(host.id(), startNanos, world.nowNanos(), made, answer.message()));
                    }
                    answers.accept(answer);
                });
                if (made.getRequestCase() == heldUp) {
                    heldUp = null;
                    process.after(world.random().nextLong(GRACE_NANOS / 2), run);
                } else {
                    run.run();
                }
                if (ended) {
                    recordOpenSteps();
                }
            });
            byte[] encoded = call.toByteArray();
            node.withTransact(recording, node.roomFor(Requester.NODE, _ -> true))
                    .run(List.of(ClientCall.decode(encoded, 0, encoded.length)), answer -> answered(answer.message()));
        }

        private void recordOpenSteps() {
            openSteps.forEach(step -> diary.add(new Operation(host.id(), startNanos, world.nowNanos(), step, null)));
            openSteps.clear();
        }

        private void answered(Answer answer) {
            world.after(latencyNanos(), () -> {
                if (++answers > 1 || answer.getTag() != call.getTag()) {
                    throw new AssertionError("a second or mistagged answer to " + call + ": " + answer);
                }
                end(judgedPartOf(answer));
            });
        }

        private void watch(SimulatedProcess process) {
            world.after(RESET_NOTICED_NANOS, () -> {
                if (ended) {
                    return;
                }
                long allowedNanos = (long) (call.getDeadlineMillis() * 1e6 / Nemesis.SLOWEST_CLOCK) + GRACE_NANOS;
                boolean overdue = world.nowNanos() - startNanos > allowedNanos;
                if (overdue && !process.hasEnded() && !process.wasPausedSince(startNanos)) {
                    throw new AssertionError("node " + host.id() + " ran undisturbed, yet never answered " + call);
                }
                if (overdue || process.hasEnded()) {
                    end(null);
                } else {
                    watch(process);
                }
            });
        }

        private void end(@Nullable Answer answer) {
            if (!ended) {
                ended = true;
                open--;
                recordOpenSteps();
                if (call.hasTransact() && answer != null) {
                    diary.count("finish_" + answer.getResponseCase().name().toLowerCase(Locale.ROOT));
                }
                Call recorded = call.getRead().hasRun() ? plain(call) : call;
                done.accept(new Operation(host.id(), startNanos, world.nowNanos(), recorded, answer));
            }
        }
    }
}
