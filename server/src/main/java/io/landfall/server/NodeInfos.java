package io.landfall.server;

import io.landfall.api.NodeInfo;
import io.landfall.core.directory.Catalog;

/// Turns the API's description of a node into the catalog's, and back.
public final class NodeInfos {
    private NodeInfos() {}

    /// A node that names no machine is taken to be on the one in its peer address.
    public static Catalog.Node toNode(NodeInfo info) {
        String peer = info.getPeer();
        String machine =
                info.getMachine().isEmpty() ? peer.substring(0, Math.max(0, peer.lastIndexOf(':'))) : info.getMachine();
        return new Catalog.Node(info.getId(), info.getApi(), peer, info.getZone(), machine);
    }

    static NodeInfo of(Catalog.Node node) {
        return NodeInfo.newBuilder()
                .setId(node.id())
                .setApi(node.api())
                .setPeer(node.peer())
                .setZone(node.zone())
                .setMachine(node.machine())
                .setRetired(node.retired())
                .setDraining(node.state() == Catalog.Node.State.DRAINING)
                .setAbsent(node.state() == Catalog.Node.State.ABSENT)
                .build();
    }
}
