import io.landfall.client.FollowedPartial;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.client.Settings;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/// Books freight through a fault, so that the invoice lands and the capacity does not, and then makes it good.
class Tidewell {
    static final String INVOICES = "example-invoices";
    static final String CAPACITY = "example-capacity";
    static final long PRICE = 950;

    /// Keeps each run's keys apart.
    static final String RUN = UUID.randomUUID().toString().substring(0, 6);

    static final String LANE = "lane/HAM-LIS/" + RUN;

    static void main(String[] args) {
        String node = args.length > 0 ? args[0] : "127.0.0.1:7400";
        // At the default hold of 10 s, the fault would have to last that long.
        try (Landfall landfall = Landfall.connect(node, Settings.defaults().withHold(Duration.ofSeconds(1)))) {
            landfall.createCollection(INVOICES);
            landfall.createCollection(CAPACITY);
            landfall.transact("stock-" + RUN, tx -> tx.put(CAPACITY, LANE, 2));
            IO.println("The lane has room for 2 pallets.");

            String booking = "booking-ada-" + RUN;
            CompletableFuture<Outcome> ada;
            try (Outage outage = new Outage(node, CAPACITY)) {
                IO.println("A fault keeps commits from reaching capacity. Ada books both pallets.");
                ada = CompletableFuture.supplyAsync(() -> book(landfall, booking, "ada"));
                outage.lastUntil(() -> owed(landfall, "ada") == PRICE);
                IO.println("Her invoice has landed. Her hold on the lane runs out, and Bob books it.");
                String rival = "booking-bob-" + RUN;
                CompletableFuture.runAsync(() -> book(landfall, rival, "bob"));
                outage.lastUntil(() -> owed(landfall, "bob") == PRICE);
            }
            if (!(ada.join() instanceof Outcome.Partial partial)) {
                throw new IllegalStateException("The fault should have made a partial, not " + ada.join());
            }
            IO.println("The fault heals. %s is PARTIAL: it landed in %s, but not in %s (%s).".formatted(
                    partial.id(),
                    partial.landed().getFirst().getCollection(),
                    partial.notLanded().getFirst().getCollection(),
                    partial.notLanded().getFirst().getReason()));
            IO.println("Ada owes " + owed(landfall, "ada") + " for freight that will not sail.");

            // A real worker runs for ever, from the cursor that it saved last.
            FollowedPartial next = landfall.followPartials("")
                    .filter(each -> each.partial().id().equals(partial.id()))
                    .findFirst()
                    .orElseThrow();
            CreditNotes worker = new CreditNotes(landfall);
            IO.println("The worker follows the partials: " + worker.makeGood(next.partial()));
            IO.println("It crashes before saving its cursor, and does it again: " + worker.makeGood(next.partial()));
            IO.println("Ada owes " + owed(landfall, "ada") + ". See for yourself: ./landfall outcome " + partial.id());
        }
    }

    static Outcome book(Landfall landfall, String booking, String shipper) {
        return landfall.transact(booking, tx -> {
            tx.insert(INVOICES, "invoice/" + booking, PRICE);
            tx.insert(INVOICES, "account-of/" + booking, account(shipper));
            tx.add(INVOICES, account(shipper), PRICE);
            tx.add(CAPACITY, LANE, -2, 0);
        });
    }

    static long owed(Landfall landfall, String shipper) {
        return landfall.read(INVOICES, account(shipper)).getInt();
    }

    static String account(String shipper) {
        return "owed/" + shipper + "/" + RUN;
    }
}
