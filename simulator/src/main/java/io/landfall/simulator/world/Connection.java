package io.landfall.simulator.world;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.simulator.world.SimulatedNetwork.Message;
import io.landfall.simulator.world.SimulatedNetwork.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// One loop's connection to one peer. As a real one does, it opens when there is something to send, stays with the
/// process that welcomed it even if another takes over the address, and is given up after a few seconds of silence.
final class Connection {
    private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(10);
    private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(200);
    private static final long CONNECT_TIMEOUT_NANOS = SECONDS.toNanos(1);
    private static final long SILENCE_NANOS = SECONDS.toNanos(4);
    private static final long NOT_SILENT = -1;

    private record Peer(Machine machine, SimulatedProcess process) {}

    private final World world;
    private final Wires wires;
    private final SimulatedProcess process;
    private final SimulatedNetwork network;
    private final int node;
    /// Frames that wait for the present attempt to connect. They are dropped if it fails.
    private final List<List<Message>> waiting = new ArrayList<>();

    private @Nullable Peer peer;
    private boolean connecting;
    private int attempt;
    private long backoffNanos;
    private long silentSinceNanos = NOT_SILENT;
    private boolean peerIsEmpty;

    Connection(World world, SimulatedProcess process, int node) {
        this.world = world;
        this.wires = world.wires();
        this.process = process;
        this.network = process.endpoint();
        this.node = node;
    }

    void carry(List<Message> frame) {
        Peer open = open();
        if (open != null) {
            wires.carry(network, open.machine, frame);
        } else {
            waiting.add(frame);
        }
    }

    boolean isAnswering() {
        return open() != null ? silentSinceNanos == NOT_SILENT : backoffNanos == 0;
    }

    /// The peer that has welcomed this connection. If there is none, it starts to connect.
    private @Nullable Peer open() {
        if (peer != null) {
            boolean linked = wires.isOpenBothWays(network.site(), peer.machine.node());
            if (linked && !peer.process.hasEnded()) {
                silentSinceNanos = NOT_SILENT;
            } else if (linked && (peer.machine.isUp() || peer.machine.refusesConnections)) {
                end();
                network.disconnected(node);
            } else if (silentSinceNanos == NOT_SILENT) {
                silentSinceNanos = world.nowNanos();
            } else if (world.nowNanos() - silentSinceNanos > SILENCE_NANOS) {
                end();
            }
        }
        if (peer == null && !connecting) {
            connecting = true;
            process.after(backoffNanos, this::connect);
        }
        return peer;
    }

    private void connect() {
        Machine machine = network.machineOf(node);
        if (machine == null) {
            end();
        } else if (!wires.isOpenBothWays(network.site(), machine.node())
                || !(machine.isUp() || machine.refusesConnections)) {
            unlessEnded(CONNECT_TIMEOUT_NANOS, this::end);
        } else if (!machine.isUp()) {
            unlessEnded(wires.transitNanos(machine.node(), network.site()), () -> {
                end();
                network.disconnected(node);
            });
        } else {
            greet(new Peer(machine, machine.process()));
        }
    }

    private void greet(Peer greeted) {
        int greeting = attempt;
        boolean introduce = peerIsEmpty;
        unlessEnded(SILENCE_NANOS, this::end);
        greeted.process.after(wires.transitNanos(network.site(), greeted.machine.node()), () -> {
            Reply reply = greeted.process.endpoint().admit(network, node, introduce);
            if (attempt == greeting) {
                unlessEnded(wires.transitNanos(greeted.machine.node(), network.site()), () -> replied(greeted, reply));
            }
        });
        world.after(MAX_BACKOFF_NANOS, () -> {
            if (attempt == greeting && greeted.process.hasEnded()) {
                unlessEnded(0, this::end);
            }
        });
    }

    private void replied(Peer greeted, Reply reply) {
        peerIsEmpty = reply == Reply.NO_IDENTITY;
        if (reply != Reply.WELCOME) {
            end();
            return;
        }
        attempt++;
        connecting = false;
        peer = greeted;
        backoffNanos = 0;
        waiting.forEach(frame -> wires.carry(network, greeted.machine, frame));
        waiting.clear();
    }

    /// Runs the step later, if the present attempt to connect is still going on.
    private void unlessEnded(long delayNanos, Runnable step) {
        int present = attempt;
        process.after(delayNanos, () -> {
            if (attempt == present) {
                step.run();
            }
        });
    }

    private void end() {
        attempt++;
        connecting = false;
        peer = null;
        silentSinceNanos = NOT_SILENT;
        backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        waiting.clear();
    }
}
