package io.landfall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.landfall.api.Change;
import io.landfall.api.ConsumeRequest;
import io.landfall.api.ConsumeResponse;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One call of {@code consume}: runs the handler on the changes that a node gives it. The node decides all else. */
final class Consuming {
    private final Landfall landfall;
    private final ConsumeRequest.Builder request;
    private final BiConsumer<Tx, Change> handler;

    /** The next batch has so much longer than the deadline, or a slow handler could never commit. */
    private long lastBatchNanos;

    Consuming(Landfall landfall, ConsumeRequest.Builder request, BiConsumer<Tx, Change> handler) {
        this.landfall = landfall;
        this.request =
                request.setCopy(ThreadLocalRandom.current().nextInt() | 1).setWait(Landfall.FOLLOW_WAIT);
        this.handler = handler;
    }

    void step() {
        ConsumeResponse next = landfall.page(AsyncLandfall::consume, request.build());
        request.setState(next.getState()).clearFailure().clearGaveUp();
        if (next.getChangesCount() > 0) {
            long began = System.nanoTime();
            handle(next);
            lastBatchNanos = System.nanoTime() - began;
        }
        Workers.pause(landfall, next.getPauseMicros());
    }

    private void handle(ConsumeResponse batch) {
        try {
            Outcome outcome = landfall.withMoreTime(lastBatchNanos).transact(batch.getTransaction(), tx -> {
                if (tx.read(batch.getPlaceCollection(), batch.getPlaceKey())
                        .getBytes()
                        .equals(batch.getBefore())) {
                    tx.atomic()
                            .put(
                                    batch.getPlaceCollection(),
                                    batch.getPlaceKey(),
                                    batch.getAfter().toByteArray());
                    batch.getChangesList().forEach(change -> handler.accept(tx, change));
                }
            });
            if (!(outcome instanceof Outcome.Committed)) {
                request.setGaveUp(outcome instanceof Outcome.Lost lost && lost.gaveUp());
                failed(outcome.message(), null);
            }
        } catch (Throwable e) {
            // A stack overflow or a failed assertion is this change's failure too, and must be one that can be skipped.
            failed(e.toString(), e);
        }
    }

    private void failed(String why, @Nullable Throwable cause) {
        // Through UTF-8, since half a surrogate pair would have the request refused.
        request.setFailure(Ledger.shortened(new String(why.getBytes(UTF_8), UTF_8)));
        if (!landfall.isClosed()) {
            Workers.warn("A batch of the consumer '" + request.getName() + "' did not commit: " + why, cause);
        }
    }
}
