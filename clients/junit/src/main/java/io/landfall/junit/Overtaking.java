package io.landfall.junit;

import com.google.protobuf.Duration;
import io.grpc.ManagedChannel;
import io.landfall.api.AdminGrpc;
import io.landfall.api.Faults;
import io.landfall.api.OverviewRequest;
import io.landfall.api.PartOutcome;
import io.landfall.client.Credentials;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Makes a partial as an outage does: commits do not reach one collection, and a rival takes the keys meanwhile. */
final class Overtaking implements AutoCloseable {
    /** The longest that a node allows by default. The rival waits for as long as the booking's hold lasts. */
    private static final Duration RIVALS_TIMEOUT =
            Duration.newBuilder().setSeconds(60).build();

    private static final long PATIENCE_SECONDS = 90;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Landfall landfall;
    private final String collection;
    private final ManagedChannel channel;

    Overtaking(String address, Landfall landfall, String collection) {
        this.landfall = landfall.withDeadline(java.time.Duration.ofSeconds(PATIENCE_SECONDS));
        this.collection = collection;
        channel = Credentials.none().channelTo(address).build();
    }

    Outcome.Partial run(Runnable booking, Draft rival) {
        CompletableFuture<Void> booked;
        CompletableFuture<Outcome> overtook;
        String id;
        setFaults(Faults.newBuilder()
                .addStalls(Faults.Stall.newBuilder()
                        .setStep(Faults.Stall.Step.COMMIT)
                        .setCollection(collection))
                .build());
        try {
            booked = CompletableFuture.runAsync(booking, task -> new Thread(task, "landfall-booking").start());
            id = await(this::halfLanded, booked)
                    .orElseThrow(() -> new IllegalStateException("The booking must write to '" + collection
                            + "' and to another collection, and not be lost."));
            String rivalId = "rival-" + UUID.randomUUID();
            overtook = landfall.async()
                    .submit(rival.toBuilder(rivalId).setTimeout(RIVALS_TIMEOUT).build());
            await(() -> landfall.lookup(rivalId).filter(this::isStaged), overtook);
        } finally {
            setFaults(Faults.getDefaultInstance());
        }
        if (!(overtook.join() instanceof Outcome.Committed)) {
            throw new IllegalStateException("The rival did not commit: " + overtook.join());
        }
        Outcome ended = landfall.resolve(id);
        if (!(ended instanceof Outcome.Partial partial)) {
            throw new IllegalStateException("The rival must write a key of the booking in '" + collection
                    + "', or leave no room for its add: " + ended);
        }
        booked.join();
        return partial;
    }

    private Optional<String> halfLanded() {
        return admin().overview(OverviewRequest.getDefaultInstance()).getLongPendingList().stream()
                .flatMap(pending -> landfall.lookup(pending.getId()).stream())
                .filter(this::isStaged)
                .filter(open -> open.parts().stream().anyMatch(part -> part.getState() == PartOutcome.State.LANDED))
                .map(Outcome::id)
                .findFirst();
    }

    private boolean isStaged(Outcome outcome) {
        return outcome.parts().stream()
                .anyMatch(
                        part -> part.getCollection().equals(collection) && part.getState() == PartOutcome.State.STAGED);
    }

    /** Empty if the work ends first. Throws what the work threw. */
    private static <T> Optional<T> await(Supplier<Optional<T>> search, CompletableFuture<?> work) {
        long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
        for (; !work.isDone() && System.nanoTime() - end < 0; LockSupport.parkNanos(POLL_NANOS)) {
            Optional<T> found = search.get();
            if (found.isPresent()) {
                return found;
            }
        }
        work.getNow(null);
        return Optional.empty();
    }

    private void setFaults(Faults faults) {
        admin().setFaults(faults);
    }

    private AdminGrpc.AdminBlockingStub admin() {
        return AdminGrpc.newBlockingStub(channel).withDeadlineAfter(PATIENCE_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
