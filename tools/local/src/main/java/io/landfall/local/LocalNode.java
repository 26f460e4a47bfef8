package io.landfall.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/// One entry of `cluster.json`.
///
/// @param pid of its latest process, which may have ended
/// @param id its number in the cluster, which for a founder is its index
/// @param retired replaced for good, so no longer started with the others
public record LocalNode(
        int index, long pid, String api, String peer, String data, String log, int id, boolean retired) {
    /// What all its processes have printed.
    public List<String> logLines() {
        try {
            return new String(Files.readAllBytes(Path.of(log)), UTF_8).lines().toList();
        } catch (NoSuchFileException neverStarted) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    LocalNode withPid(long newPid) {
        return new LocalNode(index, newPid, api, peer, data, log, id, retired);
    }

    LocalNode withId(int newId) {
        return new LocalNode(index, pid, api, peer, data, log, newId, retired);
    }

    LocalNode withAddressesOf(LocalNode other) {
        return new LocalNode(index, pid, other.api, other.peer, data, log, id, retired);
    }

    LocalNode withApi(String newApi) {
        return new LocalNode(index, pid, newApi, peer, data, log, id, retired);
    }

    LocalNode asRetired() {
        return new LocalNode(index, pid, api, peer, data, log, id, true);
    }

    LocalNode asMember() {
        return new LocalNode(index, pid, api, peer, data, log, id, false);
    }
}
