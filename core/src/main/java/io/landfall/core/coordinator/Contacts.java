package io.landfall.core.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.group.Host;
import io.landfall.core.ledger.Ledger;
import io.landfall.core.message.ToCollection;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.Watermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// The collections that a coordinator has dealt with: whether they answer, and which of them are owed a watermark.
final class Contacts {
    private static final long QUIET_NANOS = SECONDS.toNanos(2);
    private static final long WATERMARK_PERIOD_NANOS = MILLISECONDS.toNanos(500);
    /// The floor lags by a period and a closing takes a moment to apply, so it takes more than one to cover a ticket.
    private static final int WATERMARKS_OWED = 3;

    final class Contact {
        final int collection;
        private long lastHeardNanos = host.nanoTime();
        private boolean quiet;
        private int watermarksOwed;

        private Contact(int collection) {
            this.collection = collection;
        }

        void send(ToCollection message) {
            host.send(collection, message);
        }

        void heard() {
            quiet = false;
            lastHeardNanos = host.nanoTime();
        }

        void unanswered(long askedNanos) {
            long now = host.nanoTime();
            quiet |= now - askedNanos >= QUIET_NANOS && now - lastHeardNanos >= QUIET_NANOS;
            host.doubt(collection);
        }

        boolean isQuiet() {
            return quiet;
        }

        /// Says that the collection may now hold a receipt that it can soon forget.
        void touch() {
            if (watermarksOwed == 0) {
                owed.add(this);
            }
            watermarksOwed = WATERMARKS_OWED;
        }
    }

    private final Host host;
    private final Ledger ledger;
    private final Map<Integer, Contact> byCollection = new HashMap<>();
    private final List<Contact> owed = new ArrayList<>();
    /// The floor of a period ago. Few tickets below it are still open, so watermarks stay small.
    private Ticket floor;

    private long nextWatermarkNanos;

    Contacts(Host host, Ledger ledger) {
        this.host = host;
        this.ledger = ledger;
        floor = ledger.floor();
        nextWatermarkNanos = host.nanoTime();
    }

    Contact of(int collection) {
        return byCollection.computeIfAbsent(collection, Contact::new);
    }

    void send(int collection, ToCollection message) {
        Contact contact = of(collection);
        contact.send(message);
        contact.touch();
    }

    /// Sends those that are due, from the applied state alone, and says whether more are owed.
    boolean sendWatermarks() {
        if (host.nanoTime() - nextWatermarkNanos >= 0) {
            nextWatermarkNanos = host.nanoTime() + WATERMARK_PERIOD_NANOS;
            Map<Integer, Set<Ticket>> open = openBelowFloor();
            for (Contact contact : owed) {
                contact.send(
                        new ToCollection.Forget(new Watermark(floor, open.getOrDefault(contact.collection, Set.of()))));
                contact.watermarksOwed--;
            }
            owed.removeIf(contact -> contact.watermarksOwed == 0);
            floor = ledger.floor();
        }
        return !owed.isEmpty();
    }

    private Map<Integer, Set<Ticket>> openBelowFloor() {
        Map<Integer, Set<Ticket>> open = new HashMap<>();
        ledger.applied().forEach((ticket, binding) -> {
            if (ticket.isBefore(floor)) {
                for (int collection : binding.collections()) {
                    open.computeIfAbsent(collection, _ -> new LinkedHashSet<>()).add(ticket);
                }
            }
        });
        return open;
    }
}
