package io.landfall.server.process;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.grpc.Status;
import io.landfall.api.Faults;
import io.landfall.api.FormRequest;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.replication.log.FileSharedLog;
import io.landfall.replication.log.UnknownFormat;
import io.landfall.replication.loop.Halt;
import io.landfall.replication.loop.NettyLoops;
import io.landfall.replication.member.NodeRun;
import io.landfall.replication.net.LinkFaults;
import io.landfall.replication.net.NettyNetwork;
import io.landfall.replication.net.PeerTls;
import io.landfall.security.NodeKeys;
import io.landfall.server.Front;
import io.landfall.server.Identity;
import io.landfall.server.Node;
import io.landfall.server.NodeSettings;
import io.landfall.server.Platform;
import io.landfall.server.Refusal;
import io.landfall.server.api.ApiServer;
import io.landfall.server.api.Backend;
import io.landfall.server.api.Exposure;
import io.landfall.server.budget.Coalescer;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.storage.RocksStore;
import io.landfall.storage.Salvage;
import io.landfall.storage.Store;
import io.landfall.storage.StoreFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gives a [Node] real threads, sockets and a disk, as soon as it is known which node this is.
///
/// Nothing is ever closed: every way of stopping is a crash, so recovery is the path that is always tested.
final class NodeProcess implements Backend {
    /// @param self the addresses that others use, and the zone
    /// @param listenHost where to bind, if not at those addresses
    record Options(
            Path data,
            NodeInfo self,
            @Nullable String listenHost,
            Exposure exposure,
            @Nullable String expectedCluster,
            int loops,
            Duration beat,
            boolean testFaults,
            NodeSettings settings) {}

    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final Duration STOP_STEP_LIMIT = Duration.ofSeconds(3);
    /// For the last answers and forwarded messages to leave the process.
    private static final Duration LAST_WORDS = Duration.ofMillis(200);

    private final Options options;
    private final DataFolder folder;
    private final Membership membership;
    private final MemoryBudget budget =
            MemoryBudget.forHeap(Runtime.getRuntime().maxMemory());
    private final NettyLoops loops;
    private final NettyNetwork network;
    private final CompletableFuture<Front> node = new CompletableFuture<>();
    private final long drawnRun = NodeRun.draw(new SecureRandom());
    private final AtomicBoolean refusedInvitation = new AtomicBoolean();
    private final Coalescer<NodeStatus> statusAlone = new Coalescer<>(() -> gatherStatus(false));
    private final Coalescer<NodeStatus> statusWithGroups = new Coalescer<>(() -> gatherStatus(true));
    private volatile boolean stopping;
    private volatile boolean refusingCalls;

    private NodeProcess(Options options, DataFolder folder, Membership membership) throws IOException {
        this.options = options;
        this.folder = folder;
        this.membership = membership;
        this.loops = new NettyLoops(options.loops(), options.beat());
        String peer = options.self().getPeer();
        NodeKeys keys = options.exposure().keys();
        PeerTls tls = keys == null ? null : new PeerTls(keys.key(), keys.chain(), keys.trustInNodes());
        this.network = NettyNetwork.bind(loops, peer, bindAddress(peer).toString(), tls, this::invited);
    }

    /// Returns once both ports are open.
    static NodeProcess start(Options options) throws IOException {
        Membership membership = new Membership(options.self(), options.expectedCluster());
        DataFolder folder;
        Optional<Identity> stored;
        try {
            folder = DataFolder.lock(options.data());
            stored = folder.readIdentity();
        } catch (IOException e) {
            throw new CannotStart("%s", explain(options.data(), e));
        }
        stored.ifPresent(identity -> membership.resume(identity, folder.root()));
        NodeProcess process = new NodeProcess(options, folder, membership);
        Halt.unless(process::restartIfDamaged);
        var _ = membership
                .identity()
                .thenAcceptAsync(
                        identity -> process.become(identity, stored.isEmpty()),
                        task -> Thread.ofPlatform().name("start").start(task));
        process.serveApi();
        if (!membership.identity().isDone()) {
            LOG.info(
                    "This node is empty, and listens at {}. It waits for `landfall init`, or for its peers.",
                    options.self().getApi());
        }
        return process;
    }

