package io.landfall.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.landfall.api.JoinNote;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/// `cluster.json`. Several commands may use one cluster at once, so it is read afresh and changed under a lock.
final class ClusterFile {
    /// @param cluster its name, which every node is told so that it refuses another cluster's data folder
    /// @param replacements for each node that was replaced, the one that took its place, both by index
    record Content(
            List<LocalNode> nodes,
            String cluster,
            boolean formed,
            LocalSettings settings,
            Map<Integer, Integer> replacements) {
        /// Earlier builds noted no replacements.
        Content {
            replacements = Objects.requireNonNullElse(replacements, Map.of());
        }

        /// Replaces the node with that index, or adds the next one.
        Content with(LocalNode node) {
            List<LocalNode> changed = new ArrayList<>(nodes);
            if (node.index() < changed.size()) {
                changed.set(node.index(), node);
            } else {
                changed.add(node);
            }
            return new Content(changed, cluster, formed, settings, replacements);
        }

        Content with(LocalSettings newSettings) {
            return new Content(nodes, cluster, formed, newSettings, replacements);
        }

        Content asFormed() {
            return new Content(nodes, cluster, true, settings, replacements);
        }

        Content withReplacement(int old, int fresh) {
            Map<Integer, Integer> changed = new TreeMap<>(replacements);
            changed.put(old, fresh);
            return new Content(nodes, cluster, formed, settings, changed)
                    .with(node(old).asRetired());
        }

        /// The member that now has the place of a replaced node, or else the last one.
        int standingInFor(int old) {
            int fresh = replacements.getOrDefault(old, members().getLast().index());
            return node(fresh).retired() ? standingInFor(fresh) : fresh;
        }

        List<LocalNode> members() {
            return nodes.stream().filter(node -> !node.retired()).toList();
        }

        LocalNode node(int index) {
            if (index < 0 || index >= nodes.size()) {
                throw new ClusterException("there is no node " + index + "; they are 0 to " + (nodes.size() - 1));
            }
            return nodes.get(index);
        }
    }

    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private final Path path;

    ClusterFile(Path dir) {
        path = dir.resolve("cluster.json");
    }

    boolean exists() {
        // An error is no absence, or a new cluster would be written over this one.
        return !Files.isRegularFile(path.resolveSibling("")) && !Files.notExists(path);
    }

    Content read() {
        try {
            return JSON.readValue(path.toFile(), Content.class);
        } catch (IOException e) {
            throw new ClusterException(path + " is not a local cluster's file; restore it, or use another folder");
        }
    }

    /// Describes a new cluster.
    void create(LocalSettings settings) {
        List<LocalNode> nodes = IntStream.range(0, settings.nodes())
                .mapToObj(index -> describe(index, settings))
                .toList();
        write(new Content(nodes, UUID.randomUUID().toString(), false, settings, Map.of()));
    }

    /// A node that has yet to run.
    LocalNode describe(int index, LocalSettings settings) {
        String api = "127.0.0.1:" + (settings.basePort() + index);
        String peer = "127.0.0.1:" + (settings.basePort() + LocalSettings.PEER_OFFSET + index);
        return new LocalNode(index, 0, api, peer, data(index).toString(), data(index) + ".log", index, false);
    }

    Path data(int index) {
        return path.resolveSibling("node-" + index);
    }

    /// Whether any node of this folder has ever heard of a node with that ID, be it listed here or not.
    boolean hasJoined(String founding, int id) {
        return !Files.notExists(path.resolveSibling(JoinNote.name(founding, id)));
    }

    private void write(Content content) {
        try {
            Path next = path.resolveSibling(".cluster.json.new");
            JSON.writerWithDefaultPrettyPrinter().writeValue(next.toFile(), content);
            try (FileChannel written = FileChannel.open(next, WRITE)) {
                written.force(true);
            }
            Files.move(next, path, ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Content update(UnaryOperator<Content> change) {
        // A file lock keeps out other processes, but not other threads.
        synchronized (ClusterFile.class) {
            try (FileChannel lock = FileChannel.open(path.resolveSibling(".cluster.lock"), CREATE, WRITE)) {
                lock.lock();
                Content changed = change.apply(read());
                write(changed);
                return changed;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
