package io.landfall.core.ledger;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.RecentRows;
import io.landfall.core.group.Rounds;
import io.landfall.core.group.RowCache;
import io.landfall.core.message.Address;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Closure;
import io.landfall.core.model.Decline;
import io.landfall.core.model.Header;
import io.landfall.core.model.Origin;
import io.landfall.core.model.Outcome;
import io.landfall.core.model.Retention;
import io.landfall.core.model.Stamp;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A ledger shard as its leader of one term writes it. Every write is logged in that term or not at all, which is why
/// no successor can begin or give up a ticket that is not its own.
public final class Ledger {

    private final Host host;
    private final Rounds rounds;
    private final LedgerReplica replica;
    private final RowCache<IdRow> cache;
    private final Horizon horizon;
    private long nextSequence;

    Ledger(Host host, Rounds rounds, LedgerReplica replica) {
        this.host = host;
        this.rounds = rounds;
        this.replica = replica;
        // Few IDs are asked for again once their outcome is saved, so they would only crowd the cache.
        cache = new RowCache<>(host, rounds, RecentRows.NONE, IdRow::new);
        horizon = new Horizon(host, rounds, replica.expired());
    }

    public Rounds rounds() {
        return rounds;
    }

    /// The tickets that are open in the applied state.
    public Map<Ticket, Binding> applied() {
        return replica.open();
    }

    /// By the applied state, no ticket below this can begin any more.
    public Ticket floor() {
        return replica.floor(rounds.term());
    }

    /// The entry may be used once [#whenLoaded] says so, and until it is released.
    public Entry pin(TransactionId id) {
        IdRow name = cache.pin(IdKeys.of(id.name()));
        Bytes repaired = id.repairedName();
        return new Entry(
                id,
                id.attempt() == 1 ? name : cache.pin(IdKeys.of(id.bytes())),
                name,
                repaired == null ? null : cache.pin(IdKeys.of(repaired)));
    }

    public void whenLoaded(Entry entry, Runnable task) {
        cache.whenLoaded(
                entry.repaired == null
                        ? List.of(entry.name, entry.own)
                        : List.of(entry.name, entry.own, entry.repaired),
                () -> whenLandedIsLoaded(entry, task));
    }

    /// A name's fate includes the outcome of the attempt that landed. Which one that is never changes once it is set.
    private void whenLandedIsLoaded(Entry entry, Runnable task) {
        int attempt = entry.landedAttempt();
        if (attempt <= 1 || attempt == entry.id.attempt() || entry.landed != null) {
            task.run();
        } else {
            entry.landed = cache.pin(IdKeys.of(new TransactionId(entry.id.name(), attempt).bytes()));
            cache.whenLoaded(List.of(entry.landed), task);
        }
    }

    public void release(Entry entry) {
        cache.unpin(entry.name);
        if (entry.id.attempt() > 1) {
            cache.unpin(entry.own);
        }
        if (entry.repaired != null) {
            cache.unpin(entry.repaired);
        }
        if (entry.landed != null) {
            cache.unpin(entry.landed);
        }
    }

    /// Binds the ID, which must be neither bound nor finished, to a new ticket.
    public Ticket begin(Binding binding) {
        Ticket ticket = new Ticket(host.group(), rounds.term(), nextSequence++);
        binding.write(ticket.write(rounds.decide().choice(LedgerReplica.Decision.BEGIN)));
        return ticket;
    }

    /// Closes the ticket that the ID is bound to, and records its outcome, in one step.
    public void close(Ticket ticket, Entry entry, Binding binding, Outcome outcome) {
        Encoder decision = ticket.write(rounds.decide().choice(LedgerReplica.Decision.CLOSE));
        bindRequest(entry, binding.origin());
        record(decision, entry, binding.header().fingerprint(), binding.header().sinceMicros(), outcome);
    }

    /// Records a loss for an ID that is neither bound nor finished.
    ///
    /// @param header null if its content was never seen
    /// @param call the call that submitted it, or 0
    public void lose(Entry entry, @Nullable Header header, int call, Outcome loss) {
        long fingerprint = header == null ? IdRow.ANY_CONTENT : header.fingerprint();
        Outcome stamped = loss.stamped(new Stamp(host.wallMillis(), call));
        record(rounds.decide(), entry, fingerprint, header == null ? 0 : header.sinceMicros(), stamped);
    }

    /// Ends a name that is not decided, and of which no attempt is open.
    public void decline(Entry entry, Decline why, Origin origin) {
        if (entry.isDecided()) {
            throw new IllegalStateException(entry.id.name() + " has already landed or been declined");
        }
        bindRequest(entry, origin);
        entry.name.declined = new IdRow.Declined(why, new Stamp(host.wallMillis(), origin.call()));
        put(rounds.decide(), entry.name);
    }

