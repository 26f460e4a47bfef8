package io.landfall.backup;

import io.landfall.api.BackupCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A folder of one cluster's [Chain]s, numbered from the oldest.
public final class BackupFolder {
    private static final String PREFIX = "full-";

    private final Path path;

    public BackupFolder(Path path) {
        this.path = path;
    }

    /// Oldest first, each opened only when it is asked for, so that a damaged one does not hide the others. Throws if
    /// there is none.
    public List<Supplier<Chain>> chains() {
        List<Path> folders = Files.exists(path.resolve(Chain.MANIFEST)) ? List.of(path) : folders();
        if (folders.isEmpty()) {
            throw new BackupException(path + " holds no backup; name the folder that `landfall backup --to` was given");
        }
        return folders.stream()
                .<Supplier<Chain>>map(folder -> () -> Chain.open(folder))
                .toList();
    }

    /// Keeps other backups out until the result is closed.
    FileChannel lock() throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new BackupException(path + " is not a folder");
        }
        Files.createDirectories(path);
        FileChannel channel =
                FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new BackupException("another backup is writing to " + path + "; wait for it, or stop it");
        }
        return channel;
    }

    @Nullable
    Chain newest() {
        List<Path> folders = folders();
        return folders.isEmpty() ? null : Chain.open(folders.getLast());
    }

    /// A chain whose manifest is damaged belongs to no cluster any more.
    void requireOnlyOf(String cluster) {
        for (Path folder : folders()) {
            String owner;
            try {
                owner = Chain.open(folder).cluster();
            } catch (BackupException _) {
                continue;
            }
            if (!owner.equals(cluster)) {
                throw new BackupException(path + " holds a backup of another cluster (" + owner + ", and this is "
                        + cluster + "). A restored cluster is a new one too; give it a folder of its own");
            }
        }
    }

    /// The folder gets its name only once it has a manifest. It holds all the cluster's data, so only its owner may
    /// read it.
    Chain begin(BackupCatalog catalog) throws IOException {
        List<Path> folders = folders();
        int number = folders.isEmpty()
                ? 1
                : Integer.parseInt(folders.getLast().getFileName().toString().substring(PREFIX.length())) + 1;
        Manifest manifest = new Manifest(new SecureRandom().nextLong(), catalog);
        Path draft = Files.createTempDirectory(path, ".new-");
        ChainWriter.saveManifest(draft, manifest.encode());
        Path folder = Files.move(
                draft,
                path.resolve(String.format(Locale.ROOT, "%s%06d", PREFIX, number)),
                StandardCopyOption.ATOMIC_MOVE);
        ChainWriter.sync(path);
        return new Chain(folder, manifest);
    }

    private List<Path> folders() {
        if (!Files.isDirectory(path)) {
            return List.of();
        }
        try (Stream<Path> all = Files.list(path)) {
            return all.filter(folder -> folder.getFileName().toString().matches(PREFIX + "[0-9]{6}"))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
