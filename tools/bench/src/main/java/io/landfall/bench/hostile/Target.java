package io.landfall.bench.hostile;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/// The cluster that a [HostileClient] abuses, its own collections there, and what it has been told.
final class Target {
    /// Keys of a megabyte each in [#large], and keys that one transaction of an import writes.
    static final int LARGE_KEYS = 64;

    static final int MOST_KEYS = 10_000;
    static final int MOST_REQUEST_BYTES = 4 << 20;

    final String large;
    final String imported;
    final String contended;

    /// Never written, so that a long poll of it waits.
    final String idle;
    /// Of its consumers.
    final String places;

    /// Another loopback address than other clients', where there is one, so that nodes see it as another machine.
    final InetSocketAddress source = sourceAddress();

    private final List<InetSocketAddress> nodes;
    private final String prefix;
    private final AtomicLong ids = new AtomicLong();
    private final Map<String, LongAdder> answers = new ConcurrentHashMap<>();

    Target(List<String> addresses, String prefix) {
        this.prefix = prefix;
        large = prefix + "-large";
        imported = prefix + "-imported";
        contended = prefix + "-contended";
        idle = prefix + "-idle";
        places = contended + ".landfall-consumers";
        nodes = addresses.stream().map(Target::parse).toList();
    }

    private static InetSocketAddress parse(String address) {
        int colon = address.lastIndexOf(':');
        var node = new InetSocketAddress(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
        if (node.isUnresolved() || !node.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException("the hostile client runs only against a cluster on this machine");
        }
        return node;
    }

    private static InetSocketAddress sourceAddress() {
        try (Socket probe = new Socket()) {
            var other = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 0);
            probe.bind(other);
            return other;
        } catch (IOException _) {
            return new InetSocketAddress(0);
        }
    }

    InetSocketAddress anyNode() {
        return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    }

    String newId() {
        return prefix + "-" + ids.incrementAndGet();
    }

    void count(String answer, long times) {
        answers.computeIfAbsent(answer, _ -> new LongAdder()).add(times);
    }

    Map<String, Long> answers() {
        Map<String, Long> counts = new TreeMap<>();
        answers.forEach((answer, count) -> counts.put(answer, count.sum()));
        return counts;
    }
}
