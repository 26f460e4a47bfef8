package io.landfall.server.consumers;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Change;
import io.landfall.api.ChangeCursor;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.api.ConsumerPlace;
import io.landfall.api.ConsumerPlaceOrBuilder;
import io.landfall.api.Entry;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.api.Write;
import io.landfall.server.common.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// The next changes under a consumer's prefix, from a page of its collection's changes or of a rescan.
///
/// @param beyond the place after them, which may have passed others even if there are none
/// @param passed how many changes or keys that place has passed
record Batch(List<Change> changes, ConsumerPlace beyond, int passed) {
    static final int LEAST_PAGE = 100;
    static final int LONGEST_PAGE = 4_000;

    /// @param wait how long to wait, if the collection has no later change
    static CompletableFuture<Batch> after(
            Steps steps, String name, ConsumerPlace place, int most, int page, com.google.protobuf.Duration wait) {
        if (place.hasRescan()) {
            return pastOthersChanges(steps, place)
                    .thenCompose(now -> from(
                            steps,
                            name,
                            now,
                            most,
                            Call.newBuilder().setScan(keysAfter(now).setLimit(page))));
        }
        return from(
                steps,
                name,
                place,
                most,
                Call.newBuilder()
                        .setChanges(
                                changesAfter(place).setLimit(page).setWait(wait).setDetail(true)));
    }

    /// A rescan may outlast the retention. If the changes cannot be read, that is reported once they are needed.
    private static CompletableFuture<ConsumerPlace> pastOthersChanges(Steps steps, ConsumerPlace place) {
        return steps.withHalfTheTime()
                .tryTo(Call.newBuilder().setChanges(changesAfter(place).setLimit(LONGEST_PAGE)))
                .thenApply(answer ->
                        ofChanges(answer.getChanges(), 0, place.toBuilder()).beyond());
    }

    private static CompletableFuture<Batch> from(
            Steps steps, String name, ConsumerPlace place, int most, Call.Builder call) {
        return steps.tryTo(call).thenApply(answer -> {
            requireNoGap(name, answer);
            ConsumerPlace.Builder beyond = place.toBuilder().clearFailure().setTime(steps.now());
            return answer.hasScan()
                    ? ofKeys(answer.getScan(), most, beyond)
                    : ofChanges(Steps.unlessFailed(answer).getChanges(), most, beyond);
        });
    }

    /// Those that its rescan has yet to pass.
    static ScanRequest.Builder keysAfter(ConsumerPlace place) {
        return ScanRequest.newBuilder()
                .setCollection(place.getCollection())
                .setPrefix(place.getPrefix())
                .setStart(place.getRescan().getStart())
                .setCluster(positionOf(place).cluster());
    }

    static ChangesRequest.Builder changesAfter(ConsumerPlace place) {
        return ChangesRequest.newBuilder()
                .setCollection(place.getCollection())
                .setCursor(place.getCursor())
                .setFollowing(true);
    }

    static void requireNoGap(String name, Answer page) {
        if (Steps.failedWith(Status.Code.OUT_OF_RANGE, page) || Steps.failedWith(Status.Code.DATA_LOSS, page)) {
            String why =
                    "its next changes are gone, by a retention, a restore or a drop, and it skips none by itself; `landfall consumers rescan "
                            + name
                            + "` gives it the keys that have been written since, as they are now, unless the collection was dropped";
            throw new Steps.Refused(
                    page.getFailure().toBuilder().setMessage(why).build());
        }
    }

