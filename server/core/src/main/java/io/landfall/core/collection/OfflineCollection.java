package io.landfall.core.collection;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProtocolSettings;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import java.util.List;
import java.util.function.Consumer;

/// A member's rows and the entries after them, outside any cluster.
public final class OfflineCollection {
    private static final int PAGE = 1000;

    private final CollectionReplica replica;
    private long index;
    private int term;

    public OfflineCollection(int group, GroupRows.View saved) {
        replica = new CollectionReplica(new Nowhere(group), saved);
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

    public void scan(GroupRows.View rows, Consumer<ToGateway.Page> visitor) {
        Bytes next = Bytes.EMPTY;
        do {
            ToGateway.Page page =
                    KeyRows.scan(rows, new ToCollection.Scan(Bytes.EMPTY, next, Bytes.EMPTY, PAGE), SizeLimits.USUAL);
            visitor.accept(page);
            next = page.next();
        } while (!next.isEmpty());
    }

    public int term() {
        return term;
    }

    public long index() {
        return index;
    }

    public long revision() {
        return replica.revision();
    }

    /// The IDs of the transactions whose parts are open.
    public List<String> staged() {
        return replica.openParts().values().stream()
                .map(part -> part.header().id().toString())
                .sorted()
                .toList();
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
