package io.landfall.local;

/// One entry of `cluster.json`.
///
/// @param pid of its latest process, which may have ended
/// @param id its number in the cluster, which for a founder is its index
/// @param retired replaced for good, so no longer started with the others
public record LocalNode(
        int index, long pid, String api, String peer, String data, String log, int id, boolean retired) {
    LocalNode withPid(long newPid) {
        return new LocalNode(index, newPid, api, peer, data, log, id, retired);
    }

    LocalNode withId(int newId) {
        return new LocalNode(index, pid, api, peer, data, log, newId, retired);
    }

    LocalNode withAddressesOf(LocalNode other) {
        return new LocalNode(index, pid, other.api, other.peer, data, log, id, retired);
    }

    LocalNode asRetired() {
        return new LocalNode(index, pid, api, peer, data, log, id, true);
    }

    LocalNode asMember() {
        return new LocalNode(index, pid, api, peer, data, log, id, false);
    }
}
