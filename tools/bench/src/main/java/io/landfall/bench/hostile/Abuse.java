package io.landfall.bench.hostile;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/// One way to be hostile or greedy.
///
/// @param threads how many copies of it run at once. Each repeats its step until it is interrupted.
record Abuse(String name, int threads, Step step) {
    interface Step {
        void run(Held held) throws IOException, InterruptedException;
    }

    /// The connections that one step has open. They are closed when it ends.
    static final class Held implements AutoCloseable {
        private final Deque<AutoCloseable> all = new ArrayDeque<>();

        <T extends AutoCloseable> T add(T connection) {
            all.push(connection);
            return connection;
        }

        /// Keeps them open until the abuse is over.
        void keep() throws InterruptedException {
            Thread.sleep(Long.MAX_VALUE);
        }

        @Override
        public void close() {
            for (AutoCloseable connection : all) {
                try {
                    connection.close();
                } catch (Exception _) {
                    // The node has closed it first.
                }
            }
        }
    }
}
