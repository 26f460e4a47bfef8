package io.landfall.backup;

import io.landfall.api.BackupCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A folder of one cluster's [Chain]s, numbered from the oldest.
public final class BackupFolder {
    private static final String PREFIX = "full-";

    private static final long USUAL_SAVE_AFTER_BYTES = 32 << 20;

    private final Path path;
    private final long saveAfterBytes;

    public BackupFolder(Path path) {
        this(path, USUAL_SAVE_AFTER_BYTES);
    }

    /// @param saveAfterBytes how much a backup copies between two saves of its progress
    public BackupFolder(Path path, long saveAfterBytes) {
        this.path = path;
        this.saveAfterBytes = saveAfterBytes;
    }

    ChainWriter writerOf(Chain chain) {
        return new ChainWriter(chain, saveAfterBytes);
    }

    /// Oldest first, each opened only when it is asked for, so that a damaged one does not hide the others. Throws if
    /// there is none.
    public List<Supplier<Chain>> chains() {
        if (isChain(path) && !folders().isEmpty()) {
            throw new BackupException(path + " is a full backup with another inside it; name "
                    + folders().getLast() + " for the inner one, or the folder above for the outer one");
        }
        List<Path> folders = isChain(path) ? List.of(path) : folders();
        if (folders.isEmpty()) {
            throw new BackupException(path + " holds no backup; name the folder that `landfall backup --to` was given");
        }
        return unopened(folders);
    }

    /// If this path names one chain, the later ones beside it, oldest first.
    List<Supplier<Chain>> laterSiblings() {
        if (!isChain(path)) {
            return List.of();
        }
        try {
            Path chain = path.toRealPath();
            List<Path> all = new BackupFolder(chain.resolve("..").normalize()).folders();
            return unopened(
                    all.stream().dropWhile(each -> !each.equals(chain)).skip(1).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Supplier<Chain>> unopened(List<Path> folders) {
        return folders.stream()
                .<Supplier<Chain>>map(folder -> () -> Chain.open(folder))
                .toList();
    }

    private static boolean isChain(Path folder) {
        return isFolder(folder) && attributesOf(folder.resolve(Chain.MANIFEST)).isPresent();
    }

    private static boolean isFolder(Path path) {
        return attributesOf(path).filter(BasicFileAttributes::isDirectory).isPresent();
    }

    /// Empty only if it does not exist. [Files#exists] would take a failing disk for a folder without backups.
    private static Optional<BasicFileAttributes> attributesOf(Path path) {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isNumbered(Path folder) {
        return String.valueOf(folder.getFileName()).matches(PREFIX + "[0-9]{6}");
    }

    /// A backup inside a chain would be passed over by a restore, and deleted with that chain.
    private void requireOutsideChains() throws IOException {
        Path named = path.toFile().getCanonicalFile().toPath();
        for (Path folder = named; folder != null; folder = folder.getParent()) {
            if ((folder.equals(named) || isNumbered(folder)) && isChain(folder)) {
                throw new BackupException(
                        folder + " is one full backup, and cannot hold others; use `landfall backup --to "
                                + folder.getParent() + "`");
            }
        }
    }

    /// Creates the folder if need be.
    FolderLock openLock(Consumer<Duration> sleep) throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new BackupException(path + " is not a folder");
        }
        requireOutsideChains();
        // Whoever can write to it can add a chain, which a restore would take for the newest.
        Files.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxr-xr-x")));
        return new FolderLock(path, sleep);
    }

    @Nullable
    Chain newest() {
        List<Path> folders = folders();
        return folders.isEmpty() ? null : Chain.open(folders.getLast());
    }

    Optional<Chain> newestWithPages() {
        return readable().reversed().stream().filter(chain -> chain.bytes() > 0).findFirst();
    }

    List<Chain> readableBefore(Chain chain) {
        return readable().stream()
                .takeWhile(each -> !each.folder().equals(chain.folder()))
                .toList();
    }

    void requireOnlyOf(String cluster) {
        for (Chain chain : readable()) {
            if (!chain.cluster().equals(cluster)) {
                throw new BackupException(
                        path + " holds a backup of another cluster (" + chain.cluster() + ", and this is " + cluster
                                + "). A restored cluster is a new one too; give it a folder of its own");
            }
        }
    }

    private List<Chain> readable() {
        List<Chain> chains = new ArrayList<>();
        for (Path folder : folders()) {
            try {
                chains.add(Chain.open(folder));
            } catch (BackupException _) {
                // A chain whose manifest is damaged belongs to no cluster any more.
            }
        }
        return chains;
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
        if (!isFolder(path)) {
            return List.of();
        }
        try (Stream<Path> all = Files.list(path)) {
            return all.filter(BackupFolder::isNumbered).sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
