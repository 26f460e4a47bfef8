package io.landfall.server.process;

import io.landfall.replication.loop.Contention;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/// Asks Linux how much of this node's cores other programs use, and how long its loops wait for a core.
///
/// Only time outside the kernel counts as another's, since the kernel's work on packets is the node's own.
final class ContentionMeter {
    private static final Duration PERIOD = Duration.ofMillis(500);

    /// Linux reports CPU time in hundredths of a second, whatever its own tick is.
    private static final double NANOS_PER_TICK = 1e7;

    private static final String ALLOWED_CORES = "Cpus_allowed:";

    /// In `/proc/self/stat`, counted from the end of the program's name.
    private static final int COLUMN_OF_USER_TIME = 12;

    /// @param neighboursTicks summed over the cores
    /// @param waitedNanos by thread
    record Reading(long nanos, int cores, long neighboursTicks, Map<Path, Long> waitedNanos) {
        Contention since(Reading before) {
            if (cores != before.cores || cores == 0) {
                return Contention.NONE;
            }
            double passed = (double) (nanos - before.nanos);
            long waited = waitedNanos.entrySet().stream()
                    .mapToLong(now -> now.getValue() - before.waitedNanos.getOrDefault(now.getKey(), now.getValue()))
                    .max()
                    .orElse(0);
            double used = NANOS_PER_TICK * (double) (neighboursTicks - before.neighboursTicks);
            return new Contention(Math.clamp(used / cores / passed, 0, 1), Math.clamp(waited / passed, 0, 1));
        }
    }

    private final Path proc;
    private final List<Path> loopThreads = new ArrayList<>();

    /// Call once the loops' threads run.
    ContentionMeter(Path proc) throws IOException {
        this.proc = proc;
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(proc.resolve("self/task"))) {
            for (Path thread : threads) {
                if (ThreadPinning.nameOf(thread).matches("(loop|network)-.*")) {
                    loopThreads.add(thread);
                }
            }
        }
    }

    static void watch(Consumer<Contention> listener) {
        Path proc = Path.of("/proc");
        if (!Files.exists(proc.resolve("self/schedstat"))) {
            return;
        }
        Thread.ofPlatform().daemon().name("neighbour-watch").start(() -> {
            while (true) {
                try {
                    LockSupport.parkNanos(PERIOD.toNanos());
                    new ContentionMeter(proc).follow(listener);
                } catch (IOException _) {
                    // The process may be out of descriptors for now, or a thread has ended.
                    listener.accept(Contention.NONE);
                }
            }
        });
    }

    private void follow(Consumer<Contention> listener) throws IOException {
        for (Reading before = read(System.nanoTime()); !loopThreads.isEmpty(); ) {
            LockSupport.parkNanos(PERIOD.toNanos());
            Reading now = read(System.nanoTime());
            listener.accept(now.since(before));
            before = now;
        }
    }

    Reading read(long nanos) throws IOException {
        BigInteger allowed = text(proc.resolve("self/status"))
                .lines()
                .filter(line -> line.startsWith(ALLOWED_CORES))
                .map(line -> new BigInteger(
                        line.substring(ALLOWED_CORES.length()).strip().replace(",", ""), 16))
                .findFirst()
                .orElse(BigInteger.ZERO);
        int cores = 0;
        long ticks = 0;
        for (String line : text(proc.resolve("stat")).lines().toList()) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                String[] columns = line.substring("cpu".length()).split(" ", 3);
                if (allowed.testBit(Integer.parseInt(columns[0]))) {
                    cores++;
                    ticks += Long.parseLong(columns[1]);
                }
            }
        }
        String own = text(proc.resolve("self/stat"));
        ticks -= column(own.substring(own.lastIndexOf(')')), COLUMN_OF_USER_TIME);
        Map<Path, Long> waited = new HashMap<>();
        for (Path thread : loopThreads) {
            waited.put(thread, column(text(thread.resolve("schedstat")), 1));
        }
        return new Reading(nanos, cores, ticks, waited);
    }

    private static long column(String line, int index) {
        return Long.parseLong(line.split(" ", -1)[index]);
    }

    private static String text(Path file) throws IOException {
        return Files.readString(file, StandardCharsets.ISO_8859_1);
    }
}
