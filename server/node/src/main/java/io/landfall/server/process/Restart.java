package io.landfall.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.landfall.replication.loop.Halt;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/// Runs this process's command line afresh, under the same pid. To the disk and the peers it is a crash and a start.
///
/// It needs Linux 5.11 and glibc 2.34.
final class Restart {
    /// A disk that spoils each new copy would otherwise keep its peers copying for ever.
    static final int MOST_IN_A_ROW = 3;

    /// A process that has lived this long starts a new row.
    private static final Duration HEALTHY = Duration.ofHours(1);

    private static final String COUNT = "landfall.restarts";
    private static final int AFTER_STDERR = 3;
    private static final int LAST_DESCRIPTOR = -1;
    private static final int CLOSE_RANGE_UNSHARE = 2;
    private static final int CLOSE_RANGE_CLOEXEC = 4;

    /// The new process has the nice value of the thread that restarts it, and a merge that meets damage has 19.
    private static final Executor RESTARTER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("restart").daemon().factory());

    private Restart() {}

    /// Call at the start, since a thread takes the nice value of the one that makes it.
    static void prepare() {
        RESTARTER.execute(() -> {});
    }

    /// How many restarts have led to this process.
    static int inARow() {
        boolean wasHealthy = ManagementFactory.getRuntimeMXBean().getUptime() > HEALTHY.toMillis();
        return wasHealthy ? 0 : Integer.getInteger(COUNT, 0);
    }

    /// Returns only if it cannot restart, and says why. The process must then end. After too many restarts it stops
    /// the node itself.
    static String because(String reason) {
        int inARow = inARow();
        if (inARow >= MOST_IN_A_ROW) {
            throw Halt.andStayDown("%s, and it has restarted %d times in a row. Check its disk, and start it again"
                    .formatted(reason, inARow));
        }
        System.err.println("landfall: this node is restarting: " + reason);
        MishapCount.increment();
        return CompletableFuture.supplyAsync(() -> attempt(inARow + 1), RESTARTER)
                .join();
    }

    private static String attempt(int restarts) {
        try {
            exec(Path.of("/proc/self/exe").toRealPath(), arguments(restarts));
            return "this system would not restart it";
        } catch (Throwable e) {
            return "it cannot restart itself here (" + e + ")";
        }
    }

    /// One character for each byte, so that any encoding survives.
    private static List<String> arguments(int restarts) throws IOException {
        String line = Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1);
        List<String> arguments = new ArrayList<>(List.of(line.split("\0", -1)));
        arguments.removeLast(); // Each ends with a NUL.
        setProperty(arguments, COUNT, restarts);
        setProperty(arguments, MishapCount.PROPERTY, MishapCount.get());
        return arguments;
    }

    private static void setProperty(List<String> arguments, String name, long value) {
        arguments.removeIf(argument -> argument.startsWith("-D" + name + "="));
        arguments.add(1, "-D" + name + "=" + value);
    }

    private static void exec(Path program, List<String> arguments) throws Throwable {
        MethodHandle closeRange = Libc.function("close_range", JAVA_INT, JAVA_INT, JAVA_INT);
        MethodHandle execv = Libc.function("execv", ADDRESS, ADDRESS);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment path = arena.allocateFrom(program.toString());
            MemorySegment argv = arena.allocate(ADDRESS, arguments.size() + 1L);
            for (int i = 0; i < arguments.size(); i++) {
                argv.setAtIndex(ADDRESS, i, arena.allocateFrom(arguments.get(i), ISO_8859_1));
            }
            // Java leaves its descriptors open across an exec, with their ports and locks. This thread takes a table
            // of its own, so that none which another thread opens meanwhile is inherited either.
            if ((int) closeRange.invokeExact(AFTER_STDERR, LAST_DESCRIPTOR, CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC)
                    == 0) {
                // The new process has only the cores of this thread, so nothing may pin that again meanwhile.
                synchronized (CpuAffinity.class) {
                    CpuAffinity.set(CpuAffinity.THIS_THREAD, CpuAffinity.ofProcess());
                    var _ = (int) execv.invokeExact(path, argv);
                }
            }
        }
    }
}
