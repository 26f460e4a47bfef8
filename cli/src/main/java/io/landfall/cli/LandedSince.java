package io.landfall.cli;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import io.grpc.Status;
import io.landfall.api.ClusterChangesRequest;
import io.landfall.api.ClusterEvent;
import io.landfall.api.CutRequest;
import io.landfall.api.CutResponse;
import io.landfall.api.LandedTransaction;
import io.landfall.api.Outcome;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The options that choose transactions from the cluster's stream, for `undo` and `audit`.
final class LandedSince {
    static final String WHY_HIDDEN =
            "this token may not read all of its collections, and so sees neither its label nor its token";

    @Option(
            names = "--since",
            paramLabel = "T",
            converter = RestoreOptions.Moment.class,
            description = "Those that began at this time or later, as in 2027-01-08T15:04:05Z.")
    @Nullable
    Instant since;

    @Option(
            names = "--until",
            paramLabel = "T",
            converter = RestoreOptions.Moment.class,
            description = "Only those that began before this time.")
    @Nullable
    Instant until;

    @Option(
            names = "--label",
            paramLabel = "L",
            converter = NotEmpty.class,
            description = "Only those with this label.")
    String label = "";

    @Option(
            names = {"--collection", "--collections"},
            split = ",",
            paramLabel = "C",
            converter = NotEmpty.class,
            description = "Only those with a part in one of these, each a name or a prefix such as 'acme.*'.")
    List<String> collections = new ArrayList<>();

    boolean isGiven() {
        return since != null || until != null || !label.isEmpty() || !collections.isEmpty();
    }

    /// Up to a cut that is taken now. One that began before `--until` may have landed at any later time.
    ///
    /// @param token the ID of the one that they must have, or empty
    /// @param hidden is given those that may have that token and label, for all that the caller may see
    /// @return why their times may have chosen wrongly, if they may
    Optional<String> read(
            Landfall landfall,
            Instant from,
            String token,
            Consumer<LandedTransaction> chosen,
            Consumer<LandedTransaction> hidden) {
        CutResponse now = landfall.async()
                .takeCut(CutRequest.newBuilder().setFollow(true).build())
                .join();
        ClockSteps steps = new ClockSteps(from, until);
        List<Long> cutsPastUntil = new ArrayList<>();
        Instant end = readThrough(now.getNumber(), eventsFrom(landfall, from), event -> {
            Instant time = instantOf(event.getTime());
            steps.see(time, event.hasResolved());
            if (event.hasResolved() && until != null && !time.isBefore(until) && cutsPastUntil.isEmpty()) {
                cutsPastUntil.add(event.getResolved());
            } else if (mayBeWanted(event, token)) {
                LandedTransaction landed = event.getTransaction();
                steps.landed(landed.getOutcome().getId(), time);
                if (covers(event.getTime())) {
                    (isHidden(landed, token) ? hidden : chosen).accept(landed);
                }
            }
        });
        if (until != null && !until.isBefore(from) && !cutsPastUntil.isEmpty()) {
            var _ = readThrough(cutsPastUntil.getFirst(), landfall.followCluster(requestFrom(until)), event -> {
                if (mayBeWanted(event, token)) {
                    steps.landedAfterUntil(event.getTransaction().getOutcome().getId(), instantOf(event.getTime()));
                }
            });
        }
        return steps.doubt(end);
    }

    /// Returns the time of the last cut that it has read. That is a later one, if the stream skips this one.
    private static Instant readThrough(long cut, Stream<ClusterEvent> events, Consumer<ClusterEvent> reader) {
        Iterator<ClusterEvent> each = events.iterator();
        while (true) {
            ClusterEvent event = each.next();
            reader.accept(event);
            if (event.hasResolved() && event.getResolved() >= cut) {
                return instantOf(event.getTime());
            }
        }
    }

    private boolean mayBeWanted(ClusterEvent event, String token) {
        Outcome outcome = event.getTransaction().getOutcome();
        return event.hasTransaction()
                && (isHidden(event.getTransaction(), token)
                        || ((label.isEmpty() || outcome.getLabel().equals(label))
                                && (token.isEmpty() || outcome.getBy().equals(token))));
    }

    private boolean isHidden(LandedTransaction landed, String token) {
        return landed.getWithheldParts() > 0 && !(label.isEmpty() && token.isEmpty());
    }

    /// The stream starts by the clock that dates cuts, and outcomes are dated by others.
    private Stream<ClusterEvent> eventsFrom(Landfall landfall, Instant from) {
        try {
            return landfall.followCluster(requestFrom(from.minus(ClockSteps.CLOCKS_DIFFER_BY)));
        } catch (LandfallException e) {
            if (e.code() != Status.Code.OUT_OF_RANGE) {
                throw e;
            }
            return landfall.followCluster(requestFrom(from));
        }
    }

    private ClusterChangesRequest requestFrom(Instant time) {
        return ClusterChangesRequest.newBuilder()
                .setSince(Timestamps.fromMillis(time.toEpochMilli()))
                .addAllCollections(collections)
                .build();
    }

    boolean covers(Timestamp time) {
        Instant instant = instantOf(time);
        return (since == null || !instant.isBefore(since)) && (until == null || instant.isBefore(until));
    }

    static Instant instantOf(Timestamp time) {
        return Instant.ofEpochSecond(time.getSeconds(), time.getNanos());
    }
}
