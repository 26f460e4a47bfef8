package io.landfall.core.runtime;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.wire.Decoder;
import java.util.function.Function;

/// A member's rows and the entries after them, outside any cluster.
public abstract class OfflineReplica<R extends Replica> {
    protected final R replica;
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
            for (Decoder decisions = new Decoder(entry); decisions.hasMore(); ) {
                replica.applyDecision(decisions);
            }
            index = entryIndex;
            term = entryTerm;
        }
    }

    public void save(GroupRows.Writer rows) {
        replica.takeUnsaved().accept(rows);
    }

    public int term() {
        return term;
    }

    public long index() {
        return index;
    }

    private record Nowhere(int group) implements GroupContext {
        @Override
        public ProtocolSettings settings() {
            return ProtocolSettings.defaults();
        }

        @Override
        public GroupRows rows() {
            throw new UnsupportedOperationException();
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
