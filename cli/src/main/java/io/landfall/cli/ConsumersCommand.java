package io.landfall.cli;

import io.landfall.api.Consumer;
import io.landfall.api.ConsumerPlace;
import io.landfall.api.MoveConsumerRequest;
import io.landfall.client.Landfall;
import io.landfall.local.Poll;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "consumers",
        description = "Lists the named consumers and how far each is behind, or moves one.",
        subcommands = {
            ConsumersCommand.Skip.class,
            ConsumersCommand.Rescan.class,
            ConsumersCommand.Move.class,
            ConsumersCommand.Remove.class
        },
        footer = "%nLAG is the age of the first change that it has yet to pass. It must stay below KEPT.")
final class ConsumersCommand implements Runnable {
    private static final List<String> HEADINGS = List.of("NAME", "READS", "BEHIND", "LAG", "KEPT", "GIVEN UP", "STATE");

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        try (Landfall landfall = connection.open()) {
            print(landfall.consumers(), connection.json);
        }
    }

    private static void print(List<Consumer> consumers, boolean json) {
        try (var listing = new Listing<>(json, HEADINGS, ConsumersCommand::rows)) {
            consumers.forEach(listing::add);
        }
    }

    private static List<List<String>> rows(Consumer consumer) {
        ConsumerPlace place = consumer.getPlace();
        if (!consumer.hasPlace()) {
            return List.of(List.of(consumer.getName(), "", "", "", "", "", consumer.getProblem()));
        }
        boolean readsAll = place.getCollection().isEmpty();
        return List.of(List.of(
                consumer.getName(),
                readsAll
                        ? "the cluster's stream"
                        : place.getCollection() + (place.getPrefix().isEmpty() ? "" : ":" + place.getPrefix()),
                readsAll ? "-" : Long.toString(consumer.getBehind()),
                roughly(consumer.getLag().getSeconds()),
                consumer.hasRetention() ? roughly(consumer.getRetention().getSeconds()) : "forever",
                Long.toString(place.getGivenUp()),
                !consumer.getProblem().isEmpty()
                        ? "stuck: " + consumer.getProblem()
                        : place.hasRescan() ? "rescanning" : "ok"));
    }

    private static String roughly(long seconds) {
        if (seconds < 120) {
            return seconds + "s";
        }
        return seconds < 7_200
                ? seconds / 60 + "m"
                : seconds < 172_800 ? seconds / 3_600 + "h" : seconds / 86_400 + "d";
    }

    /// A list leaves out the consumers of a collection that is electing a leader, so only a whole one shows an absence.
    static Consumer find(String name, Supplier<List<Consumer>> list, Duration deadline) {
        List<Consumer> listed = new ArrayList<>();
        Predicate<Consumer> isIt = each -> each.getName().equals(name) && each.hasPlace();
        var _ = Poll.until(deadline, () -> {
            listed.clear();
            listed.addAll(list.get());
            return listed.stream().anyMatch(isIt) || listed.stream().allMatch(Consumer::hasPlace);
        });
        String doubt = listed.stream().allMatch(Consumer::hasPlace) ? "" : ", but the list is not whole";
        return listed.stream()
                .filter(isIt)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no consumer '" + Words.printable(name) + "' is listed"
                        + doubt + "; see `landfall consumers`"));
    }

    abstract static class Order implements Runnable {
        @Parameters(paramLabel = "NAME", description = "The consumer's name.")
        String name = "";

        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        abstract MoveConsumerRequest.Builder fill(
                MoveConsumerRequest.Builder request, Landfall landfall, ConsumerPlace place);

        @Override
        public void run() {
            try (Landfall landfall = connection.open()) {
                Consumer found = find(name, landfall::consumers, connection.deadline);
                var request = MoveConsumerRequest.newBuilder().setName(name).setRevision(found.getRevision());
                Consumer moved = landfall.moveConsumer(
                        fill(request, landfall, found.getPlace()).build());
                if (moved.hasPlace() || connection.json) {
                    print(List.of(moved), connection.json);
                } else {
                    System.out.println("Removed " + name + ".");
                }
            }
        }
    }

    @Command(name = "skip", description = "Passes over the one change that keeps failing, and records that.")
    static final class Skip extends Order {
        @Override
        MoveConsumerRequest.Builder fill(MoveConsumerRequest.Builder request, Landfall landfall, ConsumerPlace place) {
            return request.setSkip(true);
        }
    }

    @Command(
            name = "rescan",
            description =
                    "For changes that are gone: gives it each key that has been written since its place, as the key is now.",
            footer = "%nIt is not told of keys that were deleted meanwhile, nor of values that were overwritten.")
    static final class Rescan extends Order {
        @Option(names = "--all", description = "Every key, also those that it has dealt with.")
        boolean all;

        @Override
        MoveConsumerRequest.Builder fill(MoveConsumerRequest.Builder request, Landfall landfall, ConsumerPlace place) {
            return all ? request.setRescanAll(true) : request.setRescan(true);
        }
    }

    @Command(
            name = "move",
            description = "Sets its place. An earlier one repeats changes, and a later one passes over them.")
    static final class Move extends Order {
        @Option(
                names = "--to",
                required = true,
                converter = NotEmpty.class,
                paramLabel = "CURSOR",
                description = "A cursor from `landfall changes`, or `now`.")
        String to = "";

        @Override
        MoveConsumerRequest.Builder fill(MoveConsumerRequest.Builder request, Landfall landfall, ConsumerPlace place) {
            boolean isNow = to.equals("now") && !place.getCollection().isEmpty();
            return request.setCursor(isNow ? landfall.currentCursor(place.getCollection()) : to);
        }
    }

    @Command(name = "remove", description = "Forgets its place. If it is started again, it begins anew.")
    static final class Remove extends Order {
        @Override
        MoveConsumerRequest.Builder fill(MoveConsumerRequest.Builder request, Landfall landfall, ConsumerPlace place) {
            return request.setRemove(true);
        }
    }
}
