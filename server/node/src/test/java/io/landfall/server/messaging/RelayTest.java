package io.landfall.server.messaging;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.PacketBudget;
import io.landfall.core.directory.Catalog;
import io.landfall.replication.loop.Loop;
import io.landfall.replication.loop.NettyLoops;
import io.landfall.replication.net.Network;
import io.landfall.server.common.RelaySettings;
import io.landfall.server.messaging.RelayGrid.Stop;
import io.landfall.server.monitoring.ManualLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// 144 nodes on 36 machines in three zones, each sending to every other.
class RelayTest {
    private static final int NODES = 144;
    private static final int PER_MACHINE = 4;
    private static final Catalog CATALOG = Catalog.founded(
            IntStream.range(0, NODES)
                    .mapToObj(id -> new Catalog.Node(id, "api" + id, "peer" + id, "z" + zone(id), "m" + machine(id)))
                    .toList(),
            1);

    private static final Catalog SEPARATE_MACHINES = Catalog.founded(
            IntStream.range(0, NODES)
                    .mapToObj(id -> new Catalog.Node(id, "api" + id, "peer" + id, "z" + id % 3, "m" + id))
                    .toList(),
            40);

    @AutoClose
    private final NettyLoops loops = new NettyLoops(1, NettyLoops.USUAL_BEAT);

    private final List<Wire> wires =
            IntStream.range(0, NODES).mapToObj(Wire::new).toList();
    private BiPredicate<Integer, Integer> isCut = (_, _) -> false;

    @Test
    void everyMessageArrivesOnceAndNoNodeHasManyPeers() {
        assertAllArrive(0, _ -> true);

        assertThat(wires).allMatch(wire -> wire.peers.size() <= 2 * 6 + PER_MACHINE);
        assertThat(wires).filteredOn(wire -> wire.peers.size() > 1).hasSize(NODES / PER_MACHINE);
    }

    @Test
    void betweenSeparateMachinesThereIsOneStopWhichLeadsNothingAndServesBothDirections() {
        BitSet leaders = new BitSet();
        SEPARATE_MACHINES.groups().forEach(group -> leaders.set(group.home()));
        RelayGrid grid = new RelayGrid(SEPARATE_MACHINES.nodes(), leaders);
        Set<Integer> hubs = new HashSet<>();
        for (int from = 0; from < NODES; from++) {
            for (int to = 0; to < from; to++) {
                int hub = grid.nodeAt(Stop.HUB, from, to);
                hubs.add(hub);
                assertThat(grid.nodeAt(Stop.HUB, to, from)).isEqualTo(hub);
                assertThat(grid.nodeAt(Stop.FIRST_PORTER, from, to)).isEqualTo(from);
                assertThat(grid.nodeAt(Stop.LAST_PORTER, from, to)).isEqualTo(to);
            }
        }
        assertThat(hubs).hasSizeGreaterThan(NODES / 3).noneMatch(leaders::get);
    }

    @Test
    void onlyANodeWithMoreLinksThanItsBudgetServesRelaysAndIsAnsweredThatWayUntilItIsLightAgain() {
        ManualLoop loop = new ManualLoop();
        List<Relay> relays = relays(SEPARATE_MACHINES, RelaySettings.whenNeeded(8_000));
        int busy = SEPARATE_MACHINES.groups().getLast().home();
        Runnable askAllAndHear = () -> {
            wires.forEach(wire -> wire.peers.clear());
            for (int other = 0; other < NODES; other++) {
                relays.get(busy).send(loop, other, Network.Channel.APPLICATION, 0, _ -> {});
                relays.get(other).send(loop, busy, Network.Channel.APPLICATION, 0, _ -> {});
            }
            loop.run(PacketBudget.LONGEST_GAP_NANOS);
        };
        askAllAndHear.run();
        assertThat(wires.get(busy).peers).hasSize(NODES - 1);

        IntStream.range(0, 10).forEach(_ -> askAllAndHear.run());
        assertThat(wires.get(busy).peers).hasSizeLessThanOrEqualTo(12);
        assertThat(wires).filteredOn(wire -> wire.peers.contains(busy)).hasSizeLessThanOrEqualTo(12);

        for (int second = 0; second < 5; second++) {
            loop.run(SECONDS.toNanos(1));
            askAllAndHear.run();
        }
        assertThat(wires.get(busy).peers).hasSize(NODES - 1);
        assertThat(wires).filteredOn(wire -> wire.peers.contains(busy)).hasSize(NODES - 1);
    }

    @Test
    void aSmallClusterSendsDirectly() {
        assertAllArrive(NODES, _ -> true);

        assertThat(wires).allMatch(wire -> wire.peers.size() == NODES - 1);
    }

    @Test
    void theLivingReachEachOtherPastDeadPorters() {
        IntPredicate alive = node -> node % 7 != 0 && machine(node) != 20;
        isCut = (from, to) -> !alive.test(from) || !alive.test(to);

        assertAllArrive(0, alive);
    }

    @Test
    void twoZonesNeedNoThirdEvenBeforeItsSilenceIsNoticed() {
        assertAllArrive(0, node -> zone(node) != 1);

        assertThat(wires).flatMap(wire -> wire.peers).noneMatch(node -> zone(node) == 1);
    }