    private void serveApi() {
        HostAndPort at = bindAddress(options.self().getApi());
        InetSocketAddress address = new InetSocketAddress(at.getHost(), at.getPort());
        if (address.isUnresolved()) {
            throw new CannotStart("the host %s is unknown: check --api and --listen", at.getHost());
        }
        try {
            var _ = ApiServer.start(address, options.exposure(), options.loops() / 2 + 1, budget, this);
        } catch (IOException e) {
            throw new CannotStart(
                    "cannot listen for clients at %s (%s): stop what is using it, or choose another --api address",
                    at, String.valueOf(e.getMessage()));
        }
    }

    private HostAndPort bindAddress(String advertised) {
        HostAndPort address = HostAndPort.fromString(advertised);
        String host = options.listenHost();
        return host == null ? address : HostAndPort.fromParts(host, address.getPort());
    }

    private void invited(String cluster, int id, byte[] introduction) {
        try {
            membership.invited(cluster, id, introduction);
        } catch (Refusal e) {
            if (!refusedInvitation.getAndSet(true)) {
                LOG.warn("Refused a peer's invitation to be node {}: {}", id, e.getMessage());
            }
        }
    }

    private void become(Identity identity, boolean isNew) {
        try {
            if (isNew) {
                folder.writeIdentity(identity);
            }
            Store store = openStore();
            Platform platform = new Platform(
                    loops.loops(),
                    network,
                    FileSharedLog.open(
                            folder.log(),
                            identity.cluster(),
                            identity.node(),
                            options.settings().raft().keptLogBytes()),
                    store,
                    () -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                    new SecureRandom(),
                    drawnRun);
            Node started = Node.start(identity, platform, options.settings(), budget);
            // Peers are greeted only now that the run is known.
            Charter charter = Charter.of(identity);
            network.identify(charter.peerName(), identity.node(), charter.encode());
            node.complete(started);
            LOG.info(
                    "This is node {} of cluster {}, at {}.",
                    identity.node(),
                    identity.cluster(),
                    options.self().getApi());
        } catch (StoreFailure e) {
            stop(e);
        } catch (IOException | UncheckedIOException e) {
            throw Halt.because(explain(folder.root(), e), null);
        } catch (RuntimeException | Error e) {
            throw Halt.because("it failed to start: " + e.getMessage(), e);
        }
    }

    private Store openStore() throws IOException {
        try {
            return openStoreOnce();
        } catch (StoreFailure e) {
            if (e.kind() != StoreFailure.Kind.DAMAGED) {
                throw e;
            }
            LOG.warn("Saving what can be read, because {}", e.getMessage());
            folder.markDamaged();
            return openStoreOnce();
        }
    }

    private Store openStoreOnce() throws IOException {
        Optional<Path> damaged = folder.takeDamagedState();
        folder.makeParts();
        Store store = RocksStore.open(folder.state(), this::stop);
        if (damaged.isPresent()) {
            List<Integer> saved = Salvage.copy(damaged.get(), store);
            LOG.warn(
                    "The state is damaged. {} groups were intact, and peers will restore any others. The old state is now in {}: keep it until `landfall status` shows every group serving.",
                    saved.size(),
                    folder.setDamagedStateAside());
        }
        return store;
    }

    private void stop(StoreFailure failure) {
        restartIfDamaged(failure);
        throw Halt.because(String.valueOf(failure.getMessage()), failure.getCause());
    }

    /// Every thread that touches a damaged store fails. The first restarts the node, and the others wait here.

    private synchronized void restartIfDamaged(Throwable thrown) {
        for (Throwable cause : Throwables.getCausalChain(thrown)) {
            if (cause instanceof StoreFailure failure && failure.kind() == StoreFailure.Kind.DAMAGED) {
                try {
                    folder.markDamaged();
                } catch (IOException e) {
                    throw Halt.because(cause.getMessage() + ". Check its disk, and start it again", null);
                }
                String obstacle = Restart.because(String.valueOf(cause.getMessage()));
                throw Halt.because(
                        "%s, and %s. Start it again, and it will save what it can and copy the rest from its peers"
                                .formatted(cause.getMessage(), obstacle),
                        null);
            }
        }
    }

