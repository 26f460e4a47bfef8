package io.landfall.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;

/// Reads and sets the cores on which one of this process's threads may run. It works on Linux only.
final class CpuAffinity {
    /// Stands for the calling thread.
    static final int THIS_THREAD = 0;

    /// Enough for 4,096 cores.
    private static final int MASK_WORDS = 64;

    private static final MethodHandle GET = Libc.function("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle SET = Libc.function("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);

    private CpuAffinity() {}

    /// The cores that the operator has given this process. They are those of its first thread, which is never moved.
    static BitSet ofProcess() {
        return of((int) ProcessHandle.current().pid());
    }

    /// Empty if the thread has ended.
    static BitSet of(int thread) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
            call(GET, thread, mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    /// Does nothing if the thread has ended, or if the system does not allow it. While a thread holds this class's
    /// monitor, no other can move it.
    static synchronized void set(int thread, BitSet cores) {
        try (Arena arena = Arena.ofConfined()) {
            call(SET, thread, arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cores.toLongArray(), MASK_WORDS)));
        }
    }

    private static void call(MethodHandle function, int thread, MemorySegment mask) {
        try {
            var _ = (int) function.invokeExact(thread, mask.byteSize(), mask);
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }
}
