package io.landfall.torture;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/// Stands in for an address that can move between machines. It passes each new connection to 127.0.0.1 on to the same
/// port of another loopback host. A connection stays with the host that it first reached.
final class Forwarder implements AutoCloseable {
    private static final int BACKLOG = 128;

    private final Set<Closeable> open = ConcurrentHashMap.newKeySet();
    private volatile String host;
    private volatile boolean closed;

    /// @param addresses as HOST:PORT
    Forwarder(List<String> addresses, String host) {
        this.host = host;
        for (String address : addresses) {
            int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
            try {
                var listener = new ServerSocket(port, BACKLOG, InetAddress.getLoopbackAddress());
                open.add(listener);
                Thread.startVirtualThread(() -> accept(listener));
            } catch (IOException e) {
                close();
                throw new UncheckedIOException(e);
            }
        }
    }

    void moveTo(String newHost) {
        host = newHost;
    }

    private void accept(ServerSocket listener) {
        try {
            while (true) {
                Socket caller = listener.accept();
                Thread.startVirtualThread(() -> forward(caller, listener.getLocalPort()));
            }
        } catch (IOException _) {
            // The forwarder has been closed.
        }
    }

    private void forward(Socket caller, int port) {
        open.add(caller);
        try (caller;
                var callee = new Socket(InetAddress.ofLiteral(host), port)) {
            if (!closed) {
                Thread.startVirtualThread(() -> copy(callee, caller));
                copy(caller, callee);
            }
        } catch (IOException _) {
            // Nothing listens there, which the caller sees as a closed connection.
        } finally {
            open.remove(caller);
        }
    }

    private static void copy(Socket from, Socket to) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            from.getInputStream().transferTo(to.getOutputStream());
        } catch (IOException _) {
            // One end has gone, and the other is closed with it.
        }
    }

    @Override
    public void close() {
        closed = true;
        for (Closeable each : open) {
            try {
                each.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