    private static String explain(Path data, Exception e) {
        Throwable cause = Throwables.getRootCause(e);
        if (cause instanceof UnknownFormat) {
            return "the log in " + data + " " + cause.getMessage();
        }
        return cause.toString().contains("No space left")
                ? "the disk is full: free some space for " + data + ", and start the node again"
                : "cannot use the data folder " + data + " (" + cause + "): check its disk and permissions";
    }

    /// Makes a planned stop cost clients nothing: hands over what it leads, and answers the submits that it has taken.
    /// Each step has a limit, since without a majority none of them can finish.
    void prepareToStop() {
        stopping = true;
        LOG.info("Stopping on a signal: SIGTERM, Ctrl-C, or the SIGHUP of a terminal that closed.");
        if (node.isDone()) {
            Front front = node.join();
            await(front.handOver(), STOP_STEP_LIMIT);
            refusingCalls = true;
            await(front.finishSubmits(), STOP_STEP_LIMIT);
            // A leadership may have come home meanwhile.
            await(front.handOver(), STOP_STEP_LIMIT);
            await(new CompletableFuture<>(), LAST_WORDS);
        }
    }

    private static void await(CompletableFuture<Void> step, Duration limit) {
        step.completeOnTimeout(null, limit.toMillis(), TimeUnit.MILLISECONDS).join();
    }

    boolean isEmpty() {
        return !membership.identity().isDone();
    }

    @Override
    public Front front() {
        if (refusingCalls) {
            throw new Refusal(Status.Code.UNAVAILABLE, "this node is stopping: send the same call to another");
        }
        if (node.isDone()) {
            return node.join();
        }
        throw new Refusal(
                Status.Code.UNAVAILABLE,
                membership.identity().isDone()
                        ? "this node is starting: send the same call again, or ask another node"
                        : "this node belongs to no cluster yet: ask another node, or form one with `landfall init`");
    }

    /// An empty node has heard of none. One that is starting cannot tell yet, and refuses to guess.
    @Override
    public boolean isRevoked(String tokenId) {
        return membership.identity().isDone() && front().isRevoked(tokenId);
    }

    /// A node that is starting answers once it has. It must not look empty, or someone might form a cluster of it.
    @Override
    public CompletableFuture<NodeStatus> status(boolean withGroups) {
        return (withGroups ? statusWithGroups : statusAlone).get();
    }

    private CompletableFuture<NodeStatus> gatherStatus(boolean withGroups) {
        CompletableFuture<NodeStatus> status = membership.identity().isDone()
                ? node.thenCompose(front -> front.status(withGroups))
                : CompletableFuture.completedFuture(
                        NodeStatus.newBuilder().setState(NodeStatus.State.EMPTY).build());
        NodeKeys keys = options.exposure().keys();
        long cpuMillis = ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .map(Duration::toMillis)
                .orElse(0L);
        return status.thenApply(found -> found.toBuilder()
                .setSelf(options.self().toBuilder()
                        .setId(found.getSelf().getId())
                        .setRun(found.getState() == NodeStatus.State.EMPTY ? drawnRun : 0)
                        .setRetired(found.getSelf().getRetired()))
                .setState(stopping && node.isDone() ? NodeStatus.State.STOPPING : found.getState())
                .setCpuMillis(cpuMillis)
                .setMemory(NodeStatus.Memory.newBuilder()
                        .setBudgetBytes(budget.capacityBytes())
                        .setRequestBytes(budget.requestBytes())
                        .setUnsavedBytes(budget.unsavedBytes())
                        .setRefusals(budget.refusals()))
                .setCertificateExpires(keys == null ? 0 : keys.expires().getEpochSecond())
                .putAllCounters(network.counters())
                .build());
    }

    @Override
    public CompletableFuture<Void> form(FormRequest request) {
        membership.form(request);
        return node.thenRun(() -> {});
    }

    @Override
    public void setFaults(Faults faults) {
        if (!options.testFaults()) {
            throw new Refusal(Status.Code.PERMISSION_DENIED, "faults are for tests: start the node with --test-faults");
        }
        Map<Integer, LinkFaults.Fault> links = new HashMap<>();
        for (Faults.Link link : faults.getLinksList()) {
            Duration delay = Duration.ofMillis(Integer.toUnsignedLong(link.getDelayMillis()));
            links.put(link.getNode(), new LinkFaults.Fault(link.getCut(), delay));
        }
        Front front = front();
        network.faults().set(links);
        front.setFaults(faults);
    }
}
