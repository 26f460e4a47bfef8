import io.landfall.api.Faults;
import io.landfall.api.NodeInfo;
import io.landfall.api.StatusRequest;
import io.landfall.local.Admins;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/// Stage machinery, and no part of an application: until it is closed, no COMMIT reaches one collection.
/// Only nodes that were started with `--test-faults` allow it.
final class Outage implements AutoCloseable {
    private final Admins admins = new Admins();
    private final List<NodeInfo> nodes;

    Outage(String anyNode, String collection) {
        nodes = admins.at(anyNode).status(StatusRequest.getDefaultInstance()).getNodesList().stream()
                .filter(node -> !node.getRetired())
                .toList();
        var stall = Faults.Stall.newBuilder().setStep(Faults.Stall.Step.COMMIT).setCollection(collection);
        set(Faults.newBuilder().addStalls(stall).build());
    }

    void lastUntil(BooleanSupplier condition) {
        long limit = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - limit > 0) {
                throw new IllegalStateException("Nothing happened for a minute. Check ./landfall status.");
            }
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
    }

    @Override
    public void close() {
        set(Faults.getDefaultInstance());
        admins.close();
    }

    private void set(Faults faults) {
        nodes.forEach(node -> admins.at(node.getApi()).setFaults(faults));
    }
}
