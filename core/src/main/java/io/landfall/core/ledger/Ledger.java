package io.landfall.core.ledger;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Host;
import io.landfall.core.group.PageBudget;
import io.landfall.core.group.Rounds;
import io.landfall.core.group.RowCache;
import io.landfall.core.group.Rows;
import io.landfall.core.message.Address;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Header;
import io.landfall.core.model.Outcome;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A ledger shard as its leader of one term writes it. Every write is logged in that term or not at all, which is why
/// no successor can begin or give up a ticket that is not its own.
public final class Ledger {
    /// Partials are also listed under this prefix, which no ID can have.
    private static final Bytes PARTIALS = new Bytes(new byte[] {0});

    private final Host host;
    private final Rounds rounds;
    private final LedgerReplica replica;
    private final RowCache<IdRow> cache;
    private long nextSequence;

    Ledger(Host host, Rounds rounds, LedgerReplica replica) {
        this.host = host;
        this.rounds = rounds;
        this.replica = replica;
        cache = new RowCache<>(host, rounds, IdRow::new);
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
        IdRow name = cache.pin(id.name());
        return new Entry(id, id.attempt() == 1 ? name : cache.pin(id.bytes()), name);
    }

    public void whenLoaded(Entry entry, Runnable task) {
        cache.whenLoaded(List.of(entry.name, entry.own), task);
    }

    public void release(Entry entry) {
        cache.unpin(entry.name);
        if (entry.id.attempt() > 1) {
            cache.unpin(entry.own);
        }
    }

    /// Binds the ID, which must be neither bound nor finished, to a new ticket.
    public Ticket begin(Binding binding) {
        Ticket ticket = new Ticket(host.group(), rounds.term(), nextSequence++);
        binding.write(ticket.write(rounds.decide().choice(LedgerReplica.Decision.BEGIN)));
        return ticket;
    }

    /// Closes the ticket that the ID is bound to, and records its outcome, in one step.
    public void close(Ticket ticket, Entry entry, Header header, Outcome outcome) {
        Encoder decision = ticket.write(rounds.decide().choice(LedgerReplica.Decision.CLOSE));
        record(decision, entry, header.fingerprint(), header.sinceMicros(), outcome);
    }

    /// Records a loss for an ID that is neither bound nor finished.
    ///
    /// @param header null if its content was never seen
    public void lose(Entry entry, @Nullable Header header, Outcome loss) {
        long fingerprint = header == null ? IdRow.ANY_CONTENT : header.fingerprint();
        record(rounds.decide(), entry, fingerprint, header == null ? 0 : header.sinceMicros(), loss);
    }

    public void listPartials(Address from, ToLedger.ListPartials request) {
        rounds.hold(() -> replica.answerFromRows(from, rows -> partials(rows, request)));
    }

    /// Lets go of rows that are saved, and says whether any remain.
    public boolean trim() {
        return cache.trim();
    }

    private void record(Encoder decision, Entry entry, long fingerprint, long sinceMicros, Outcome outcome) {
        if (entry.own.outcome != null) {
            throw new IllegalStateException(entry.id + " already has an outcome");
        }
        entry.own.outcome = outcome;
        entry.own.fingerprint = fingerprint;
        entry.own.sinceMicros = outcome.landed() ? 0 : sinceMicros;
        entry.own.term = rounds.term();
        put(decision, entry.own);
        if (outcome.landed() && entry.id.attempt() > 1) {
            entry.name.landedAttempt = entry.id.attempt();
            put(decision, entry.name);
        }
        if (outcome.kind() == Outcome.Kind.PARTIAL) {
            decision.choice(LedgerReplica.Decision.PUT)
                    .array(partialKey(entry.own.key))
                    .array(new byte[0]);
        }
    }

    private void put(Encoder decision, IdRow row) {
        decision.choice(LedgerReplica.Decision.PUT).bytes(row.key).array(row.encode());
        cache.written(row);
    }

    private static byte[] partialKey(Bytes id) {
        return new Encoder()
                .raw(PARTIALS.array(), 0, 1)
                .raw(id.array(), 0, id.array().length)
                .toArray();
    }

    private static ToGateway.Partials partials(Rows.View rows, ToLedger.ListPartials request) {
        List<Bytes> ids = new ArrayList<>();
        List<Outcome> outcomes = new ArrayList<>();
        PageBudget budget = new PageBudget(request.limit());
        rows.scan(Rows.Table.KEYS, partialKey(request.after()), (key, _) -> {
            if (!new Bytes(key).startsWith(PARTIALS)) {
                return false;
            }
            IdRow row = new IdRow(new Bytes(Arrays.copyOfRange(key, 1, key.length)));
            if (row.key.equals(request.after())) {
                return true;
            }
            ids.add(row.key);
            if (budget.isSpent()) {
                return false;
            }
            byte[] stored = requireNonNull(rows.get(Rows.Table.KEYS, row.key.array()));
            row.load(stored);
            outcomes.add(requireNonNull(row.outcome));
            budget.spend(stored.length);
            return true;
        });
        return new ToGateway.Partials(ids.subList(0, outcomes.size()), outcomes, ids.size() > outcomes.size());
    }
}
