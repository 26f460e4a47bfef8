package io.landfall.local;

import java.util.List;
import java.util.stream.Stream;

/// How a local cluster's nodes are run. Kept in `cluster.json`, so that a node starts again as it did before.
///
/// @param basePort node i has its API on `basePort + i` and meets its peers on `basePort + 100 + i`
/// @param ledgerShards 0 for the default
/// @param zones node i is in zone `i % zones`; 0 gives no node a zone
/// @param jvms how many node JVMs share the machine; 0 for just this cluster's
public record LocalSettings(
        int nodes,
        int basePort,
        int ledgerShards,
        int zones,
        boolean testFaults,
        int jvms,
        List<String> jvmOptions,
        List<String> nodeOptions) {
    static final int PEER_OFFSET = 100;

    public LocalSettings {
        if (nodes < 5 || nodes > PEER_OFFSET) {
            throw new ClusterException("a local cluster has 5 to 100 nodes, not " + nodes);
        }
        if (zones < 0) {
            throw new ClusterException("a cluster cannot have " + zones + " zones");
        }
        if (basePort < 1 || basePort + PEER_OFFSET + nodes > 65536) {
            throw new ClusterException("base port " + basePort + " leaves no room for the nodes; try 7400");
        }
    }

    public static LocalSettings of(int nodes, int basePort) {
        return new LocalSettings(nodes, basePort, 0, 0, false, 0, List.of(), List.of());
    }

    /// On free ports, and accepting injected faults.
    public static LocalSettings forTests(int nodes) {
        return of(nodes, FreePorts.base()).withTestFaults(true);
    }

    public LocalSettings withTestFaults(boolean on) {
        return new LocalSettings(nodes, basePort, ledgerShards, zones, on, jvms, jvmOptions, nodeOptions);
    }

    public LocalSettings withLedgerShards(int shards) {
        return new LocalSettings(nodes, basePort, shards, zones, testFaults, jvms, jvmOptions, nodeOptions);
    }

    public LocalSettings withZones(int count) {
        return new LocalSettings(nodes, basePort, ledgerShards, count, testFaults, jvms, jvmOptions, nodeOptions);
    }

    /// Sizes each JVM for a machine that runs this many of them, as when several clusters share it.
    public LocalSettings withJvms(int count) {
        return new LocalSettings(nodes, basePort, ledgerShards, zones, testFaults, count, jvmOptions, nodeOptions);
    }

    public LocalSettings withJvmOptions(String... more) {
        return new LocalSettings(
                nodes, basePort, ledgerShards, zones, testFaults, jvms, plus(jvmOptions, more), nodeOptions);
    }

    /// Adds arguments to `landfall node`.
    public LocalSettings withNodeOptions(String... more) {
        return new LocalSettings(
                nodes, basePort, ledgerShards, zones, testFaults, jvms, jvmOptions, plus(nodeOptions, more));
    }

    private static List<String> plus(List<String> list, String[] more) {
        return Stream.concat(list.stream(), Stream.of(more)).toList();
    }
}
