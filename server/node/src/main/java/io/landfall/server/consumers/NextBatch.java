package io.landfall.server.consumers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Status;
import io.landfall.api.Call;
import io.landfall.api.ChangeCursor;
import io.landfall.api.ChangesResponse;
import io.landfall.api.ConsumeRequest;
import io.landfall.api.ConsumeResponse;
import io.landfall.api.ConsumerPlace;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.RequestLimits;
import java.util.concurrent.CompletableFuture;

/// One [ConsumeRequest]: finds out from the place what became of the copy's last batch, and gives it the next.
///
/// Nobody claims a consumer. The copy whose batch commits is its owner, so some copy always gets on, however slow the
/// handler is. A new copy tries at once, and after that stands by while another owner keeps the place moving.
final class NextBatch {
    private static final long TAKEOVER_MICROS = SECONDS.toMicros(10);

    /// A place that has passed only others' keys is saved this often, so that a retention does not overtake it.
    private static final long SAVE_MICROS = SECONDS.toMicros(5);

    private static final long STANDBY_PAUSE_MICROS = SECONDS.toMicros(1);
    private static final long FIRST_PAUSE_MICROS = MILLISECONDS.toMicros(100);
    private static final long LONGEST_PAUSE_MICROS = SECONDS.toMicros(30);

    /// A batch doubles if it took less, and halves if it took four times as long. It holds its turns meanwhile.
    private static final long QUICK_BATCH_MICROS = MILLISECONDS.toMicros(250);

    private static final int FAILURES_UNTIL_SHOWN = 3;
    private static final int MOST_FAILURE_CHARS = 500;

    private final Steps steps;
    private final ConsumeRequest request;
    private final CopyState state;

    /// Throws an [ApiException].
    NextBatch(Steps steps, ConsumeRequest request) {
        this.steps = steps;
        this.request = request;
        state = CopyState.of(request.getState());
    }

    CompletableFuture<ConsumeResponse.Builder> run() {
        return Place.read(steps, request.getName())
                .thenCompose(this::onPlace)
                .thenApply(answer -> answer.setState(state.encode()));
    }

    private CompletableFuture<ConsumeResponse.Builder> onPlace(Place place) {
        requireFits(place);
        if (!place.exists()) {
            return firstPlace()
                    .thenCompose(first -> place.register(steps, first))
                    .thenApply(now -> pause(now.exists() ? 0 : FIRST_PAUSE_MICROS));
        }
        if (place.revision() == state.revision) {
            return state.given > 0 ? onFailed(place) : fetch(place);
        }
        if (state.given > 0 && place.value().getOwner() == request.getCopy()) {
            resize(steps.nowMicros() - state.givenMicros);
        }
        state.placeMovedTo(place.revision());
        return fetch(place);
    }

    private void requireFits(Place place) {
        if (request.getCopy() == 0) {
            throw ApiException.invalid(
                    "give a copy: a random number other than 0, the same for all of this copy's requests");
        }
        if (Place.holdsPlaces(request.getCollection())) {
            throw ApiException.invalid(
                    "a collection of places cannot be consumed, since each batch would be a new change");
        }
        if (request.getPrefixBytes().size() > RequestLimits.KEY_BYTES) {
            throw ApiException.invalid("a prefix may have " + RequestLimits.KEY_BYTES + " bytes at most");
        }
        ConsumerPlace known = place.value();
        if (!place.exists() && state.revision != 0) {
            throw new ApiException(
                    Status.Code.FAILED_PRECONDITION,
                    "the consumer '" + place.name() + "' has been removed; if you start it again, it begins anew");
        }
        if (place.exists()
                && !(known.getCollection().equals(request.getCollection())
                        && known.getPrefix().equals(request.getPrefix()))) {
            throw new ApiException(
                    Status.Code.FAILED_PRECONDITION,
                    "the consumer '" + place.name()
                            + "' was registered with another collection or prefix, which `landfall consumers` shows; choose another name, or remove that one");
        }
    }

    /// The collection's first change, if it still has that. Otherwise its keys stand for what is gone.
    private CompletableFuture<ConsumerPlace> firstPlace() {
        ConsumerPlace first = ConsumerPlace.newBuilder()
                .setCollection(request.getCollection())
                .setPrefix(request.getPrefix())
                .setTime(steps.now())
                .build();
        return steps.tryTo(
                        Call.newBuilder().setChanges(Batch.changesAfter(first).setLimit(1)))
                .thenCompose(answer -> {
                    if (Steps.failedWith(Status.Code.OUT_OF_RANGE, answer)) {
                        return Batch.rescanning(steps, first, ConsumerPlace.Rescan.getDefaultInstance());
                    }
                    ChangesResponse page = Steps.unlessFailed(answer).getChanges();
                    boolean isWhole = page.getChangesCount() == 0
                            ? page.getRevision() == 0
                            : page.getChanges(0).getRevision() == 1;
                    String start = new ChangeCursor(first.getCollection(), 0, page.getCluster()).toString();
                    return isWhole
                            ? completedFuture(first.toBuilder().setCursor(start).build())
                            : Batch.rescanning(steps, first, ConsumerPlace.Rescan.getDefaultInstance());
                });
    }