    @Test
    void aBrokenLinkBetweenTwoMachinesPartsNoOthers() {
        Set<Integer> pair = Set.of(2, 14);
        isCut = (from, to) -> machine(from) != machine(to) && pair.containsAll(List.of(machine(from), machine(to)));

        assertAllArrive(0, node -> machine(node) != 2);
    }

    @Test
    void aPorterThatCanBeCalledButCannotSendIsPassedOverWithinTwoSeconds() {
        int mute = 7 * PER_MACHINE + PER_MACHINE - 1;
        ManualLoop loop = new ManualLoop();
        List<Relay> relays = relays(0);
        assertAllArrive(relays, loop, _ -> true);

        isCut = (from, _) -> from == mute;
        sendForTwoSeconds(relays, loop);

        assertAllArrive(relays, loop, node -> node != mute);
    }

    @Test
    void aPorterThatReachesNoOtherMachineIsPassedOverByItsOwn() {
        int porter = 7 * PER_MACHINE + PER_MACHINE - 1;
        ManualLoop loop = new ManualLoop();
        List<Relay> relays = relays(0);
        assertAllArrive(relays, loop, _ -> true);

        isCut = (from, to) -> from == porter && machine(to) != machine(porter);
        sendForTwoSeconds(relays, loop);

        assertAllArrive(relays, loop, node -> node != porter);
    }

    @Test
    void soIsOneThatReachesEveryMachineButItsOwn() {
        int porter = 7 * PER_MACHINE + PER_MACHINE - 1;
        ManualLoop loop = new ManualLoop();
        List<Relay> relays = relays(0);
        assertAllArrive(relays, loop, _ -> true);

        isCut = (from, to) -> from == porter && machine(to) == machine(porter);
        sendForTwoSeconds(relays, loop);

        assertAllArrive(relays, loop, node -> node != porter);
    }

    /// Each sender would otherwise open a connection of its own.
    @Test
    void aMessageForADeadNodeComesBackOneStopAndEndsThere() {
        int dead = 7 * PER_MACHINE;
        isCut = (_, to) -> to == dead;
        List<Relay> relays = relays(0);

        relays.forEach(relay -> relay.send(loops.get(0), dead, Network.Channel.APPLICATION, 0, _ -> {}));

        assertThat(wires).filteredOn(wire -> wire.peers.contains(dead)).hasSizeLessThanOrEqualTo(2 * 6 + PER_MACHINE);
    }

    private static void sendForTwoSeconds(List<Relay> relays, ManualLoop loop) {
        relays.forEach(relay -> relay.listen(Network.Channel.APPLICATION, (_, _, _, _) -> {}));
        for (int second = 0; second < 2; second++) {
            IntStream.range(0, NODES * NODES)
                    .forEach(pair ->
                            relays.get(pair / NODES).send(loop, pair % NODES, Network.Channel.APPLICATION, 0, _ -> {}));
            loop.run(SECONDS.toNanos(1));
        }
    }

    private List<Relay> relays(int relayAbove) {
        return relays(CATALOG, RelaySettings.alwaysAbove(relayAbove));
    }

    private List<Relay> relays(Catalog catalog, RelaySettings settings) {
        return wires.stream()
                .map(wire -> new Relay(wire.self, wire, () -> catalog, settings))
                .toList();
    }

    private void assertAllArrive(int relayAbove, IntPredicate among) {
        assertAllArrive(relays(relayAbove), loops.get(0), among);
    }

    private void assertAllArrive(List<Relay> relays, Loop loop, IntPredicate among) {
        List<Integer> nodes = IntStream.range(0, NODES).filter(among).boxed().toList();
        for (int to : nodes) {
            List<Integer> senders = new ArrayList<>();
            relays.get(to).listen(Network.Channel.APPLICATION, (_, from, key, message) -> {
                assertThat(List.of(key, message.readInt(), message.readableBytes()))
                        .containsExactly(to, from, 0);
                senders.add(from);
            });
            nodes.forEach(from ->
                    relays.get(from).send(loop, to, Network.Channel.APPLICATION, to, out -> out.writeInt(from)));
            assertThat(senders).isEqualTo(nodes);
        }
    }

    private static int machine(int node) {
        return node / PER_MACHINE;
    }

    private static int zone(int node) {
        return machine(node) / 12;
    }

    /// Delivers at once.
    private final class Wire implements Network {
        final int self;
        final Set<Integer> peers = new HashSet<>();
        final Map<Channel, Receiver> receivers = new EnumMap<>(Channel.class);

        Wire(int self) {
            this.self = self;
        }

        @Override
        public void send(Loop from, int toNode, Channel channel, int key, Consumer<ByteBuf> writer) {
            if (toNode != self) {
                peers.add(toNode);
            }
            Receiver receiver = wires.get(toNode).receivers.get(channel);
            if (receiver != null && isAnswering(from, toNode)) {
                ByteBuf message = Unpooled.buffer();
                writer.accept(message);
                receiver.receive(from, self, key, message);
            }
        }

        @Override
        public boolean isAnswering(Loop from, int node) {
            return !isCut.test(self, node);
        }

        @Override
        public void listen(Channel channel, Receiver receiver) {
            receivers.put(channel, receiver);
        }

        @Override
        public void locate(int node, String address) {}
    }
}
