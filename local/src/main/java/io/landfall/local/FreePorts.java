package io.landfall.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/// Finds ports for a local cluster, below 32768 so that no outgoing connection takes one while its node is down.
public final class FreePorts {
    private static final int FIRST = 15_000;
    private static final int RANGE = 200;
    private static final int RANGES = 88;
    private static final int USUAL_NODES = 16;
    private static final int MOST_NODES = 99;

    /// A range's last port stays bound until this process ends, which keeps other processes from picking the range.
    private static final List<ServerSocket> claims = new ArrayList<>();

    private FreePorts() {}

    /// The base of a range of ports that is this process's alone.
    public static synchronized int base() {
        int start = ThreadLocalRandom.current().nextInt(RANGES);
        for (int i = 0; i < RANGES; i++) {
            int base = FIRST + (start + i) % RANGES * RANGE;
            if (claim(base, MOST_NODES)) {
                return base;
            }
        }
        throw new ClusterException("no free range of ports between 15000 and 32600; stop some local clusters");
    }

    /// The preferred base if its ports are free, and otherwise any free one.
    public static synchronized int base(int preferred) {
        return claim(preferred, USUAL_NODES) ? preferred : base();
    }

    /// Checked before a node starts, or whoever has its port might be taken for it.
    static void require(LocalNode node) {
        for (String address : List.of(node.api(), node.peer())) {
            int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
            // A node that was killed a moment ago may still be closing its sockets.
            if (!Poll.until(Duration.ofSeconds(5), () -> isFree(port))) {
                throw new ClusterException("node " + node.index() + " cannot start: port " + port
                        + " is in use; stop what listens there, or give a new cluster another --base-port");
            }
        }
    }

    /// The range is claimed before its ports are tried. Trying a port binds it for a moment, which in another process's
    /// range could be the moment in which one of its nodes starts.
    private static boolean claim(int base, int nodes) {
        try {
            ServerSocket claim = bind(base + RANGE - 1);
            if (IntStream.range(0, nodes).allMatch(i -> isFree(base + i) && isFree(base + Settings.PEER_OFFSET + i))) {
                claims.add(claim);
                return true;
            }
            claim.close();
            return false;
        } catch (IOException taken) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try {
            bind(port).close();
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    private static ServerSocket bind(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
