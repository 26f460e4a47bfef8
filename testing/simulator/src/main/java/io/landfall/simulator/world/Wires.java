package io.landfall.simulator.world;

import io.landfall.replication.member.RaftObservation;
import io.landfall.replication.net.Hello;
import io.landfall.replication.net.Network;
import io.landfall.replication.net.Network.Channel;
import io.landfall.simulator.world.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The network between the machines' sites, and its faults. Without faults it delivers everything, in order.
public final class Wires {
    /// The chance of each mishap, for each message.
    ///
    /// @param straggling a straggler arrives up to `longestDelay` late, after messages that were sent later
    public record Weather(double loss, double duplication, double straggling, Duration longestDelay) {
        public static final Weather CALM = new Weather(0, 0, 0, Duration.ofMillis(1));
    }

    private static final Duration SHORTEST_STRAGGLE = Duration.ofNanos(500_000);
    private static final long TCP_TIMEOUT_NANOS = 200_000_000;
    private static final long REFUSAL_INTERVAL_NANOS = 200_000_000;

    private static final class Link {
        boolean cut;
        boolean barred;
        long delayNanos;
        double loss;
        long sent;
        long resent;
        long lastArrivalNanos;
        long nextRefusalNanos;
    }

    private record Muted(int group, int from, int to) {}

    private final World world;
    /// The latest at each site.
    private final Map<Integer, Machine> machines = new TreeMap<>();
    private final List<Machine> everyMachine = new ArrayList<>();
    private final Map<String, Machine> byAddress = new HashMap<>();
    private final Map<Integer, Link> links = new HashMap<>();
    private final Set<Integer> unplugged = new HashSet<>();
    private final Set<Muted> muted = new HashSet<>();
    private final long[] carried = new long[Channel.values().length];
    private Weather weather = Weather.CALM;
    private boolean sparesProbes;
    private boolean losesDetours;
    private boolean losesCatchUps;

