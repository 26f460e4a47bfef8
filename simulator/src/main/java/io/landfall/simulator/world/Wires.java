package io.landfall.simulator.world;

import io.landfall.simulator.world.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// The network between the machines, and its faults. Without faults it delivers everything, in order.
public final class Wires {
    /// The chance of each mishap, for each message.
    ///
    /// @param straggling a straggler arrives up to `longestDelay` late, after messages that were sent later
    public record Weather(double loss, double duplication, double straggling, Duration longestDelay) {
        public static final Weather CALM = new Weather(0, 0, 0, Duration.ofMillis(1));
    }

    private static final Duration SHORTEST_STRAGGLE = Duration.ofNanos(500_000);
    private static final long REFUSAL_INTERVAL_NANOS = 200_000_000;

    private static final class Link {
        boolean cut;
        long delayNanos;
        long lastArrivalNanos;
        long nextRefusalNanos;
    }

    private final World world;
    private final Map<Integer, Machine> machines = new TreeMap<>();
    private final Map<Integer, Link> links = new HashMap<>();
    private Weather weather = Weather.CALM;

    Wires(World world) {
        this.world = world;
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    /// Loses all that goes this one way.
    public void cut(int from, int to) {
        link(from, to).cut = true;
    }

    public void cutBothWays(int one, int other) {
        cut(one, other);
        cut(other, one);
    }

    public void isolate(int node) {
        machines.keySet().forEach(other -> cutBothWays(node, other));
    }

    /// Slows this one way, and keeps its order.
    public void delay(int from, int to, Duration delay) {
        link(from, to).delayNanos = delay.toNanos();
    }

    /// Ends all cuts and delays. The weather stays.
    public void heal() {
        for (Link link : links.values()) {
            link.cut = false;
            link.delayNanos = 0;
        }
    }

    /// Tells a node that another's connection closed, whether or not that one has gone.
    public void hintDisconnected(int told, int gone) {
        if (told == gone || link(gone, told).cut) {
            return;
        }
        world.after(latencyNanos(), () -> {
            Machine machine = machines.get(told);
            if (machine != null && machine.isUp()) {
                machine.process().endpoint().disconnected(gone);
            }
        });
    }

    boolean join(int one, int other) {
        Machine machine = machines.get(other);
        return machine != null && machine.isUp() && !link(one, other).cut && !link(other, one).cut;
    }

    void connect(Machine machine) {
        machines.put(machine.node(), machine);
    }

    void announceDeath(int node) {
        machines.keySet().forEach(other -> hintDisconnected(other, node));
    }

    void carry(int from, int to, List<Message> frame) {
        frame.forEach(message -> world.record(Arrays.hashCode(message.bytes())));
        if (from == to) {
            frame.forEach(message -> deliver(from, to, message));
            return;
        }
        Link link = link(from, to);
        if (link.cut) {
            return;
        }
        long now = world.nowNanos();
        link.lastArrivalNanos = Math.max(link.lastArrivalNanos, now + link.delayNanos + latencyNanos());
        world.after(link.lastArrivalNanos - now, () -> frame.forEach(message -> weather(from, to, message)));
    }

    private void weather(int from, int to, Message message) {
        if (world.chance(weather.loss)) {
            return;
        }
        if (world.chance(weather.duplication)) {
            straggle(from, to, message);
        }
        if (world.chance(weather.straggling)) {
            straggle(from, to, message);
        } else {
            deliver(from, to, message);
        }
    }

    private void straggle(int from, int to, Message message) {
        world.after(world.nanosBetween(SHORTEST_STRAGGLE, weather.longestDelay), () -> deliver(from, to, message));
    }

    private void deliver(int from, int to, Message message) {
        Machine machine = machines.get(to);
        if (machine == null) {
            return;
        }
        if (machine.isUp()) {
            machine.process().endpoint().receive(from, message);
            return;
        }
        Link link = link(from, to);
        if (machine.refusesConnections && world.nowNanos() >= link.nextRefusalNanos) {
            link.nextRefusalNanos = world.nowNanos() + REFUSAL_INTERVAL_NANOS;
            hintDisconnected(from, to);
        }
    }

    private long latencyNanos() {
        return world.random().nextLong(50_000, 1_000_000);
    }

    private Link link(int from, int to) {
        return links.computeIfAbsent(from << 16 | to, _ -> new Link());
    }
}
