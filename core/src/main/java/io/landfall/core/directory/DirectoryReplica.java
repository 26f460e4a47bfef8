package io.landfall.core.directory;

import io.landfall.core.group.Host;
import io.landfall.core.group.Leader;
import io.landfall.core.group.Replica;
import io.landfall.core.group.Rounds;
import io.landfall.core.group.Rows;
import io.landfall.core.message.Address;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.message.ToGateway;
import io.landfall.core.wire.Decoder;
import java.util.function.Consumer;

/// The directory as its log leaves it: every event since the cluster was formed.
public final class DirectoryReplica extends Replica {
    private final Balancing balancing;
    private final CatalogHistory history;
    /// At most a stretch behind the history, so that a term begins as quickly in an old cluster as in a new one.
    private Catalog recent;

    private int savedEvents;

    public DirectoryReplica(Host host, Rows.View saved, Catalog founded, Balancing balancing) {
        super(host, saved);
        this.balancing = balancing;
        history = EventRows.load(saved, host.sizes());
        recent = founded.with(history.from(0));
        savedEvents = history.end().version();
    }

    @Override
    protected void applyDecision(Decoder entry) {
        history.add(entry.list(Catalog.Event::read));
        if (history.end().version() - recent.version() >= Stretch.MOST_EVENTS) {
            recent = catalog();
        }
    }

    private Catalog catalog() {
        return recent.with(history.from(recent.version()));
    }

    @Override
    protected Consumer<Rows.Writer> takeUnsaved() {
        Consumer<Rows.Writer> writes = EventRows.save(savedEvents, history.from(savedEvents));
        savedEvents = history.end().version();
        return writes;
    }

    @Override
    protected Leader lead(Rounds rounds) {
        return new DirectoryLeader(host, rounds, catalog(), history.copy(), balancing);
    }

    /// A cold start can wait for a member that only this log names, and then no leader can say where it is.
    @Override
    public boolean answerLocally(Address from, Message message) {
        if (message instanceof ToDirectory.Share share) {
            history.after(share.after())
                    .ifPresent(events ->
                            host.reply(from, new ToGateway.SharedCatalog(new ToGateway.Events(share.after(), events))));
        }
        return message instanceof ToDirectory.Share;
    }
}
