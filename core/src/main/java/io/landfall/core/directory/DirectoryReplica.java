package io.landfall.core.directory;

import io.landfall.core.group.Host;
import io.landfall.core.group.Leader;
import io.landfall.core.group.Replica;
import io.landfall.core.group.Rounds;
import io.landfall.core.group.Rows;
import io.landfall.core.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/// The directory as its log leaves it: every event since the cluster was formed.
public final class DirectoryReplica extends Replica {
    private final Catalog founded;
    private final Balancing balancing;
    private final List<Catalog.Event> events;
    private int savedEvents;

    public DirectoryReplica(Host host, Rows.View saved, Catalog founded, Balancing balancing) {
        super(host, saved);
        this.founded = founded;
        this.balancing = balancing;
        events = EventRows.load(saved);
        savedEvents = events.size();
    }

    @Override
    protected void applyDecision(Decoder entry) {
        events.addAll(entry.list(Catalog.Event::read));
    }

    @Override
    protected Consumer<Rows.Writer> takeUnsaved() {
        Consumer<Rows.Writer> writes = EventRows.save(savedEvents, events.subList(savedEvents, events.size()));
        savedEvents = events.size();
        return writes;
    }

    @Override
    protected Leader lead(Rounds rounds) {
        return new DirectoryLeader(host, rounds, founded.with(events), new ArrayList<>(events), balancing);
    }
}
