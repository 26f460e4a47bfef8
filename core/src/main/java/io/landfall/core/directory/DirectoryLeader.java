package io.landfall.core.directory;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.group.Host;
import io.landfall.core.group.Leader;
import io.landfall.core.group.Rounds;
import io.landfall.core.message.Address;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.message.ToGateway;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/// Creates collections, replaces nodes, and keeps every node's catalog fresh.
final class DirectoryLeader implements Leader {
    private static final int MAX_COLLECTIONS = 20_000;
    private static final long REMIND_AFTER_NANOS = SECONDS.toNanos(2);

    private final Host host;
    private final Rounds rounds;
    private final List<Catalog.Event> events;
    /// The nodes that have not fetched since the last change, or in this term.
    private final Set<Integer> behind = new TreeSet<>();

    private Catalog catalog;
    private Cells cells;
    private long nextReminderNanos;

    DirectoryLeader(Host host, Rounds rounds, Catalog catalog, List<Catalog.Event> events) {
        this.host = host;
        this.rounds = rounds;
        this.catalog = catalog;
        this.events = events;
        cells = new Cells(catalog.nodes());
        everyoneIsBehind();
        nextReminderNanos = host.nanoTime();
    }

    @Override
    public void receive(Address from, Message message) {
        switch (message) {
            case ToDirectory.Fetch(int version) -> fetch(from, version);
            case ToDirectory.Revoke(String tokenId) -> rounds.answer(from, revoke(tokenId));
            case ToDirectory.Create(String name) -> rounds.answer(from, create(name));
            case ToDirectory.Replace request -> rounds.answer(from, replace(request));
            default -> {}
        }
    }

    private void fetch(Address from, int version) {
        if (version <= events.size()) {
            behind.remove(from.node());
            rounds.answer(from, new ToGateway.Events(version, List.copyOf(events.subList(version, events.size()))));
        }
    }

    private ToGateway revoke(String tokenId) {
        if (!catalog.isRevoked(tokenId)) {
            decide(List.of(new Catalog.Revocation(tokenId)));
        }
        return new ToGateway.Done();
    }

    private ToGateway create(String name) {
        if (catalog.collection(name) == null) {
            if (catalog.collections().size() >= MAX_COLLECTIONS) {
                return invalid("the cluster already has " + MAX_COLLECTIONS + " collections; use key prefixes instead");
            }
            decide(List.of(
                    Placer.collection(catalog, cells, new Shares(catalog.nodes(), catalog.collections()), name)));
        }
        return new ToGateway.Done();
    }

    private ToGateway replace(ToDirectory.Replace request) {
        if (request.dead() >= catalog.nodes().size()) {
            return invalid("there is no node " + request.dead() + "; `landfall status` lists them");
        }
        Catalog.Node dead = catalog.nodes().get(request.dead());
        Optional<Catalog.Node> sameAddress = catalog.nodes().stream()
                .filter(node ->
                        !node.retired() && node.peer().equals(request.fresh().peer()))
                .findAny();
        if (dead.retired()) {
            boolean repeated = sameAddress.filter(node -> node.id() > dead.id()).isPresent();
            return repeated ? new ToGateway.Done() : invalid("node " + dead.id() + " has already been replaced");
        }
        if (sameAddress.isPresent()) {
            return invalid("that address belongs to node " + sameAddress.get().id()
                    + "; an empty node started there rejoins as that node by itself");
        }
        decide(Placer.replace(
                catalog, dead, request.fresh().numbered(catalog.nodes().size())));
        return new ToGateway.Done();
    }

    private void decide(List<Catalog.Event> decided) {
        rounds.decide().list(decided, Catalog.Event::write);
        events.addAll(decided);
        catalog = catalog.with(decided);
        if (decided.stream().anyMatch(Catalog.Node.class::isInstance)) {
            cells = new Cells(catalog.nodes());
        }
        everyoneIsBehind();
        nextReminderNanos = host.nanoTime();
    }

    private void everyoneIsBehind() {
        behind.clear();
        catalog.nodes().stream().filter(node -> !node.retired()).forEach(node -> behind.add(node.id()));
    }

    @Override
    public void beforeRound() {
        if (host.nanoTime() - nextReminderNanos >= 0) {
            nextReminderNanos = host.nanoTime() + REMIND_AFTER_NANOS;
            behind.forEach(node -> rounds.answer(new Address(node, -1, 0), new ToGateway.CatalogChanged()));
        }
    }

    @Override
    public boolean tick() {
        if (!behind.isEmpty() && host.nanoTime() - nextReminderNanos >= 0) {
            rounds.request();
        }
        return !behind.isEmpty();
    }

    private static ToGateway invalid(String message) {
        return new ToGateway.Declined(ToGateway.Declined.Why.INVALID, message);
    }
}
