package io.landfall.cli;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;

import com.google.protobuf.util.Durations;
import io.landfall.api.PartOutcome;
import io.landfall.api.PartialEvent;
import io.landfall.api.PartialFeedRequest;
import io.landfall.api.PartialFeedResponse;
import io.landfall.client.Landfall;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "partials",
        description = "Lists the partial outcomes that are open, follows them, or closes one.",
        subcommands = {AcknowledgeCommand.class, RepairCommand.class},
        footer = "%n`landfall outcome ID` shows one in full. With --json each line has a cursor, to resume after it.")
final class PartialsCommand implements Runnable {
    private static final int FOLLOW_WAIT_SECONDS = 1;

    @Option(names = "--all", description = "Also those that are closed.")
    boolean all;

    @Option(
            names = {"-f", "--follow"},
            description = "Goes on with new partials as they happen, until Ctrl-C.")
    boolean follow;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Resumes after the partial that had this cursor.")
    String cursor = "";

    @Mixin
    LimitOption limit = new LimitOption();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        var request = PartialFeedRequest.newBuilder().setCursor(cursor).setOnlyOpen(!all);
        List<String> headings = List.of("ID", "STATE", "LANDED IN", "MISSING FROM", "LABEL");
        try (Landfall landfall = connection.open()) {
            PartialFeedResponse page = landfall.partialFeed(request.build());
            try (var listing = new Listing<>(connection.json, headings, PartialsCommand::rows)) {
                for (long left = limit.get(); ; ) {
                    page.getEventsList().stream().limit(left).forEach(follow ? listing::addNow : listing::add);
                    left -= page.getEventsCount();
                    if (left <= 0 || (!follow && isLast(page, request.getCursor()))) {
                        return;
                    }
                    request.setCursor(page.getCursor())
                            .setWait(Durations.fromSeconds(follow ? FOLLOW_WAIT_SECONDS : 0));
                    page = landfall.partialFeed(request.build());
                }
            }
        }
    }

    private static boolean isLast(PartialFeedResponse page, String askedFrom) {
        if (!page.getCaughtUp() && page.getCursor().equals(askedFrom)) {
            throw new IllegalStateException(
                    "the list is incomplete, because a ledger shard does not answer; check `landfall status`");
        }
        return page.getCaughtUp();
    }

    private static List<List<String>> rows(PartialEvent event) {
        var partial = event.getPartial();
        Map<Boolean, String> byLanded = partial.getPartsList().stream()
                .collect(partitioningBy(
                        part -> part.getState() == PartOutcome.State.LANDED,
                        mapping(PartialsCommand::describe, joining(", "))));
        return List.of(List.of(
                partial.getId(),
                Words.of(partial.getClosure()),
                byLanded.getOrDefault(true, ""),
                byLanded.getOrDefault(false, ""),
                partial.getLabel()));
    }

    private static String describe(PartOutcome part) {
        if (part.getState() == PartOutcome.State.UNKNOWN) {
            return part.getCollection() + " (unknown: it may have landed)";
        }
        return part.getCollection() + (Words.why(part).isEmpty() ? "" : " (" + Words.why(part) + ")");
    }
}
