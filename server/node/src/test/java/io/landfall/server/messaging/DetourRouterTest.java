package io.landfall.server.messaging;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.Network;
import io.landfall.server.common.RelaySettings;
import io.landfall.server.monitoring.ManualLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DetourRouterTest {
    private static final int SHARD = 1;

    private final ManualLoop loop = new ManualLoop();
    private final SplittableRandom random = new SplittableRandom(1);
    private List<Peer> peers = List.of();
    private BiPredicate<Integer, Integer> isOpen = (_, _) -> true;
    private BiPredicate<Integer, Integer> isSlow = (_, _) -> false;
    private int sent;

    @Test
    void oneSearchJoinsTwoNodesWheneverAnyPathIsOpenEachWay() {
        int detoured = 0;
        for (int network = 0; network < 500; network++) {
            int size = random.nextInt(3, 13);
            Set<Integer> open = new HashSet<>();
            random.ints(2L * size, 0, size * size).forEach(open::add);
            form(size, (from, to) -> open.contains(from * size + to));
            doubt(0, 1);

            boolean joined = reaches(0, 1) && reaches(1, 0);
            assertThat(arrives(0, 1) && arrives(1, 0))
                    .as("%d nodes with %s", size, open)
                    .isEqualTo(joined);
            detoured += joined && !isOpen.test(0, 1) ? 1 : 0;
            isOpen = (_, _) -> false;
            loop.run(SECONDS.toNanos(10));
        }
        assertThat(detoured).isGreaterThan(50);
    }

    @Test
    void inALargeClusterRepeatedSearchesFindTheOnlyNodeThatJoinsTwoOthers() {
        form(40, (from, to) -> (from > 1 && to > 1) || from == 33 || to == 33);
        for (int search = 0; search < 8; search++) {
            doubt(0, 1);
        }
        assertThat(arrives(0, 1) && arrives(1, 0)).isTrue();
    }

    /// A relayed message crosses up to four links, and a node's porter is the only one that delivers to it.
    @Test
    void noOneBrokenLinkPartsTwoLeadersWhoseMessagesAreRelayed() {
        Catalog catalog = Catalog.founded(
                IntStream.range(0, 60)
                        .mapToObj(id -> new Catalog.Node(id, "api" + id, "peer" + id, "z" + id / 20, "m" + id / 4))
                        .toList(),
                12);
        int one = catalog.groups().get(SHARD).home();
        for (Catalog.Group group : catalog.groups()) {
            int other = group.home();
            Set<List<Integer>> used = new HashSet<>();
            form(catalog, 0, (from, to) -> {
                used.add(List.of(from, to));
                return true;
            });
            assertThat(arrives(one, other) && arrives(other, one)).isTrue();
            for (List<Integer> broken : List.copyOf(used)) {
                form(catalog, 0, (from, to) -> from.equals(to) || !broken.equals(List.of(from, to)));
                peers.get(one).detours.doubt(other, SHARD, group.id());
                loop.run(SECONDS.toNanos(1));
                assertThat(arrives(one, other) && arrives(other, one))
                        .as("%d and %d, without %s", one, other, broken)
                        .isTrue();
                isOpen = (_, _) -> false;
                loop.run(SECONDS.toNanos(10));
            }
        }
    }

    @Test
    void aDetourLastsWhileTheLinkIsBrokenAndEndsOnceItIsBack() {
        form(5, (from, to) -> from + to != 1);
        doubt(0, 1);
        for (int second = 0; second < 30; second++) {
            assertThat(arrives(0, 1) && arrives(1, 0)).isTrue();
            loop.run(SECONDS.toNanos(1));
        }

        isOpen = (_, _) -> true;
        loop.run(SECONDS.toNanos(3));
        sent = 0;
        assertThat(arrives(0, 1) && arrives(1, 0)).isTrue();
        loop.run(SECONDS.toNanos(30));
        assertThat(sent).isEqualTo(2);
    }

    /// The direct probes do come back, but only after the search that went round the link.
    @Test
    void aDetourLastsWhileTheLinkIsOnlySlow() {
        form(5, (_, _) -> true);
        isSlow = (from, to) -> from + to == 1;
        doubt(0, 1);
        loop.run(SECONDS.toNanos(4));
        for (int tenth = 0; tenth < 300; tenth++) {
            assertThat(arrives(0, 1)).as("after %d tenths of a second", tenth).isTrue();
            loop.run(MILLISECONDS.toNanos(80));
        }
    }

    @Test
    void doubtsAboutANodeThatIsOnlySlowToCommitCostThreeMessages() {
        form(12, (_, _) -> true);
        for (int part = 0; part < 1000; part++) {
            peers.getFirst().detours.doubt(1, SHARD, SHARD);
        }
        loop.run(SECONDS.toNanos(30));
        assertThat(sent).isEqualTo(3);
    }

    @Test
    void garbageThrowsNothing() {
        form(5, (from, to) -> to >= 0 && to < 5);
        for (int message = 0; message < 50_000; message++) {
            peers.getFirst()
                    .send(
                            loop,
                            1,
                            Network.Channel.DETOUR,
                            0,
                            out -> random.ints(random.nextInt(16), -1, 4).forEach(out::writeByte));
            loop.run(MILLISECONDS.toNanos(1));
        }
    }

    private void form(int size, BiPredicate<Integer, Integer> links) {
        Catalog catalog = Catalog.founded(
                IntStream.range(0, Math.max(5, size))
                        .mapToObj(id -> new Catalog.Node(id, "api" + id, "peer" + id, "z", "m" + id))
                        .toList(),
                1);
        form(catalog, Integer.MAX_VALUE, (from, to) -> to < size && links.test(from, to));
        peers = peers.subList(0, size);
    }

    private void form(Catalog catalog, int relayAbove, BiPredicate<Integer, Integer> links) {
        peers = catalog.nodes().stream()
                .map(node -> new Peer(node.id(), catalog, relayAbove))
                .toList();
        isOpen = links;
    }

    private void doubt(int from, int to) {
        peers.get(from).detours.doubt(to, SHARD, SHARD);
        loop.run(SECONDS.toNanos(1));
    }

    private boolean arrives(int from, int to) {
        Consumer<ByteBuf> writer = out -> out.writeInt(77);
        Peer sender = peers.get(from);
        if (!sender.detours.carry(loop, to, SHARD, writer)) {
            sender.relay.send(loop, to, Network.Channel.APPLICATION, SHARD, writer);
        }
        loop.run(MILLISECONDS.toNanos(20));
        return peers.get(to).received.remove(List.of(from, SHARD, 77, 0));
    }

    private boolean reaches(int from, int to) {
        List<Integer> reached = new ArrayList<>(List.of(from));
        for (int i = 0; i < reached.size(); i++) {
            for (int next = 0; next < peers.size(); next++) {
                if (isOpen.test(reached.get(i), next) && !reached.contains(next)) {
                    reached.add(next);
                }
            }
        }
        return reached.contains(to);
    }

    private final class Peer implements Network {
        final int self;
        final Relay relay;
        final DetourRouter detours;
        final List<List<Integer>> received = new ArrayList<>();
        final Map<Channel, Receiver> receivers = new EnumMap<>(Channel.class);

        Peer(int self, Catalog catalog, int relayAbove) {
            this.self = self;
            relay = new Relay(self, this, () -> catalog, RelaySettings.alwaysAbove(relayAbove));
            detours = new DetourRouter(self, loop, this, relay, () -> catalog);
            Receiver own = (_, from, key, message) -> received.add(List.of(
                    from, key, message.isReadable(Integer.BYTES) ? message.readInt() : 0, message.readableBytes()));
            detours.listen(own);
            relay.listen(Channel.APPLICATION, own);
        }

        @Override
        public void send(Loop from, int toNode, Channel channel, int key, Consumer<ByteBuf> writer) {
            sent++;
            Receiver receiver =
                    isOpen.test(self, toNode) ? peers.get(toNode).receivers.get(channel) : null;
            if (receiver != null) {
                ByteBuf message = Unpooled.buffer();
                writer.accept(message);
                long delayNanos = MILLISECONDS.toNanos(isSlow.test(self, toNode) ? 1000 : 1);
                loop.schedule(delayNanos, () -> receiver.receive(loop, self, key, message));
            }
        }

        @Override
        public void listen(Channel channel, Receiver receiver) {
            receivers.put(channel, receiver);
        }

        @Override
        public void locate(int node, String address) {}
    }
}
