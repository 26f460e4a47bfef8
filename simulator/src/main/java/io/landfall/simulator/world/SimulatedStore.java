package io.landfall.simulator.world;

import io.landfall.storage.Store;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// A [Store] in memory. Each call takes effect after a while, and reports after another, so an answer may be stale
/// by the time that it arrives.
final class SimulatedStore implements Store {
    private static final int MAX_PAGE_ROWS = 200;

    private final World world;
    private final SimulatedProcess process;
    private final Rows rows;
    /// When each group's latest write will have been reported.
    private final Map<Integer, Long> busyUntilNanos = new HashMap<>();

    private int glimpses;

    SimulatedStore(World world, SimulatedProcess process, Rows rows) {
        this.world = world;
        this.process = process;
        this.rows = rows;
    }

    @Override
    public CompletableFuture<Void> write(int group, Consumer<Writer> writes) {
        return inOrder(group, () -> rows.write(group, writes, world.storeWatcher));
    }

    /// Reads a copy, since these rows change with each put and a real store's only with the whole write.
    @Override
    public <T> CompletableFuture<T> rewrite(int group, BiFunction<View, Writer, T> writes) {
        List<T> result = new ArrayList<>();
        return write(group, writer -> result.add(writes.apply(rows.group(group).copy(), writer)))
                .thenApply(_ -> result.getFirst());
    }

    @Override
    public Glimpse glimpse(int group, byte[] key) {
        return ++glimpses % 3 == 0
                ? Glimpse.UNKNOWN
                : new Glimpse(true, rows.group(group).get(Table.KEYS, key));
    }

    @Override
    public CompletableFuture<List<byte @Nullable []>> lookUp(List<Lookup> lookups) {
        return later(() -> {
            List<byte @Nullable []> found = new ArrayList<>();
            for (Lookup lookup : lookups) {
                found.add(rows.group(lookup.group()).get(Table.KEYS, lookup.key()));
            }
            return found;
        });
    }

    @Override
    public <T> CompletableFuture<T> read(int group, Function<View, T> reader) {
        return later(() -> readNow(group, reader));
    }

    @Override
    public <T> T readNow(int group, Function<View, T> reader) {
        return reader.apply(rows.group(group));
    }

    @Override
    public CompletableFuture<Void> flush() {
        long finished = rows.writes();
        return later(() -> finished).thenAccept(rows::flush);
    }

    @Override
    public CompletableFuture<Void> setAside(int group, byte[] entries) {
        return later(() -> group).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Export> export(int group) {
        return later(() -> new Pages(rows.group(group).copy()));
    }

    @Override
    public Import startImport(int group) {
        Rows.Group copy = new Rows.Group();
        return new Import() {
            @Override
            public CompletableFuture<Void> add(byte[] page) {
                return inOrder(group, () -> {
                    ByteBuf in = Unpooled.wrappedBuffer(page);
                    while (in.isReadable()) {
                        copy.rows.put(readBytes(in), readBytes(in));
                    }
                });
            }

            @Override
            public CompletableFuture<Void> finish() {
                return inOrder(group, () -> rows.replace(group, copy));
            }

            @Override
            public void abandon() {}
        };
    }

    @Override
    public void close() {}

    private <T> CompletableFuture<T> later(Supplier<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        process.after(process.diskNanos(), () -> {
            T value = work.get();
            process.after(process.diskNanos(), () -> result.complete(value));
        });
        return result;
    }

    @SuppressWarnings("NullAway") // null is the only Void
    private CompletableFuture<Void> inOrder(int group, Runnable work) {
        long now = world.nowNanos();
        long effect = Math.max(now, busyUntilNanos.getOrDefault(group, now)) + process.diskNanos();
        long report = effect + process.diskNanos();
        busyUntilNanos.put(group, report);
        CompletableFuture<Void> result = new CompletableFuture<>();
        process.after(effect - now, work);
        process.after(report - now, () -> result.complete(null));
        return result;
    }

    private static byte[] readBytes(ByteBuf in) {
        return ByteBufUtil.getBytes(in.readSlice(in.readInt()));
    }

    private final class Pages implements Export {
        private final Rows.Group copy;
        private final Iterator<Map.Entry<byte[], byte[]>> unread;

        Pages(Rows.Group copy) {
            this.copy = copy;
            this.unread = copy.rows.entrySet().iterator();
        }

        @Override
        public byte @Nullable [] state(byte[] key) {
            return copy.get(Table.STATE, key);
        }

        @Override
        public CompletableFuture<byte[]> nextPage() {
            return later(() -> {
                ByteBuf page = Unpooled.buffer();
                for (int left = world.random().nextInt(1, MAX_PAGE_ROWS); left > 0 && unread.hasNext(); left--) {
                    var row = unread.next();
                    page.writeInt(row.getKey().length).writeBytes(row.getKey());
                    page.writeInt(row.getValue().length).writeBytes(row.getValue());
                }
                return ByteBufUtil.getBytes(page);
            });
        }

        @Override
        public void close() {}
    }
}
