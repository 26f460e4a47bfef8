package io.landfall.cli;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import io.grpc.Status;
import io.landfall.api.ClusterChangesRequest;
import io.landfall.api.ClusterEvent;
import io.landfall.api.CutRequest;
import io.landfall.api.LandedTransaction;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The options that choose transactions from the cluster's stream, for `undo` and `audit`.
final class LandedSince {
    private static final Duration CLOCKS_DIFFER_BY = Duration.ofSeconds(5);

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
    Stream<LandedTransaction> read(Landfall landfall, Instant from) {
        long now = landfall.async()
                .takeCut(CutRequest.newBuilder().setFollow(true).build())
                .join()
                .getNumber();
        return eventsFrom(landfall, from)
                .takeWhile(event -> !event.hasResolved() || event.getResolved() < now)
                .filter(ClusterEvent::hasTransaction)
                .map(ClusterEvent::getTransaction)
                .filter(landed -> covers(landed.getOutcome().getTime())
                        && (label.isEmpty() || landed.getOutcome().getLabel().equals(label)));
    }

    /// The stream starts by the clock that dates cuts, and outcomes are dated by others.
    private Stream<ClusterEvent> eventsFrom(Landfall landfall, Instant from) {
        try {
            return landfall.followCluster(requestFrom(from.minus(CLOCKS_DIFFER_BY)));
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
        Instant instant = Instant.ofEpochSecond(time.getSeconds(), time.getNanos());
        return (since == null || !instant.isBefore(since)) && (until == null || instant.isBefore(until));
    }
}
