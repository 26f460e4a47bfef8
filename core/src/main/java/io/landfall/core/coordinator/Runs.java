package io.landfall.core.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.RunningMedian;
import io.landfall.core.ledger.Binding;
import io.landfall.core.ledger.Entry;
import io.landfall.core.ledger.Ledger;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Fate;
import io.landfall.core.model.Header;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A coordinator's open tickets, at most one for each name.
final class Runs {
    /// A key is held for about as long as staging takes. So a part may wait for this many holders in a row.
    private static final int PATIENCE_IN_STAGINGS = 3;

    /// Until stagings have been timed, a cluster is taken to be slow, so that a part gives way only on evidence.
    private static final long UNTIMED_STAGING_NANOS = MILLISECONDS.toNanos(100);

    private final RunningMedian usualStaging = new RunningMedian(UNTIMED_STAGING_NANOS);
    private final Host host;
    private final Ledger ledger;
    private final Contacts contacts;
    private final Map<Ticket, Run> byTicket = new LinkedHashMap<>();
    private final Map<Bytes, Run> byName = new HashMap<>();

    Runs(Host host, Ledger ledger) {
        this.host = host;
        this.ledger = ledger;
        contacts = new Contacts(host, ledger);
    }

    /// BEGIN and the PENDs go out together. The caller has charged the client for [Run#heapBytes].
    Run begin(Header header, ToLedger.Submit submit, int client) {
        Binding binding = new Binding(header, submit.collections(), submit.origin(), host.wallMillis());
        Run run = add(ledger.begin(binding), binding);
        run.pend(submit, client);

        return run;
    }

    void takeOver(Ticket ticket, Binding binding) {
        Run run = add(ticket, binding);
        host.mark(Mark.TAKEN_OVER);
        ledger.whenLoaded(run.entry(), run::inquire);
    }

    /// How long a part may wait for older rivals. Its transaction's other parts stay staged meanwhile, and those who
    /// wait for them hold yet more keys. If that could go on for long, one hot key would stop the whole cluster.
    int patienceMillis() {
        long nanos = Math.max(host.settings().patience().toNanos(), PATIENCE_IN_STAGINGS * usualStaging.nanos());
        return (int) Math.min(NANOSECONDS.toMillis(nanos), Integer.MAX_VALUE);
    }

    void stagedWithoutWaiting(long nanos) {
        usualStaging.record(nanos);
    }

    void remove(Run run) {
        byTicket.remove(run.ticket());
        byName.remove(run.header().id().name());
        run.releaseMemory();
        ledger.release(run.entry());
    }

    @Nullable
    Run ofName(Bytes name) {
        return byName.get(name);
    }

    @Nullable
    Run ofId(TransactionId id) {
        Run run = byName.get(id.name());
        return run != null && run.header().id().equals(id) ? run : null;
    }

    /// @param entry that of any ID of the name
    Fate fateOf(Bytes name, Entry entry) {
        Run open = byName.get(name);
        return open == null ? entry.fate() : open.entry().fateWhileOpen(open.soFar());
    }

    boolean isOpen(Ticket ticket) {
        return byTicket.containsKey(ticket);
    }

    void ifOpen(Ticket ticket, Consumer<Run> task) {
        Run run = byTicket.get(ticket);
        if (run != null) {
            task.accept(run);
        }
    }

    Stream<Run> oldestFirst() {
        return byTicket.values().stream();
    }

    int size() {
        return byTicket.size();
    }

    Contacts contacts() {
        return contacts;
    }

    /// Says whether anything is left to do.
    boolean tick() {
        long now = host.nanoTime();
        for (Run run : byTicket.values().toArray(Run[]::new)) {
            run.tick(now);
        }
        return contacts.sendWatermarks() || !byTicket.isEmpty();
    }

    private Run add(Ticket ticket, Binding binding) {
        Run run = new Run(host, ledger, this, ticket, binding);
        byTicket.put(ticket, run);
        byName.put(binding.header().id().name(), run);
        return run;
    }
}
