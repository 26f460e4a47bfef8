package io.landfall.replication.net;

import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/// Turns HOST:PORT into socket addresses.
final class Addresses {
    private Addresses() {}

    /// Asks the name service on another thread, since it may be slow.
    static CompletableFuture<InetSocketAddress> resolve(String address) {
        String host = host(address);
        boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        Executor executor = numeric ? Runnable::run : Thread::startVirtualThread;
        return CompletableFuture.supplyAsync(() -> resolveNow(address), executor);
    }

    static InetSocketAddress resolveNow(String address) {
        int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
        InetSocketAddress resolved = new InetSocketAddress(host(address), port);
        if (resolved.isUnresolved()) {
            throw new UncheckedIOException(new UnknownHostException(host(address)));
        }
        return resolved;
    }

    static String host(String address) {
        return address.substring(0, Math.max(0, address.lastIndexOf(':')));
    }
}
