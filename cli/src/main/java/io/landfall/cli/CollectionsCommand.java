package io.landfall.cli;

import static java.util.stream.Collectors.joining;

import io.landfall.api.Collection;
import io.landfall.client.Landfall;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "collections",
        description = "Lists the collections, or creates some.",
        footer = "%nExample: landfall collections --create orders capacity")
final class CollectionsCommand implements Runnable {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--create",
            arity = "1..*",
            paramLabel = "NAME",
            description = "Creates these, and lists only them. Harmless to repeat.")
    List<String> create = new ArrayList<>();

    @Override
    public void run() {
        try (Landfall landfall = connection.open()) {
            List<Collection> collections = create.isEmpty()
                    ? landfall.listCollections()
                    : create.stream().map(landfall::createCollection).toList();
            try (var listing =
                    new Listing<>(connection.json, List.of("COLLECTION", "NODES"), CollectionsCommand::rows)) {
                collections.forEach(listing::add);
            }
        }
    }

    private static List<List<String>> rows(Collection collection) {
        return List.of(List.of(
                collection.getName(),
                collection.getMembersList().stream().map(String::valueOf).collect(joining(","))));
    }
}
