package io.landfall.core.collection;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.Rows;
import io.landfall.core.group.Settings;
import io.landfall.core.group.Sizes;
import io.landfall.core.message.Address;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import java.util.List;
import java.util.function.Consumer;

/// A member's rows and the entries after them, outside any cluster.
public final class CollectionCopy {
    private static final int PAGE = 1000;

    private final CollectionReplica replica;
    private long index;
    private int term;

    public CollectionCopy(int group, Rows.View saved) {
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

    public void save(Rows.Writer rows) {
        replica.takeUnsaved().accept(rows);
    }

    public void scan(Rows.View rows, Consumer<ToGateway.Page> visitor) {
        Bytes next = Bytes.EMPTY;
        do {
            ToGateway.Page page =
                    Keys.scan(rows, new ToCollection.Scan(Bytes.EMPTY, next, Bytes.EMPTY, PAGE), Sizes.USUAL);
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

    private record Nowhere(int group) implements Host {
        @Override
        public Settings settings() {
            return Settings.defaults();
        }

        @Override
        public Rows rows() {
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
        public void reply(Address to, Message message) {}

        @Override
        public int route(int to) {
            return 0;
        }

        @Override
        public void doubt(int to) {}

        @Override
        public void mark(Mark mark, long amount) {}
    }
}
