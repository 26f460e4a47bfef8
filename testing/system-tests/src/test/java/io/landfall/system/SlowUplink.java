package io.landfall.system;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;

/// Passes connections on to a node, and what their clients send only at a set rate.
final class SlowUplink implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final AtomicInteger connections = new AtomicInteger();

    SlowUplink(String api, int bytesPerSecond) throws IOException {
        int port = Integer.parseInt(api.substring(api.lastIndexOf(':') + 1));
        inBackground(() -> {
            while (true) {
                Socket near = listener.accept();
                connections.incrementAndGet();
                Socket far = new Socket(InetAddress.getLoopbackAddress(), port);
                inBackground(() -> far.getInputStream().transferTo(near.getOutputStream()));
                inBackground(() -> carry(near, far, bytesPerSecond));
            }
        });
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    int connections() {
        return connections.get();
    }

    private static boolean carry(Socket from, Socket to, int bytesPerSecond) throws IOException, InterruptedException {
        try (from;
                to) {
            byte[] chunk = new byte[bytesPerSecond / 10];
            for (int length; (length = from.getInputStream().read(chunk)) > 0; ) {
                Thread.sleep(Duration.ofSeconds(length).dividedBy(bytesPerSecond));
                to.getOutputStream().write(chunk, 0, length);
            }
        }
        return true;
    }

    private static void inBackground(Callable<?> work) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                work.call();
            } catch (Exception _) {
                // The test, or one end of the connection, is done.
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
