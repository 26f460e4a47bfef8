package io.landfall.core.runtime;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.Roster;
import io.landfall.core.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// A member's rows and the entries after them, outside any cluster.
public abstract class OfflineReplica<R extends Replica> {
    private static final int MOST_UNSAVED_BYTES = 1 << 20;

    protected final R replica;
    private long unsavedBytes;
    private long index;
    private int term;

    protected OfflineReplica(int group, Function<GroupContext, R> load) {
        replica = load.apply(new Nowhere(group));
        index = replica.appliedIndex();
        term = replica.appliedTerm();
    }

    /// Skips an entry that the rows hold, and any after a gap.
    public void apply(long entryIndex, int entryTerm, byte[] entry) {
        if (entryIndex == index + 1) {
            replica.take(entry);
            unsavedBytes += entry.length;
            index = entryIndex;
            term = entryTerm;
        }
    }

    /// The convoys of which it has a record, oldest first.
    public List<Roster> convoys() {
        return replica.convoys();
    }

    /// Of one of the [#convoys]. Nothing more will be logged here, so it reports from any term.
    public ConvoyReport report(ConvoyId convoy) {
        return replica.held()
                .report(convoy, replica.context.group(), Integer.MAX_VALUE)
                .orElseThrow();
    }

    public boolean holdsShares() {
        return replica.holdsShares();
    }

    /// Applies the first share that it holds, and the plain decisions behind it. Returns the number of its block.
    public long releaseNext() {
        return replica.held().releaseNext();
    }

    public void save(GroupRows.Writer rows) {
        replica.takeAllUnsaved().accept(rows);
    }

    /// The heap holds all that was applied since the last save.
    public boolean isSaveDue() {
        return unsavedBytes > MOST_UNSAVED_BYTES;
    }

    /// Call once the writes of a [#save] are over, before applying more.
    public void saveFinished() {
        unsavedBytes = 0;
        replica.saveFinished();
    }

    public int term() {
        return term;
    }

    public long index() {
        return index;
    }

    /// An entry may start work on the rows, which never runs here.
    private record IdleRows() implements GroupRows {
        @Override
        public void write(Consumer<Writer> writes, Runnable written) {}

        @Override
        public <T> void rewrite(BiFunction<View, Writer, T> writes, Consumer<T> written) {}

        @Override
        public void lookUp(Bytes key, int mostBytes, Consumer<byte @Nullable []> found) {}

        @Override
        public <T> void read(Function<View, T> reader, Consumer<T> result) {}

        @Override
        public void read(
                ReplyAddress asker, Function<View, Optional<Message>> reader, Consumer<Optional<Message>> result) {}
    }

    private record Nowhere(int group) implements GroupContext {
        @Override
        public ProtocolSettings settings() {
            return ProtocolSettings.defaults();
        }

        @Override
        public GroupRows rows() {
            return new IdleRows();
        }

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {}

        @Override
        public void soon(Runnable task) {}

        @Override
        public void send(int to, Message message) {}

        @Override
        public void reply(ReplyAddress to, Message message) {}

        @Override
        public int route(int to) {
            return 0;
        }

        @Override
        public void doubt(int to) {}

        @Override
        public void mark(Metric metric, long amount) {}
    }
}
