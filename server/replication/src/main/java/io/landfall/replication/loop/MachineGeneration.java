package io.landfall.replication.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A number that the hypervisor changes whenever it restores this machine from a snapshot. Such a machine has gone
/// back on what it had acknowledged, and nothing in its own memory or on its disk can show that.
///
/// It is in the page of Linux's VMClock device, and changes before the machine runs again. Where there is none, it is
/// always 0. See journal/bugs/memory-snapshot.md. Any thread may call.
public final class MachineGeneration {
    private static final Logger LOG = LoggerFactory.getLogger(MachineGeneration.class);

    // Offsets and values in `struct vmclock_abi`, which is little-endian like every machine that nodes run on.
    private static final int MAGIC = 0;
    private static final int SIZE = 4;
    private static final int FLAGS = 24;
    private static final int COUNTER = 104;
    private static final int VCLK = 0x4b4c4356;
    private static final long HAS_COUNTER = 1 << 8;
    private static final int BYTES = COUNTER + Long.BYTES;

    private static final int READ_ONLY = 0;
    private static final int PROT_READ = 1;
    private static final int MAP_SHARED = 1;
    private static final long MAP_FAILED = -1;
    private static final VarHandle WORD = JAVA_LONG.varHandle();

    public static final MachineGeneration OF_PROCESS =
            new MachineGeneration(Path.of(System.getProperty("landfall.vmclock", "/dev/vmclock0")));

    private final @Nullable MemorySegment page;
    private final long atStart;

    MachineGeneration(Path device) {
        page = pageWithCounter(device);
        atStart = now();
    }

    /// The generation in which this process began, and the only one in which it may act.
    public long atStart() {
        return atStart;
    }

    /// Call before acting on anything that a peer has sent. It costs one load from memory.
    public void requireUnchanged() {
        if (now() != atStart) {
            throw Halt.because(
                    "its machine was restored from a snapshot, so it may have forgotten what it confirmed. Start it"
                            + " again, and it will catch up before it votes or answers",
                    null);
        }
    }

    private long now() {
        return page == null ? 0 : (long) WORD.getVolatile(page, (long) COUNTER);
    }

    private static @Nullable MemorySegment pageWithCounter(Path device) {
        if (!Files.exists(device)) {
            return null;
        }
        try {
            MemorySegment page = map(device);
            boolean hasCounter = page.get(JAVA_INT, MAGIC) == VCLK
                    && page.get(JAVA_INT, SIZE) >= BYTES
                    && (page.get(JAVA_LONG, FLAGS) & HAS_COUNTER) != 0;
            return hasCounter ? page : null;
        } catch (Throwable e) {
            LOG.warn(
                    "Cannot use {} ({}). This node cannot tell if its machine is restored from a snapshot of its memory.",
                    device,
                    e.getMessage());
            return null;
        }
    }

    /// Not through a `FileChannel`, which asks for a size, and a device has none.
    @SuppressWarnings("restricted")
    private static MemorySegment map(Path device) throws Throwable {
        MethodHandle open = libc("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        MethodHandle mmap = libc(
                "mmap", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
        MethodHandle close = libc("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        try (Arena arena = Arena.ofConfined()) {
            int file = (int) open.invokeExact(arena.allocateFrom(device.toString()), READ_ONLY);
            if (file < 0) {
                throw new IOException("this user may not read it");
            }
            var page = (MemorySegment) mmap.invokeExact(0L, (long) BYTES, PROT_READ, MAP_SHARED, file, 0L);
            var _ = (int) close.invokeExact(file);
            if (page.address() == MAP_FAILED) {
                throw new IOException("it cannot be mapped");
            }
            return page.reinterpret(BYTES);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle libc(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
