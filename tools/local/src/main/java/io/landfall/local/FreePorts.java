package io.landfall.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/// Finds ports for a local cluster. They lie below those that the system gives to outgoing connections, so that
/// none is taken while its node is down.
public final class FreePorts {
    private static final int LOWEST = 2000;
    private static final int USUAL_END = 32_600;
    private static final int RANGE = 200;
    private static final int MOST_RANGES = 88;
    private static final int FEWEST_RANGES = 40;
    private static final int USUAL_NODES = 16;
    private static final int MOST_NODES = 99;

    /// The ranges of the clusters that are recorded for tests. Their folders name their addresses.
    private static final List<Integer> RECORDED = List.of(3_800, 10_800);

    /// A range's last port stays bound until this process ends, which keeps other processes from picking the range.
    private static final List<ServerSocket> claims = new ArrayList<>();

    private FreePorts() {}

    /// The base of a range of ports that is this process's alone.
    public static synchronized int base() {
        int end = end();
        int ranges = Math.min(MOST_RANGES, (end - LOWEST) / RANGE);
        int first = end - ranges * RANGE;
        int start = ThreadLocalRandom.current().nextInt(ranges);
        for (int i = 0; i < ranges; i++) {
            int base = first + (start + i) % ranges * RANGE;
            if (RECORDED.stream().allMatch(recorded -> Math.abs(base - recorded) >= RANGE) && claim(base, MOST_NODES)) {
                return base;
            }
        }
        throw new ClusterException(
                "no free range of ports between " + first + " and " + end + "; stop some local clusters");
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

    /// Outgoing ports usually begin at 32768, but on some machines at 16384. If they leave no room, the risk stays.
    private static int end() {
        try {
            String range = Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
                    .getFirst();
            int firstOutgoing = Integer.parseInt(range.split("\\s+", -1)[0]);
            boolean leavesRoom = firstOutgoing >= LOWEST + FEWEST_RANGES * RANGE;
            return leavesRoom ? Math.min(USUAL_END, firstOutgoing / RANGE * RANGE) : USUAL_END;
        } catch (IOException notLinux) {
            return USUAL_END;
        }
    }

    /// The range is claimed before its ports are tried. Trying a port binds it for a moment, which in another process's
    /// range could be the moment in which one of its nodes starts.
    private static boolean claim(int base, int nodes) {
        try {
            ServerSocket claim = bind(base + RANGE - 1);
            if (IntStream.range(0, nodes)
                    .allMatch(i -> isFree(base + i) && isFree(base + LocalSettings.PEER_OFFSET + i))) {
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
