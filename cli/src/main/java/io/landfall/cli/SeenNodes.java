package io.landfall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.landfall.api.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.UUID;

/// Remembers, on the operator's machine, which node IDs each cluster has given out.
///
/// New nodes may take the addresses of retired ones, and a true list is then that of a former cluster too. But no ID is
/// used twice. Each is an empty file, so that commands which run at once cannot undo each other's notes.
record SeenNodes(Path folder) {
    static SeenNodes ofThisUser() {
        String state = System.getenv().getOrDefault("XDG_STATE_HOME", "");
        Path root = state.isEmpty() ? Path.of(System.getProperty("user.home"), ".local", "state") : Path.of(state);
        return new SeenNodes(root.resolve("landfall"));
    }

    void note(Collection<NodeStatus> answers) {
        if (withMostNodes(answers).orElse(null) instanceof NodeStatus status) {
            try {
                Path ids = Files.createDirectories(folderOf(status));
                for (int id = 0; id < status.getNodesCount(); id++) {
                    Files.write(ids.resolve(String.valueOf(id)), new byte[0]);
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write to " + folder + "; set XDG_STATE_HOME", e);
            }
        }
    }

    /// Says so if the cluster has had a node that none of these knows of.
    Optional<String> forgottenBy(Collection<NodeStatus> answers) {
        return withMostNodes(answers)
                .filter(status -> !Files.notExists(folderOf(status).resolve(String.valueOf(status.getNodesCount()))))
                .map(status -> "this cluster has had a node " + status.getNodesCount()
                        + ", of which these know nothing, so their disks are old: start the present nodes in their"
                        + " place. To give up all that came later, delete " + folderOf(status));
    }

    private static Optional<NodeStatus> withMostNodes(Collection<NodeStatus> answers) {
        return answers.stream()
                .filter(status -> status.getNodesCount() > 0)
                .max(Comparator.comparingInt(NodeStatus::getNodesCount));
    }

    private Path folderOf(NodeStatus status) {
        return folder.resolve(
                UUID.nameUUIDFromBytes(status.getFounding().getBytes(UTF_8)).toString());
    }
}
