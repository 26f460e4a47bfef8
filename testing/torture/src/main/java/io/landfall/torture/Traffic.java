package io.landfall.torture;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;
/// Starts clients at a steady rate, whether or not the earlier ones have finished.

final class Traffic implements AutoCloseable {
    /// Bounds the history's growth while a cluster answers nothing.
    private static final int MAX_CLIENTS = 8000;

    /// What one client does. Its number is unique in the traffic.
    interface Client {
        void run(long number, RandomGenerator random);
    }

    private final Crowd clients = new Crowd();
    private final Semaphore room = new Semaphore(MAX_CLIENTS);
    private final Crowd starter = new Crowd();
    private volatile boolean stopped;

    private Traffic() {}

    static Traffic start(int perSecond, SplittableRandom random, Client client) {
        var traffic = new Traffic();
        traffic.starter.start(() -> traffic.startClients(perSecond, random, client));
        return traffic;
    }

    /// Starts no more clients, and does not wait.
    void stop() {
        stopped = true;
    }

    /// Waits for the clients that have started.
    @Override
    public void close() {
        stop();
        starter.close();
        clients.close();
    }

    private void startClients(int perSecond, SplittableRandom random, Client client) {
        long startNanos = System.nanoTime();
        for (long next = 0; !stopped; next++) {
            long number = next;
            SplittableRandom own = random.split();
            Crowd.sleep(Duration.ofNanos(startNanos + (long) (number * 1e9 / perSecond) - System.nanoTime()));
            if (room.tryAcquire()) {
                clients.start(() -> {
                    client.run(number, own);
                    room.release();
                });
            }
        }
    }
}
