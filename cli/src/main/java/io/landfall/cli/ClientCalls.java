package io.landfall.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Outcome;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.api.Transaction;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.undo.ClusterCalls;
import io.landfall.undo.Refusal;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/// Carries an undo's calls through the Java client.
record ClientCalls(Landfall landfall) implements ClusterCalls {
    @Override
    public Optional<Outcome> lookUp(String id) {
        return call(() -> landfall.fate(id))
                .map(fate -> fate.asked()
                        .map(asked -> asked.answer().toBuilder())
                        .orElseGet(Outcome::newBuilder)
                        .setFate(fate.answer())
                        .build());
    }

    @Override
    public ReadResponse read(ReadRequest request) {
        return call(() -> landfall.read(request));
    }

    @Override
    public ChangesResponse changes(ChangesRequest request) {
        return call(() -> landfall.changes(request));
    }

    @Override
    public String clusterId() {
        return landfall.clusterId();
    }

    @Override
    public Outcome submit(Transaction transaction) {
        return call(() -> landfall.submit(transaction)).answer();
    }

    @Override
    public void sleep(Duration time) {
        Uninterruptibles.sleepUninterruptibly(time);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    private static <T> T call(Supplier<T> call) {
        try {
            return call.get();
        } catch (LandfallException e) {
            throw Refusal.CODES.contains(e.code())
                    ? new Refusal(
                            e.code(),
                            String.valueOf(e.getMessage()),
                            e.prunedThrough().orElse(0))
                    : e;
        }
    }
}