    Wires(World world) {
        this.world = world;
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    /// How many messages have been sent on the channel.
    public long sentOn(Channel channel) {
        return carried[channel.ordinal()];
    }

    /// Loses all that goes this one way.
    public void cut(int from, int to) {
        link(from, to).cut = true;
    }

    /// As a firewall does, stops the connections that one site opens to the other, and not those that it accepts. A cut
    /// stops both, since each needs acknowledgements.
    public void barConnections(int from, int to) {
        link(from, to).barred = true;
    }

    /// Loses one group's Raft messages this one way, and no others. [#heal] does not end that.
    public void mute(int group, int from, int to) {
        muted.add(new Muted(group, from, to));
    }

    public void unmute(int group) {
        muted.removeIf(each -> each.group == group);
    }

    public void unmuteAll() {
        muted.clear();
    }

    public void cutBothWays(int one, int other) {
        cut(one, other);
        cut(other, one);
    }

    public void isolate(int node) {
        machines.keySet().forEach(other -> cutBothWays(node, other));
    }

    /// Isolates a site until it is plugged in again. [#heal] does not do that.
    public void unplug(int site) {
        unplugged.add(site);
    }

    public void plugIn(int site) {
        unplugged.remove(site);
    }

    /// Slows this one way, and keeps its order.
    public void delay(int from, int to, Duration delay) {
        link(from, to).delayNanos = delay.toNanos();
    }

    /// From now on delays spare the probes, so a late node is not shunned. That is also so if two others already are.
    public void spareProbes() {
        sparesProbes = true;
    }

    /// From now on no message gets round a cut, as when no search finds a path.
    public void loseDetours() {
        losesDetours = true;
    }

    /// While this is so, a node that has fallen behind stays so.
    public void loseCatchUps(boolean loses) {
        losesCatchUps = loses;
    }

    /// This one way loses that share of its packets. As under TCP, that shows as delays and in a count of resends.
    public void lose(int from, int to, double share) {
        link(from, to).loss = share;
    }

    Network.Packets packets(int from, int to) {
        Link link = link(from, to);
        return new Network.Packets(link.sent, link.resent);
    }

    /// Ends all cuts, delays and losses. The weather stays.
    public void heal() {
        for (Link link : links.values()) {
            link.cut = false;
            link.barred = false;
            link.delayNanos = 0;
            link.loss = 0;
        }
    }

    /// Tells the node at one site that the connection of the node at another closed, whether or not that one has
    /// gone.
    public void hintDisconnected(int told, int gone) {
        Machine toldMachine = machines.get(told);
        Machine goneMachine = machines.get(gone);
        if (toldMachine != null && goneMachine != null) {
            hintDisconnected(
                    toldMachine,
                    gone,
                    goneMachine.isUp() ? goneMachine.process().endpoint().self() : gone);
        }
    }

    private void hintDisconnected(Machine told, int goneSite, int goneNode) {
        if (told.node() != goneSite && goneNode >= 0 && !isCut(goneSite, told.node())) {
            world.after(latencyNanos(), () -> {
                if (told.isUp()) {
                    told.process().endpoint().disconnected(goneNode);
                }
            });
        }
    }

    boolean allowsConnection(int from, int to) {
        return !isCut(from, to) && !isCut(to, from) && !link(from, to).barred;
    }

    void connect(Machine machine) {
        machines.put(machine.node(), machine);
        everyMachine.add(machine);
    }

    void assign(String address, Machine machine) {
        byAddress.put(address, machine);
        machines.put(machine.node(), machine);
    }

    @Nullable
    Machine at(@Nullable String address) {
        return byAddress.get(address);
    }

    @Nullable
    Machine at(int site) {
        return machines.get(site);
    }

    void announceDeath(SimulatedNetwork dead) {
        for (Machine told : everyMachine) {
            if (told.isUp() && !isCut(dead.site(), told.node())) {
                SimulatedProcess process = told.process();
                for (Hello hello : dead.hellosTo(told)) {
                    process.after(
                            transitNanos(dead.site(), told.node()) + 1,
                            () -> process.endpoint().handshakes().disconnected(hello));
                }
                hintDisconnected(told, dead.site(), dead.self());
            }
        }
    }

    /// How long something that is sent now takes to arrive, behind all that was sent before it.
    long transitNanos(int from, int to) {
        Link link = link(from, to);
        long now = world.nowNanos();
        long nanos = link.delayNanos + latencyNanos();
        link.sent++;
        if (link.loss > 0 && world.chance(link.loss)) {
            link.resent++;
            nanos += world.chance(link.loss) ? TCP_TIMEOUT_NANOS : 2 * nanos;
        }
        link.lastArrivalNanos = Math.max(link.lastArrivalNanos, now + nanos);
        return link.lastArrivalNanos - now;
    }

    void carry(SimulatedNetwork from, Connection.@Nullable Session session, Machine to, List<Message> frame) {
        for (Message message : frame) {
            world.record(Arrays.hashCode(message.bytes()));
            carried[message.channel().ordinal()]++;
        }
        if (!isCut(from.site(), to.node()) && !link(from.site(), to.node()).barred) {
            Predicate<Message> isSpared = message -> sparesProbes && message.channel() == Channel.PROBE;
            world.after(
                    transitNanos(from.site(), to.node()),
                    () -> frame.stream()
                            .filter(isSpared.negate())
                            .forEach(message -> weather(from, session, to, message)));
            if (sparesProbes) {
                world.after(
                        latencyNanos(),
                        () -> frame.stream().filter(isSpared).forEach(message -> deliver(from, session, to, message)));
            }
        }
    }

    private void weather(SimulatedNetwork from, Connection.@Nullable Session session, Machine to, Message sent) {
        Message message = muted.isEmpty() ? sent : withoutMutedGroups(sent, from.site(), to.node());
        if (message == null) {
            return;
        }
        if (world.chance(weather.loss)
                || (losesDetours && message.channel() == Channel.DETOUR)
                || (losesCatchUps && message.channel() == Channel.CATCH_UP)) {
            return;
        }
        if (world.chance(weather.duplication)) {
            straggle(from, session, to, message);
        }
        if (world.chance(weather.straggling)) {
            straggle(from, session, to, message);
        } else {
            deliver(from, session, to, message);
        }
    }

    private @Nullable Message withoutMutedGroups(Message message, int from, int to) {
        byte[] left = RaftObservation.without(
                group -> muted.contains(new Muted(group, from, to)), message.channel(), message.key(), message.bytes());
        return left == null
                ? null
                : new Message(message.toNode(), message.fromLoop(), message.channel(), message.key(), left);
    }

    private void straggle(SimulatedNetwork from, Connection.@Nullable Session session, Machine to, Message message) {
        world.after(
                world.nanosBetween(SHORTEST_STRAGGLE, weather.longestDelay), () -> deliver(from, session, to, message));
    }

    /// A message may outlive the process that sent it, and reach a later run of the node that it was for.
    private void deliver(SimulatedNetwork from, Connection.@Nullable Session session, Machine to, Message message) {
        if (to.isUp()) {
            to.process().endpoint().receive(from.self(), session, message);
            return;
        }
        Link link = link(from.site(), to.node());
        if (to.refusesConnections && world.nowNanos() >= link.nextRefusalNanos && !isCut(to.node(), from.site())) {
            link.nextRefusalNanos = world.nowNanos() + REFUSAL_INTERVAL_NANOS;
            world.after(latencyNanos(), () -> from.disconnected(message.toNode()));
        }
    }

    private long latencyNanos() {
        return world.random().nextLong(50_000, 1_000_000);
    }

    private boolean isCut(int from, int to) {
        return link(from, to).cut || (!unplugged.isEmpty() && (unplugged.contains(from) || unplugged.contains(to)));
    }

    private Link link(int from, int to) {
        return links.computeIfAbsent(from << 16 | to, _ -> new Link());
    }
}
