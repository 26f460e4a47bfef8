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
            landfall.transact(landfall.name(), tx -> tx.put(CAPACITY, LANE, 6));

            // A real service stores each cart's name with the cart. Every step's name follows from it.
            String ada = landfall.name();
            String bob = landfall.name();
            String cy = landfall.name();
            reserve(landfall, ada, Duration.ofMinutes(15));
            reserve(landfall, bob, Duration.ofMinutes(15));
            reserve(landfall, cy, Duration.ofSeconds(1));
            IO.println("Ada, Bob and Cy each reserve 2 of the lane's 6 pallets.");

            IO.println("Ada pays: " + pay(landfall, ada, "ada").getClass().getSimpleName());
            landfall.transact(landfall.name(bob, "cancel"), tx -> tx.release(CAPACITY, hold(bob)));
            IO.println("Bob cancels. Cy walks away.");
            while (landfall.read(CAPACITY, hold(cy)).getRevision() != 0) {
                Thread.sleep(100);
            }
            IO.println("Cy pays too late: " + pay(landfall, cy, "cy").message());
            IO.println(landfall.read(CAPACITY, LANE).getInt() + " pallets are free.");
        }
    }

    static Outcome reserve(Landfall landfall, String cart, Duration time) {
        return landfall.transact(
                landfall.name(cart, "reserve"), tx -> tx.reserve(CAPACITY, hold(cart), LANE, 2, time));
    }

    static Outcome pay(Landfall landfall, String cart, String shipper) {
        return landfall.transact(landfall.name(cart, "pay"), tx -> {
            long pallets = tx.confirm(CAPACITY, hold(cart));
            tx.add(INVOICES, "owed/" + shipper + "/" + RUN, 475 * pallets).atomic();
        });
    }

    static String hold(String cart) {
        return "hold/" + cart;
    }
}
