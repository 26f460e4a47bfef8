import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.UUID;

/// Keeps pallets for three shippers while they pay. One pays, one cancels, and one walks away.
class Checkout {
    static final String INVOICES = "example-invoices";
    static final String CAPACITY = "example-capacity";

    /// Keeps each run's keys apart.
    static final String RUN = UUID.randomUUID().toString().substring(0, 6);

    static final String LANE = "lane/HAM-LIS/" + RUN;

    static void main(String[] args) throws InterruptedException {
        try (Landfall landfall = Landfall.connect(args.length > 0 ? args[0] : "127.0.0.1:7400")) {
            landfall.createCollection(INVOICES);
            landfall.createCollection(CAPACITY);
            landfall.transact("stock-" + RUN, tx -> tx.put(CAPACITY, LANE, 6));

            reserve(landfall, "ada", Duration.ofMinutes(15));
            reserve(landfall, "bob", Duration.ofMinutes(15));
            reserve(landfall, "cy", Duration.ofSeconds(1));
            IO.println("Ada, Bob and Cy each reserve 2 of the lane's 6 pallets.");

            IO.println("Ada pays: " + pay(landfall, "ada").getClass().getSimpleName());
            landfall.transact("cancel-bob-" + RUN, tx -> tx.release(CAPACITY, hold("bob")));
            IO.println("Bob cancels. Cy walks away.");
            while (landfall.read(CAPACITY, hold("cy")).getRevision() != 0) {
                Thread.sleep(100);
            }
            IO.println("Cy pays too late: " + pay(landfall, "cy").message());
            IO.println(landfall.read(CAPACITY, LANE).getInt() + " pallets are free.");
        }
    }

    static Outcome reserve(Landfall landfall, String shipper, Duration time) {
        return landfall.transact(
                "reserve-" + shipper + "-" + RUN, tx -> tx.reserve(CAPACITY, hold(shipper), LANE, 2, time));
    }

    static Outcome pay(Landfall landfall, String shipper) {
        return landfall.transact("pay-" + shipper + "-" + RUN, tx -> {
            long pallets = tx.confirm(CAPACITY, hold(shipper));
            tx.add(INVOICES, "owed/" + shipper + "/" + RUN, 475 * pallets).atomic();
        });
    }

    static String hold(String shipper) {
        return "hold/" + shipper + "/" + RUN;
    }
}
