package io.landfall.simulator;

import io.landfall.api.DrainRequest;
import io.landfall.api.JoinRequest;
import io.landfall.api.NodeInfo;
import io.landfall.api.ReplaceRequest;
import io.landfall.server.Front;
import io.landfall.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/// Adds and removes nodes as the commands do: asks any running node, again and again, until it sees the result.
final class Operator {
    private static final int MOST_NODES = 11;
    private static final int FEWEST_NODES = 5;
    private static final long RETRY_NANOS = 500_000_000;

    private final World world;
    private final Cluster cluster;
    private final Diary diary;
    private final Consumer<Host> startLater;
    private final List<Host> draining = new ArrayList<>();
    private int joining;

    Operator(World world, Cluster cluster, Diary diary, Consumer<Host> startLater) {
        this.world = world;
        this.cluster = cluster;
        this.diary = diary;
        this.startLater = startLater;
    }

    boolean join() {
        if (cluster.members().size() + joining >= MOST_NODES) {
            return false;
        }
        NodeInfo fresh = cluster.newAddresses();
        add(fresh, front -> front.join(JoinRequest.newBuilder().setNode(fresh).build()));
        return true;
    }

    void replace(Host dead) {
        NodeInfo fresh = cluster.newAddresses();
        add(
                fresh,
                front -> front.replace(ReplaceRequest.newBuilder()
                        .setDead(dead.id())
                        .setReplacement(fresh)
                        .build()));
    }

    boolean isDraining(Host host) {
        return draining.contains(host);
    }

    boolean canSpare(Host host) {
        return !isDraining(host) && cluster.members().size() - draining.size() > FEWEST_NODES;
    }

    boolean drain(Host host) {
        if (!canSpare(host)) {
            return false;
        }
        draining.add(host);
        DrainRequest request =
                DrainRequest.newBuilder().setNode(host.id()).setForce(true).build();
        Runnable over = cluster.beginChange();
        askUntilGranted(front -> front.drain(request), () -> removeOnceSafe(host, over));
        return true;
    }

    private void removeOnceSafe(Host host, Runnable over) {
        boolean retired =
                find(node -> node.getId() == host.id() && node.getRetired()).isPresent();
        if (!retired || host.status().getGroupsHeld() > 0) {
            world.after(RETRY_NANOS / 10, () -> removeOnceSafe(host, over));
            return;
        }
        diary.note("remove the drained node " + host.id());
        diary.count("drained");
        host.machine.losePower();
        cluster.retire(host);
        draining.remove(host);
        over.run();
    }

    private void add(NodeInfo fresh, Function<Front, CompletableFuture<Void>> request) {
        joining++;
        Runnable over = cluster.beginChange();
        askUntilGranted(request, () -> startOnceListed(fresh, over));
    }

    private void startOnceListed(NodeInfo fresh, Runnable over) {
        Optional<NodeInfo> listed = find(node -> node.getPeer().equals(fresh.getPeer()));
        if (listed.isEmpty()) {
            world.after(RETRY_NANOS / 10, () -> startOnceListed(fresh, over));
            return;
        }
        startLater.accept(cluster.add(listed.get().getId()));
        joining--;
        over.run();
    }

    private Optional<NodeInfo> find(Predicate<NodeInfo> which) {
        return cluster.running().stream()
                .flatMap(host -> host.status().getNodesList().stream())
                .filter(which)
                .findFirst();
    }

    private void askUntilGranted(Function<Front, CompletableFuture<Void>> request, Runnable granted) {
        ask(request, new AtomicBoolean(), granted);
    }

    private void ask(Function<Front, CompletableFuture<Void>> request, AtomicBoolean answered, Runnable granted) {
        if (answered.get()) {
            return;
        }
        if (!cluster.running().isEmpty()) {
            var _ = request.apply(world.pick(cluster.running()).front()).thenRun(() -> {
                if (!answered.getAndSet(true)) {
                    world.after(0, granted);
                }
            });
        }
        world.after(RETRY_NANOS, () -> ask(request, answered, granted));
    }
}