    private static void bindRequest(Entry entry, Origin origin) {
        if (entry.name.request == 0) {
            entry.name.request = origin.request();
        }
    }

    public void listPartials(Address from, ToLedger.ListPartials request) {
        rounds.hold(() -> replica.answerFromRows(from, rows -> PartialRows.open(rows, request, host.sizes())));
    }

    /// How many partials the applied state has recorded.
    public long partials() {
        return replica.partials();
    }

    public void feedPartials(Address from, ToLedger.FeedPartials request) {
        rounds.hold(() -> {
            if (request.after() == replica.partials()) {
                host.reply(from, new ToGateway.PartialFeed(List.of(), request.after(), false));
            } else {
                replica.answerFromRows(from, rows -> PartialRows.feed(rows, request, host.sizes()));
            }
        });
    }

    /// Closes the open partial that this entry is. No repair of it may be open.
    public void acknowledge(Entry entry, String note) {
        closePartial(rounds.decide(), entry.id.name(), entry.name, new Closure.Acknowledged(note));
    }

    public void age(Retention retention, long wallMillis) {
        horizon.advance(retention, wallMillis);
    }

    /// Whether nothing may be said or recorded of this ID any more. Once true, it stays true.
    ///
    /// Behind the horizon no attempt begins. An unfinished name is kept whole, so its known IDs answer.
    ///
    /// @param open the attempt of its name that has a ticket, if any
    public boolean hasExpired(Entry entry, @Nullable TransactionId open) {
        if (!horizon.hasPassed(entry.name)) {
            return false;
        }
        boolean isKept = open != null || entry.name.closure instanceof Closure.Open;
        return !isKept || (entry.own.outcome == null && !entry.id.equals(open));
    }

    /// Whether this would be a new repair of a name that is behind the horizon, and has no partial that is still open.
    public boolean repairsExpired(Entry entry) {
        return entry.repaired != null
                && entry.outcome() == null
                && entry.landedAttempt() == 0
                && horizon.hasPassed(entry.repaired)
                && !(entry.repaired.closure instanceof Closure.Open);
    }

    /// Lets go of rows that are saved, and says whether any remain.
    public boolean trim() {
        return cache.trim();
    }

    private void record(Encoder decision, Entry entry, long fingerprint, long sinceMicros, Outcome outcome) {
        if (entry.outcome() != null) {
            throw new IllegalStateException(entry.id + " already has an outcome");
        }
        boolean wasDecided = entry.isDecided();
        entry.own.outcome = outcome;
        entry.own.fingerprint = fingerprint;
        entry.own.sinceMicros = outcome.landed() ? 0 : sinceMicros;
        entry.own.term = rounds.term();
        if (outcome.kind() == Outcome.Kind.PARTIAL) {
            entry.name.closure = Closure.open();
            entry.id.write(decision.choice(LedgerReplica.Decision.OPEN_PARTIAL));
        }
        put(decision, entry.own);
        if (entry.id.attempt() > 1 && outcome.landed()) {
            entry.name.landedAttempt = entry.id.attempt();
            put(decision, entry.name);
        } else if (entry.id.attempt() > 1 && !wasDecided) {
            // The row of a name that has landed may hold a megabyte, so later losses do not rewrite it.
            entry.name.laterLosses = entry.name.laterLosses.withLater(entry.id.attempt(), outcome);
            put(decision, entry.name);
        }
        if (outcome.landed() && entry.repaired != null) {
            host.mark(Mark.REPAIRED);
            closePartial(
                    decision,
                    requireNonNull(entry.id.repairedName()),
                    entry.repaired,
                    new Closure.Repaired(entry.id.attempt()));
        }
    }

    private void closePartial(Encoder decision, Bytes named, IdRow name, Closure closure) {
        if (!(name.closure instanceof Closure.Open)) {
            throw new IllegalStateException(named + " has no open partial to close");
        }
        name.closure = closure;
        put(decision, name);
        new TransactionId(named, Math.max(1, name.landedAttempt))
                .write(decision.choice(LedgerReplica.Decision.CLOSE_PARTIAL));
    }

    private void put(Encoder decision, IdRow row) {
        decision.choice(LedgerReplica.Decision.PUT).bytes(row.key).array(row.encode());
        cache.written(row);
        row.wasStored = false;
        boolean ofPartial = row.closure != null || (row.outcome != null && row.outcome.kind() == Outcome.Kind.PARTIAL);
        if (ofPartial && IdKeys.millis(row.key) != IdKeys.UNTIMED) {
            decision.choice(LedgerReplica.Decision.PUT)
                    .bytes(IdKeys.lasting(row.key))
                    .array(row.encode());
        }
    }
}
