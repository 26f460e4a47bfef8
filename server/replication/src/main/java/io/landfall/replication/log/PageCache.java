package io.landfall.replication.log;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/// Linux can keep a file in memory for months, and a read of it then says nothing about the disk.
public final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;

    private PageCache() {}

    /// Asks that the next read of the file's first bytes go to the disk. It changes nothing else, and may do nothing.
    ///
    /// @param bytes 0 for the whole file
    public static void evict(Path file, long bytes) {
        try (Arena arena = Arena.ofConfined()) {
            MethodHandle advise = function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
            MethodHandle close = function("close", JAVA_INT);
            int descriptor = (int)
                    function("open", ADDRESS, JAVA_INT).invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
            if (descriptor >= 0) {
                var _ = (int) advise.invokeExact(descriptor, 0L, bytes, POSIX_FADV_DONTNEED);
                var _ = (int) close.invokeExact(descriptor);
            }
        } catch (Throwable _) {
            // This system has no such call.
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
