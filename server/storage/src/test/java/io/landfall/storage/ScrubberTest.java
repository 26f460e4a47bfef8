package io.landfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An open store finds the damage that would otherwise show only at its next start.
class ScrubberTest {
    @TempDir
    Path folder;

    @AutoClose
    private Database database;

    @BeforeEach
    void open() {
        database = new Database(folder);
        flushRow(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST"})
    void aFlippedBitIsDamage(String name) throws IOException {
        byte[] content = Files.readAllBytes(file(name));
        content[content.length - 2] ^= 1;
        Files.write(file(name), content);
        assertDamaged();
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST", ".sst"})
    void aMissingFileIsDamage(String name) throws IOException {
        Files.delete(file(name));
        assertDamaged();
    }

    @Test
    void andIsFoundWithinSecondsThoughNothingIsFlushed() throws Exception {
        CompletableFuture<StoreFailure> failure = new CompletableFuture<>();
        database.onFailure(failure::complete);
        Files.delete(file(".sst"));
        Thread scrubbing = Thread.ofPlatform().start(new Scrubber(database));
        try {
            assertThat(failure.get(30, TimeUnit.SECONDS).kind()).isEqualTo(StoreFailure.Kind.DAMAGED);
        } finally {
            scrubbing.interrupt();
            scrubbing.join();
        }
    }

    @Test
    void flushesAndCompactionsMeanwhileAreNoDamage() throws IOException {
        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
            for (int row = 1; row < 40; row++) {
                flushRow(row);
            }
        });
        try {
            while (!writing.isDone()) {
                new Scrubber(database).checkManifest();
            }
        } finally {
            writing.join();
        }
        new Scrubber(database).checkManifest();
        assertThat(Files.size(file("MANIFEST"))).as("several blocks").isGreaterThan(100_000);
    }

    private void assertDamaged() {
        assertThatThrownBy(new Scrubber(database)::checkManifest)
                .isInstanceOfSatisfying(
                        StoreFailure.class, e -> assertThat(e.kind()).isEqualTo(StoreFailure.Kind.DAMAGED));
    }

    /// The manifest holds each file's first and last key.
    private void flushRow(int row) {
        database.run(rocks -> rocks.put(database.families().of(Store.Table.STATE, 0), new byte[2000], new byte[row]));
        database.flush();
    }

    private Path file(String part) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().contains(part))
                    .max(Path::compareTo)
                    .orElseThrow();
        }
    }
}