    /// Throws an [ApiException].
    static ChangeCursor positionOf(ConsumerPlaceOrBuilder place) {
        try {
            return ChangeCursor.parse(place.getCursor(), place.getCollection());
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
    }

    /// The place from which it is given those keys, and then all later changes. A
    /// key that is written during the scan is left to those changes, so none is given twice.
    static CompletableFuture<ConsumerPlace> rescanning(Steps steps, ConsumerPlace place, ConsumerPlace.Rescan keys) {
        // No key is in this range.
        var nothing =
                ScanRequest.newBuilder().setCollection(place.getCollection()).setEnd("\0");
        return steps.ask(Call.newBuilder().setScan(nothing))
                .thenApply(answer -> place.toBuilder()
                        .setCursor(answer.getScan().getCursor())
                        .setRescan(keys)
                        .build());
    }

    /// The keys that it has yet to be given, as far as their revisions tell.
    static ConsumerPlace.Rescan keysSince(ConsumerPlace place) {
        long reached = positionOf(place).revision();
        if (!place.hasRescan()) {
            return ConsumerPlace.Rescan.newBuilder().setAfter(reached).build();
        }
        ConsumerPlace.Rescan.Builder rest = place.getRescan().toBuilder().clearStart();
        if (!place.getRescan().getStart().isEmpty()) {
            rest.addGivenBuilder().setEnd(place.getRescan().getStart()).setThrough(reached);
        }
        return rest.build();
    }

    private static Batch ofChanges(ChangesResponse page, int most, ConsumerPlace.Builder beyond) {
        List<Change> taken = new ArrayList<>();
        int passed = 0;
        for (Change change : page.getChangesList()) {
            List<Write> writes = change.getWritesList().stream()
                    .filter(write -> write.getKeyBytes().startsWith(beyond.getPrefixBytes()))
                    .toList();
            if (!writes.isEmpty()) {
                if (taken.size() == most) {
                    break;
                }
                taken.add(change.toBuilder().clearWrites().addAllWrites(writes).build());
            }
            beyond.setCursor(change.getCursor());
            passed++;
        }
        return new Batch(taken, beyond.build(), passed);
    }

    private static Batch ofKeys(ScanResponse page, int most, ConsumerPlace.Builder beyond) {
        long through = positionOf(beyond).revision();
        ConsumerPlace.Rescan.Builder rest = beyond.getRescanBuilder();
        List<Change> taken = new ArrayList<>();
        int passed = 0;
        for (Entry key : page.getEntriesList()) {
            if (key.getRevision() > rest.getAfter()
                    && key.getRevision() <= through
                    && !wasGiven(key, rest.getGivenList())) {
                if (taken.size() == most) {
                    rest.setStart(key.getKey());
                    return new Batch(taken, beyond.build(), passed);
                }
                taken.add(asChange(key));
            }
            passed++;
        }
        rest.setStart(page.getCheck().getEnd());
        return new Batch(taken, (page.getNextPageToken().isEmpty() ? beyond.clearRescan() : beyond).build(), passed);
    }

    private static boolean wasGiven(Entry key, List<ConsumerPlace.Given> earlier) {
        return earlier.stream()
                .anyMatch(given -> key.getRevision() <= given.getThrough()
                        && ByteString.unsignedLexicographicalComparator()
                                        .compare(key.getKeyBytes(), given.getEndBytes())
                                < 0);
    }

    private static Change asChange(Entry key) {
        Write.Builder write = Write.newBuilder().setKey(key.getKey());
        switch (key.getValueCase()) {
            case TEXT -> write.setTextBytes(key.getTextBytes());
            case BYTES -> write.setBytes(key.getBytes());
            case INT, VALUE_NOT_SET -> write.setInt(key.getInt());
        }
        return Change.newBuilder()
                .setRevision(key.getRevision())
                .setTransaction(key.getTransaction())
                .addWrites(key.hasExpiry() ? write.setExpiry(key.getExpiry()) : write)
                .build();
    }

    /// How much to read for the next batch. A prefix that few changes have needs long pages, and any other wastes them.
    int nextPage() {
        return Math.clamp(2L * passed, LEAST_PAGE, LONGEST_PAGE);
    }

    /// For people.
    String first() {
        Change change = changes.getFirst();
        return "revision " + change.getRevision() + ", key '"
                + change.getWrites(0).getKey() + "'";
    }
}
