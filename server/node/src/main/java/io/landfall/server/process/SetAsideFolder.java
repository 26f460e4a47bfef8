package io.landfall.server.process;

import io.landfall.server.common.SetAsideCopies;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// The copies in a data folder: `set-aside/`, and the damaged parts of the log.
record SetAsideFolder(Path root) implements SetAsideCopies {
    private static final String OF_ONE_GROUP = "group-";

    @Override
    public CompletableFuture<List<String>> of(List<Integer> groups) {
        Predicate<String> mayHoldThem = name -> name.startsWith(OF_ONE_GROUP)
                ? groups.stream().anyMatch(group -> name.startsWith(OF_ONE_GROUP + group + "."))
                : name.matches("[0-9]+");
        return CompletableFuture.supplyAsync(
                () -> Stream.concat(list("set-aside", mayHoldThem), list("log", name -> name.endsWith(".damaged")))
                        .toList(),
                Thread::startVirtualThread);
    }

    private Stream<String> list(String folder, Predicate<String> byName) {
        try (Stream<Path> all = Files.list(root.resolve(folder))) {
            return all
                    .filter(path -> byName.test(path.getFileName().toString()))
                    .map(path -> path.toAbsolutePath().toString())
                    .sorted()
                    .toList()
                    .stream();
        } catch (NoSuchFileException _) {
            return Stream.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