    private void resize(long tookMicros) {
        if (tookMicros < QUICK_BATCH_MICROS) {
            state.size = Math.clamp(2L * state.given, state.size, CopyState.MOST_CHANGES);
        } else if (tookMicros > 4 * QUICK_BATCH_MICROS) {
            state.size = Math.max(1, state.given / 2);
        }
    }

    /// Only a change that was given by itself is known to be the cause.
    private CompletableFuture<ConsumeResponse.Builder> onFailed(Place place) {
        boolean wasAlone = state.given == 1;
        ConsumerPlace beyond = state.beyond;
        String change = state.first;
        String why = shortened(request.getFailure());
        state.forgetBatch();
        state.size = 1;
        if (!wasAlone) {
            return fetch(place);
        }
        if (request.getGaveUp()) {
            return unlessDisksAreFull(place, place.giveUp(steps, beyond, change, why))
                    .thenApply(now -> pause(now.equals(place) ? STANDBY_PAUSE_MICROS : 0));
        }
        state.failures++;
        var answer = pause(Math.min(LONGEST_PAUSE_MICROS, FIRST_PAUSE_MICROS << Math.min(state.failures - 1, 10)));
        // Written once for each change, since each write makes the batch of any other copy stale.
        if (state.failures < FAILURES_UNTIL_SHOWN || place.value().getFailure().startsWith(change + ": ")) {
            return completedFuture(answer);
        }
        ConsumerPlace failing = passedBy(place).setFailure(change + ": " + why).build();
        return unlessDisksAreFull(place, place.write(steps, failing)).thenApply(now -> {
            state.revision = now.revision();
            return answer;
        });
    }

    private ConsumerPlace.Builder passedBy(Place place) {
        ConsumerPlace.Builder reached = place.value().toBuilder();
        return state.passed.isEmpty() ? reached : reached.setCursor(state.passed);
    }

    private CompletableFuture<ConsumeResponse.Builder> fetch(Place place) {
        return Batch.after(
                        steps,
                        place.name(),
                        passedBy(place).build(),
                        request.getLimit() > 0 ? Math.min(state.size, request.getLimit()) : state.size,
                        state.page,
                        request.getWait())
                .thenCompose(batch -> onBatch(place, batch));
    }

    private CompletableFuture<ConsumeResponse.Builder> onBatch(Place place, Batch batch) {
        ConsumerPlace saved = place.value();
        state.page = batch.nextPage();
        if (!saved.hasRescan() && batch.beyond().getCursor().equals(saved.getCursor())) {
            return completedFuture(pause(0));
        }
        long now = steps.nowMicros();
        state.behindSinceMicros = state.behindSinceMicros == 0 ? now : Math.min(now, state.behindSinceMicros);
        long behindMicros = now - state.behindSinceMicros;
        boolean isOthers = saved.getOwner() != 0 && saved.getOwner() != request.getCopy();
        boolean standsBy = isOthers && state.hasRun && behindMicros < TAKEOVER_MICROS;
        if (batch.changes().isEmpty() && !saved.hasRescan()) {
            state.passed = batch.beyond().getCursor();
            return standsBy || behindMicros < SAVE_MICROS ? completedFuture(pause(0)) : save(place, batch);
        }
        if (standsBy) {
            return completedFuture(pause(STANDBY_PAUSE_MICROS));
        }
        return batch.changes().isEmpty() ? save(place, batch) : completedFuture(give(place, batch, now));
    }

    private CompletableFuture<ConsumeResponse.Builder> save(Place place, Batch empty) {
        return unlessDisksAreFull(place, place.write(steps, empty.beyond()))
                .thenApply(now -> pause(now.equals(place) ? FIRST_PAUSE_MICROS : 0));
    }

    private ConsumeResponse.Builder give(Place place, Batch batch, long nowMicros) {
        state.hasRun = true;
        state.given = batch.changes().size();
        state.givenMicros = nowMicros;
        state.beyond = batch.beyond().toBuilder().setOwner(request.getCopy()).build();
        state.first = batch.first();
        return ConsumeResponse.newBuilder()
                .addAllChanges(batch.changes())
                .setTransaction(place.newTransaction(nowMicros, request.getCopy()))
                .setPlaceCollection(place.collection())
                .setPlaceKey(place.key())
                .setBefore(place.stored())
                .setAfter(state.beyond.toByteString());
    }

    /// A consumer waits for room, and does not end.
    private static CompletableFuture<Place> unlessDisksAreFull(Place place, CompletableFuture<Place> write) {
        return write.exceptionallyCompose(thrown -> Steps.failureOf(thrown).getDiskFull()
                ? completedFuture(place)
                : CompletableFuture.failedFuture(thrown));
    }

    private static ConsumeResponse.Builder pause(long micros) {
        return ConsumeResponse.newBuilder().setPauseMicros((int) micros);
    }

    private static String shortened(String text) {
        return text.codePointCount(0, text.length()) <= MOST_FAILURE_CHARS
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MOST_FAILURE_CHARS)) + "...";
    }
}
