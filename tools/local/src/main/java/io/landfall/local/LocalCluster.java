package io.landfall.local;

import io.landfall.api.AdminGrpc.AdminBlockingStub;
import io.landfall.api.DrainRequest;
import io.landfall.api.Faults;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.client.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/// A cluster of node processes on loopback, all kept in one folder that `cluster.json` describes.
///
/// Nodes run `io.landfall.cli.Main` from this JVM's class path. They are detached: only [#down], [#destroy] or a
/// kill ends them. Any thread may call.
public final class LocalCluster implements AutoCloseable {
    private final Path dir;
    private final ClusterFile file;
    private final NodeProcesses processes;
    private final Admins admins = new Admins(() -> confine(credentials()));
    private final Startup startup;
    private final Set<Integer> spoiled = ConcurrentHashMap.newKeySet();
    private final Set<Long> pausedPids = new HashSet<>();

    private LocalCluster(Path dir) {
        try {
            this.dir = dir.toRealPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        file = new ClusterFile(this.dir);
        processes = new NodeProcesses(this.dir);
        startup = new Startup(file, processes, admins);
    }

    public static boolean exists(Path dir) {
        return new ClusterFile(dir).exists();
    }

    /// Describes a new cluster in the folder. [#up] starts it.
    public static LocalCluster create(Path dir, LocalSettings settings) {
        if (exists(dir)) {
            throw new ClusterException(dir + " already holds a cluster");
        }
        try {
            Files.createDirectories(dir);
        } catch (IOException e) {
            throw new ClusterException("cannot make the folder " + dir + "; choose one that you can write to");
        }
        LocalCluster cluster = new LocalCluster(dir);
        cluster.file.create(settings);
        return cluster;
    }

    public static LocalCluster open(Path dir) {
        if (!exists(dir)) {
            throw new ClusterException("there is no cluster in " + dir + "; start one with: cluster up --dir " + dir);
        }
        return new LocalCluster(dir);
    }

    /// Creates a cluster and returns when it serves. If that fails, no node is left running.
    public static LocalCluster up(Path dir, LocalSettings settings) {
        LocalCluster cluster = create(dir, settings);
        try {
            cluster.up();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /// Gives a cluster other settings. Returns false if it is too late, because a node has run.
    public boolean reshape(LocalSettings settings) {
        if (nodes().stream().anyMatch(node -> node.pid() != 0 || !Files.notExists(data(node.index())))) {
            return false;
        }
        file.create(settings);
        return true;
    }

    /// Starts the nodes that are not running, forms the cluster if it is new, and returns when every node serves.
    /// If one of them dies meanwhile, those that were started here are stopped again.
    public void up() {
        List<Integer> stopped =
                members().stream().filter(index -> !isRunning(index)).toList();
        stopped.forEach(index -> FreePorts.require(node(index)));
        try {
            stopped.forEach(this::launch);
            startup.awaitFormed();
        } catch (RuntimeException e) {
            stopped.forEach(this::kill);
            throw e;
        }
        startup.awaitAllServing();
    }

    /// Starts the node unless it is running, and returns when it answers. It may not be serving yet.
    public void start(int index) {
        launch(index);
        startup.awaitAnswer(index);
    }

    /// Starts the node unless it is running, and does not wait.
    public void launch(int index) {
        launchWith(index, List.of());
    }

    /// Adds to the environment of each node that this object starts from now on. It is not kept in `cluster.json`.
    public void launchWithEnvironment(IntFunction<Map<String, String>> byIndex) {
        processes.setEnvironment(byIndex);
    }

    /// The same as [#launch], with more arguments for `landfall node`, which hold for this start alone.
    public synchronized void launchWith(int index, List<String> options) {
        file.update(content -> {
            LocalNode old = content.node(index);
            if (processes.find(old).isPresent()) {
                return content;
            }
            LocalNode node = file.describe(index, content.settings()).withId(old.id());
            boolean wasADuplicate = !old.peer().equals(node.peer());
            node = wasADuplicate ? node : node.withApi(old.api());
            FreePorts.require(node);
            LocalSettings settings = content.settings().withNodeOptions(options.toArray(String[]::new));
            node = node.withPid(processes.launch(node, content.cluster(), settings));
            return content.with(old.retired() ? node.asRetired() : node);
        });
    }

    /// Describes one more node and returns its index. It is not started, and is no member until [#enrol].
    public int addSpare() {
        return file.update(content -> content.with(file.describe(content.nodes().size(), content.settings())
                        .asRetired()))
                .nodes()
                .getLast()
                .index();
    }

    /// Lets a retired machine join anew, which it cannot do at an API address that the cluster has had.
    public void changeApiPort(int index, int port) {
        requireStopped(index);
        file.update(content -> content.with(content.node(index).withApi("127.0.0.1:" + port)));
    }

    /// Counts a spare or retired node among the [#members], and notes the ID that it now has. It must be running.
    public void enrol(int index) {
        startup.awaitAnswer(index);
        file.update(content -> content.with(content.node(index).asMember()));
    }

    /// Starts one more node, which is empty and can replace a dead one. Returns its index.
    public int addNode() {
        int index = file.update(
                        content -> content.with(file.describe(content.nodes().size(), content.settings())))
                .nodes()
                .getLast()
                .index();
        try {
            start(index);
            return index;
        } catch (ClusterException e) {
            retire(index);
            throw e;
        }
    }

    /// Starts one more node and joins it to the cluster. Returns its index once it serves; its groups follow.
    public int join() {
        List<String> others = addresses();
        int index = addNode();
        try {
            NodeInfo self = status(index)
                    .orElseThrow(() -> new ClusterException("the new node does not answer"))
                    .getSelf();
            int id = new Resizing(admins, others).tryToJoin(self).orElseThrow(Resizing::noDirectory);
            file.update(content -> content.with(content.node(index).withId(id)));
        } catch (RuntimeException e) {
            kill(index);
            retire(index);
            throw e;
        }
        awaitServing(index);
        // Until the directory has heard from it, it does not count towards the five that a drain must leave.
        var _ = Poll.until(
                Duration.ofMinutes(1),
                () -> status(index).stream()
                        .flatMap(status -> status.getNodesList().stream())
                        .anyMatch(known -> known.getId() == node(index).id() && !known.getAbsent()));
        return index;
    }

    /// Returns once the node is safe to stop for good.
    public void drain(int index, Duration limit, Resizing.Progress progress) {
        Health health = health();
        Resizing resizing = new Resizing(admins, health.reachable());
        NodeInfo node = resizing.drain(DrainRequest.newBuilder()
                .setNode(inCatalog(index, health).getId())
                .build());
        resizing.awaitDrained(node, limit, progress);
    }

    /// Replaces a dead node with a new one, and returns that one's index once no group is moving.
    public int replace(int index, Duration limit, Resizing.Progress progress) {
        Health health = health();
        NodeInfo old = inCatalog(index, health);
        if (node(index).retired() && old.getRetired()) {
            throw new ClusterException("node " + index + " has been replaced already");
        }
        requireStopped(index);
        // An earlier try may have been interrupted while it waited, or have left its empty node running.
        boolean decided = node(index).retired() && old.getDraining();
        int fresh = decided
                ? file.read().standingInFor(index)
                : members().stream()
                        .filter(other -> health.nodes().stream()
                                .noneMatch(known ->
                                        known.getApi().equals(node(other).api())))
                        .findFirst()
                        .orElseGet(this::addNode);
        start(fresh);
        Replacement replacement = new Replacement(admins, health.reachable(), old.getId());
        if (!decided) {
            replacement.decide(node(fresh).api());
            file.update(content -> content.withReplacement(index, fresh));
        }
        replacement.await(node(fresh).api(), limit, progress);
        awaitServing(fresh);
        return fresh;
    }

    /// By its address, since the ID that is noted for a node which never joined may be given to the next that does.
    private NodeInfo inCatalog(int index, Health health) {
        String api = node(index).api();
        return health.nodes().stream()
                .filter(known -> known.getApi().equals(api))
                .max(Comparator.comparingInt(NodeInfo::getId))
                .orElseThrow(() -> new ClusterException("node " + index + " has never joined the cluster"));
    }

    /// Leaves the node out of [#members] from now on.
    public void retire(int index) {
        file.update(content -> content.with(content.node(index).asRetired()));
    }

    /// Stops every node, and keeps the data.
    public void down() {
        processes.stop(nodes());
    }

    /// Stops the node as an operator would.
    public void stop(int index) {
        processes.stop(List.of(node(index)));
    }

    /// Kills every node and deletes the folder. A [#launch] on another thread comes before that, or fails.
    public synchronized void destroy() {
        if (file.exists()) {
            killAll();
            nodes().forEach(node -> forgetPosition(node.index()));
            Folders.delete(dir);
        }
        close();
    }

    /// Closes the connections. The nodes go on.
    @Override
    public void close() {
        admins.close();
    }

    // Faults

    /// `kill -9`. Returns when the process is gone.
    public void kill(int index) {
        processes.kill(List.of(node(index)));
    }

    /// `kill -9` of all nodes at once.
    public void killAll() {
        processes.kill(nodes());
    }

    public void pause(int index) {
        LocalNode node = node(index);
        synchronized (pausedPids) {
            pausedPids.add(node.pid());
            processes.signal(node, "STOP");
        }
    }

    public void resume(int index) {
        LocalNode node = node(index);
        synchronized (pausedPids) {
            pausedPids.remove(node.pid());
            processes.signal(node, "CONT");
        }
    }

    /// As a busy machine does. It does not end a [#pause].
    public void pauseFor(int index, Duration time) throws InterruptedException {
        LocalNode node = node(index);
        processes.signal(node, "STOP");
        try {
            Thread.sleep(time);
        } finally {
            synchronized (pausedPids) {
                if (!pausedPids.contains(node.pid())) {
                    processes.signal(node, "CONT");
                }
            }
        }
    }

    /// Replaces the node's injected faults. Needs [LocalSettings#testFaults].
    public void setFaults(int index, Faults faults) {
        var _ = admin(index).setFaults(faults);
    }

    /// Gives a stopped node an empty disk.
    public void wipe(int index) {
        requireStopped(index);
        Folders.delete(data(index));
    }

    /// Says that the caller spoils this node's disk, so that its [Mishaps] are no bug.
    public void expectDamage(int index) {
        spoiled.add(index);
    }

    boolean expectsDamage(int index) {
        return spoiled.contains(index);
    }

    /// Copies the node's data to a new folder. If the node is running, the copy may be damaged.
    public void copyData(int index, Path to) {
        if (isRunning(index)) {
            expectDamage(index);
        }
        Folders.copy(data(index), to);
    }

    /// Gives a stopped node a disk from [#copyData].
    public void restoreData(int index, Path from) {
        wipe(index);
        Folders.copy(from, data(index));
    }

    /// Forgets what a stopped node noted in the machine's memory, as a power cut does. It will start unconfirmed.
    public void forgetPosition(int index) {
        requireStopped(index);
        try {
            Files.deleteIfExists(positionNote(index));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Starts a spare as a second process of a node, as on a machine that has taken over the node's addresses. It
    /// uses the spare's folder, and listens on the node's ports at another loopback host. Does not wait.
    public synchronized void launchAsDuplicate(int spare, int of, String listenHost) {
        file.update(content -> {
            LocalNode node = content.node(spare)
                    .withAddressesOf(content.node(of))
                    .withId(content.node(of).id());
            LocalSettings settings = content.settings().withNodeOptions("--listen", listenHost);
            return content.with(node.withPid(processes.launch(node, content.cluster(), settings)));
        });
    }

    // Looking

    /// The ID that its nodes were given with `--cluster-id`.
    public String id() {
        return file.read().cluster();
    }

    /// Where the node notes, in its machine's memory, how far its log has reached.
    public Path positionNote(int index) {
        return Path.of("/dev/shm/landfall-" + id() + "@" + node(index).id());
    }

    public Path dir() {
        return dir;
    }

    /// Where a secured cluster keeps its authority. A cluster without that folder needs no credentials.
    public static Path authorityIn(Path dir) {
        return dir.resolve("authority");
    }

    public boolean isSecured() {
        return !Files.notExists(authorityIn(dir));
    }

    /// Those of its administrator.
    public Credentials credentials() {
        Path authority = authorityIn(dir);
        return isSecured()
                ? Credentials.fromFiles(authority.resolve("ca.crt"), authority.resolve("admin.token"))
                : Credentials.none();
    }

    /// The same credentials, for the nodes of this cluster in this folder alone.
    public Credentials confine(Credentials credentials) {
        return credentials.onlyFor(id()).onlyForFolder(processes.folderDigest());
    }

    public LocalSettings settings() {
        return file.read().settings();
    }

    /// Changes how nodes are run from their next start.
    public void setSettings(LocalSettings settings) {
        file.update(content -> content.with(settings));
    }

    public List<LocalNode> nodes() {
        return file.read().nodes();
    }

    public LocalNode node(int index) {
        return file.read().node(index);
    }

    /// The indexes of the nodes that have not been retired.
    public List<Integer> members() {
        return file.read().members().stream().map(LocalNode::index).toList();
    }

    /// The API addresses of the [#members].
    public List<String> addresses() {
        return file.read().members().stream().map(LocalNode::api).toList();
    }

    /// Fails if a member's address is answered by a node from another folder. Local clusters have the same
    /// ports by default, and a copy of a folder has the same cluster ID too. So the ID is enough for a node that
    /// was started by hand only while others of this folder run beside it.
    public void requireOwnNodes(Admins asking) {
        ClusterFile.Content content = file.read();
        List<String> stopped = content.members().stream()
                .filter(node -> processes.find(node).isEmpty())
                .map(LocalNode::api)
                .toList();
        boolean isDown = stopped.size() == content.members().size();
        asking.statusesIfAccepted(stopped).forEach((address, status) -> {
            if (isDown || !status.getCluster().equals(content.cluster())) {
                throw new ClusterException((isDown ? "the cluster in " : "a node of the cluster in ") + dir
                        + " is not running, and another node answers at " + address
                        + "; stop that one, or name it with --cluster if you mean it");
            }
        });
    }

    /// The same, as its administrator.
    public void requireOwnNodes() {
        // Another cluster's node would refuse a call that names this one, and so go unseen.
        try (Admins anyCluster = new Admins(this::credentials)) {
            requireOwnNodes(anyCluster);
        }
    }

    public Path data(int index) {
        return file.data(index);
    }

    public boolean isRunning(int index) {
        return processes.find(node(index)).isPresent();
    }

    /// Fails with the node's last words if it has stopped.
    public void requireRunning(int index) {
        processes.requireRunning(node(index));
    }

    /// A stub with a deadline that starts now: get one for each call.
    public AdminBlockingStub admin(int index) {
        return admins.at(node(index).api());
    }

    /// With its groups. Empty if the node does not answer.
    public Optional<NodeStatus> status(int index) {
        return admins.status(node(index).api(), true);
    }

    public Health health() {
        return Health.ask(admins, addresses());
    }

    /// Ends a cold start that waits for the list of nodes, as `landfall resume` does, and returns any refusal.
    public Optional<String> offerTheList() {
        return startup.offerTheList();
    }

    /// Waits until all the [#members] serve.
    public void awaitServing() {
        members().forEach(this::awaitServing);
    }

    public void awaitServing(int index) {
        startup.awaitServing(index);
    }

    private void requireStopped(int index) {
        if (isRunning(index)) {
            throw new ClusterException(
                    "node " + index + " is running as process " + node(index).pid() + "; stop it first");
        }
    }
}
