package io.landfall.local;

import io.landfall.api.AdminGrpc.AdminBlockingStub;
import io.landfall.api.Faults;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// A cluster of node processes on loopback, all kept in one folder that `cluster.json` describes.
///
/// Nodes run `io.landfall.cli.Main` from this JVM's class path. They are detached: only [#down], [#destroy] or a
/// kill ends them. Any thread may call.
public final class LocalCluster implements AutoCloseable {
    /// Generous, because five JVMs may be starting on two busy cores.
    private static final Duration START_LIMIT = Duration.ofMinutes(3);

    private static final Duration STOP_LIMIT = Duration.ofSeconds(15);

    private final Path dir;
    private final ClusterFile file;
    private final NodeProcesses processes;
    private final Admins admins = new Admins();

    private LocalCluster(Path dir) {
        try {
            this.dir = dir.toRealPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        file = new ClusterFile(this.dir);
        processes = new NodeProcesses(this.dir);
    }

    public static boolean exists(Path dir) {
        return new ClusterFile(dir).exists();
    }

    /// Describes a new cluster in the folder. [#up] starts it.
    public static LocalCluster create(Path dir, Settings settings) {
        if (exists(dir)) {
            throw new ClusterException(dir + " already holds a cluster");
        }
        try {
            Files.createDirectories(dir);
        } catch (IOException e) {
            throw new ClusterException("cannot make the folder " + dir + "; choose one that you can write to");
        }
        LocalCluster cluster = new LocalCluster(dir);
        cluster.describeAll(settings);
        return cluster;
    }

    /// Gives a cluster other settings. Returns false if it is too late, because a node has run.
    public boolean reshape(Settings settings) {
        if (nodes().stream().anyMatch(node -> node.pid() != 0 || Files.exists(data(node.index())))) {
            return false;
        }
        describeAll(settings);
        return true;
    }

    public static LocalCluster open(Path dir) {
        if (!exists(dir)) {
            throw new ClusterException("there is no cluster in " + dir + "; start one with: cluster up --dir " + dir);
        }
        return new LocalCluster(dir);
    }

    /// Creates a cluster and returns when it serves. If that fails, no node is left running.
    public static LocalCluster up(Path dir, Settings settings) {
        LocalCluster cluster = create(dir, settings);
        try {
            cluster.up();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /// Starts the nodes that are not running, forms the cluster if it is new, and returns when every node serves.
    /// If one of them dies meanwhile, those that were started here are stopped again.
    public void up() {
        List<Integer> started =
                members().stream().filter(index -> !isRunning(index)).toList();
        started.forEach(index -> FreePorts.require(node(index)));
        try {
            started.forEach(this::launch);
            members().forEach(this::awaitAnswer);
            formOnce();
            noteRetired();
        } catch (RuntimeException e) {
            started.forEach(this::kill);
            throw e;
        }
        awaitServing();
    }

    /// Starts the node unless it is running, and returns when it answers. It may not be serving yet.
    public void start(int index) {
        launch(index);
        awaitAnswer(index);
    }

    /// Starts the node unless it is running, and does not wait.
    public synchronized void launch(int index) {
        file.update(content -> {
            LocalNode old = content.node(index);
            if (processes.find(old).isPresent()) {
                return content;
            }
            LocalNode node = describe(index, content.settings()).withId(old.id());
            FreePorts.require(node);
            node = node.withPid(processes.launch(node, content.cluster(), content.settings()));
            return content.with(old.retired() ? node.asRetired() : node);
        });
    }

    /// Starts one more node, which is empty and can replace a dead one. Returns its index.
    public int addNode() {
        int index = file.update(content -> content.with(describe(content.nodes().size(), content.settings())))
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

    /// Replaces a dead node with a new one, and returns that one's index once no group is moving.
    public int replace(int index, Duration limit, IntConsumer groupsLeft) {
        LocalNode old = node(index);
        if (old.retired()) {
            throw new ClusterException("node " + index + " has been replaced already");
        }
        if (isRunning(index)) {
            throw new ClusterException("node " + index + " is running as process " + old.pid() + "; stop it first");
        }
        Health health = health();
        int id = health.nodes().stream()
                .filter(node -> node.getApi().equals(old.api()))
                .findFirst()
                .orElseThrow(() -> new ClusterException("node " + index + " has never joined the cluster"))
                .getId();
        // An earlier try may have left its empty node running.
        int fresh = members().stream()
                .filter(other -> health.nodes().stream()
                        .noneMatch(known -> known.getApi().equals(node(other).api())))
                .findFirst()
                .orElseGet(this::addNode);
        start(fresh);
        Replacement replacement = new Replacement(admins, health.reachable(), id);
        replacement.decide(node(fresh).api());
        retire(index);
        replacement.await(node(fresh).api(), limit, groupsLeft);
        awaitServing(fresh);
        return fresh;
    }

    /// Leaves the node out of [#members] from now on.
    public void retire(int index) {
        file.update(content -> content.with(content.node(index).asRetired()));
    }

    /// Stops every node, and keeps the data.
    public void down() {
        stopAll(running(nodes()));
    }

    /// Stops the node as an operator would.
    public void stop(int index) {
        stopAll(running(List.of(node(index))));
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
        killAll(running(List.of(node(index))));
    }

    /// `kill -9` of all nodes at once.
    public void killAll() {
        killAll(running(nodes()));
    }

    public void pause(int index) {
        processes.find(node(index)).ifPresent(process -> NodeProcesses.signal(process, "STOP"));
    }

    public void resume(int index) {
        processes.find(node(index)).ifPresent(process -> NodeProcesses.signal(process, "CONT"));
    }

    /// Replaces the node's injected faults. Needs [Settings#testFaults].
    public void setFaults(int index, Faults faults) {
        var _ = admin(index).setFaults(faults);
    }

    /// Gives a stopped node an empty disk.
    public void wipe(int index) {
        Folders.delete(dataOfStopped(index));
    }

    /// Copies the node's data to a new folder. The node may be running.
    public void copyData(int index, Path to) {
        Folders.copy(data(index), to);
    }

    /// Gives a stopped node a disk from [#copyData].
    public void restoreData(int index, Path from) {
        wipe(index);
        Folders.copy(from, data(index));
    }

    /// Forgets what a stopped node noted in the machine's memory, as a power cut does. It will start unconfirmed.
    public void forgetPosition(int index) {
        var _ = dataOfStopped(index);
        ClusterFile.Content content = file.read();
        try {
            Files.deleteIfExists(Path.of("/dev/shm/landfall-" + content.cluster() + "@"
                    + content.node(index).id()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    // Looking

    public Path dir() {
        return dir;
    }

    public Settings settings() {
        return file.read().settings();
    }

    /// Changes how nodes are run from their next start.
    public void setSettings(Settings settings) {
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
        return nodes().stream()
                .filter(node -> !node.retired())
                .map(LocalNode::index)
                .toList();
    }

    /// The API addresses of the [#members].
    public List<String> addresses() {
        return nodes().stream()
                .filter(node -> !node.retired())
                .map(LocalNode::api)
                .toList();
    }

    public Path data(int index) {
        return dir.resolve("node-" + index);
    }

    public boolean isRunning(int index) {
        return processes.find(node(index)).isPresent();
    }

    /// Fails with the node's last words if it has stopped.
    public void requireRunning(int index) {
        LocalNode node = node(index);
        if (processes.find(node).isEmpty()) {
            throw new ClusterException(
                    "node " + index + " stopped: " + NodeProcesses.lastWords(node) + " (see " + node.log() + ")");
        }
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

    /// Waits until all the [#members] serve.
    public void awaitServing() {
        members().forEach(this::awaitServing);
    }

    public void awaitServing(int index) {
        await(index, "serve", status -> status.getState() == NodeStatus.State.SERVING);
    }

    private void awaitAnswer(int index) {
        await(index, "answer", _ -> true);
    }

    /// Fails at once if the node has died.
    private void await(int index, String verb, Predicate<NodeStatus> wanted) {
        LocalNode node = node(index);
        boolean reached = Poll.until(START_LIMIT, () -> {
            Optional<NodeStatus> status = admins.status(node.api(), false);
            requireRunning(index);
            status.ifPresent(answer -> noteIdentity(index, answer));
            return status.filter(wanted).isPresent();
        });
        if (!reached) {
            String state = status(index).map(LocalCluster::describeState).orElse("silent");
            throw new ClusterException("node " + index + " did not " + verb + " within " + START_LIMIT.toMinutes()
                    + " minutes: it is " + state + " (see " + node.log() + ")");
        }
    }

    private static String describeState(NodeStatus status) {
        return status.getState()
                + (status.getWaitingForCount() > 0 ? ", waiting for " + status.getWaitingForList() : "");
    }

    private void formOnce() {
        ClusterFile.Content content = file.read();
        Map<String, NodeStatus> statuses = admins.statuses(addresses(), false);
        if (statuses.size() < members().size()
                || statuses.values().stream().anyMatch(status -> status.getState() != NodeStatus.State.EMPTY)) {
            return;
        }
        if (content.formed()) {
            throw new ClusterException(
                    "every data folder in " + dir + " is empty; restore them, or delete that folder to start anew");
        }
        Formation.formIfEmpty(
                admins, statuses, content.cluster(), content.settings().ledgerShards());
    }

    private void noteIdentity(int index, NodeStatus status) {
        int id = status.getSelf().getId();
        if (status.getState() != NodeStatus.State.EMPTY
                && (node(index).id() != id || !file.read().formed())) {
            file.update(content -> content.asFormed().with(content.node(index).withId(id)));
        }
    }

    /// A node may have been replaced by a command that knew nothing of this folder.
    private void noteRetired() {
        List<String> retired = admins.statuses(addresses(), false).values().stream()
                .flatMap(status -> status.getNodesList().stream())
                .filter(NodeInfo::getRetired)
                .map(NodeInfo::getApi)
                .toList();
        nodes().stream()
                .filter(node -> !node.retired() && retired.contains(node.api()))
                .forEach(node -> {
                    kill(node.index());
                    retire(node.index());
                });
    }

    private void describeAll(Settings settings) {
        List<LocalNode> nodes = IntStream.range(0, settings.nodes())
                .mapToObj(index -> describe(index, settings))
                .toList();
        file.write(new ClusterFile.Content(nodes, UUID.randomUUID().toString(), false, settings));
    }

    private LocalNode describe(int index, Settings settings) {
        return new LocalNode(
                index,
                0,
                "127.0.0.1:" + (settings.basePort() + index),
                "127.0.0.1:" + (settings.basePort() + Settings.PEER_OFFSET + index),
                data(index).toString(),
                dir.resolve("node-" + index + ".log").toString(),
                index,
                false);
    }

    private Path dataOfStopped(int index) {
        if (isRunning(index)) {
            throw new ClusterException("node " + index + " is running; stop it first");
        }
        return data(index);
    }

    private List<ProcessHandle> running(List<LocalNode> nodes) {
        return nodes.stream().flatMap(node -> processes.find(node).stream()).toList();
    }

    private void stopAll(List<ProcessHandle> running) {
        running.forEach(ProcessHandle::destroy);
        running.forEach(process -> NodeProcesses.signal(process, "CONT"));
        if (!running.stream().allMatch(process -> processes.awaitExit(process, STOP_LIMIT))) {
            killAll(running);
        }
    }

    private void killAll(List<ProcessHandle> running) {
        running.forEach(ProcessHandle::destroyForcibly);
        for (ProcessHandle process : running) {
            if (!processes.awaitExit(process, START_LIMIT)) {
                throw new ClusterException("process " + process.pid() + " survived kill -9; its disk may be stuck");
            }
        }
    }
}
