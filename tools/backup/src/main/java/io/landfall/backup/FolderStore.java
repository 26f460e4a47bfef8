package io.landfall.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// Keeps each chain in a folder of its own.
final class FolderStore implements ChainStore {
    /// Starts the names of drafts, and of chains that are being deleted.
    private static final String HIDDEN = ".new-";

    private final Path path;

    FolderStore(Path path) {
        this.path = path;
    }

    @Override
    public List<Listed> chains() {
        if (isChain(path) && !folders().isEmpty()) {
            throw new BackupException(path + " is a full backup with another inside it; name "
                    + folders().getLast() + " for the inner one, or the folder above for the outer one");
        }
        return listed(isChain(path) ? List.of(path) : folders());
    }

    @Override
    public List<Listed> laterSiblings() {
        if (!isChain(path)) {
            return List.of();
        }
        try {
            Path chain = path.toRealPath();
            List<Path> all = new FolderStore(chain.resolve("..").normalize()).folders();
            return listed(
                    all.stream().dropWhile(each -> !each.equals(chain)).skip(1).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Listed> listed(List<Path> folders) {
        return folders.stream()
                .map(folder -> new FolderChain(folder, folder))
                .map(chain -> new Listed(chain.name(), () -> chain))
                .toList();
    }

    private static boolean isChain(Path folder) {
        return isFolder(folder)
                && attributesOf(folder.resolve(FolderChain.MANIFEST)).isPresent();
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
        return CHAIN_NAME.matcher(nameOf(folder)).matches();
    }

    private static String nameOf(Path folder) {
        return String.valueOf(folder.getFileName());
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
    @Override
    public Lock openLock(Consumer<Duration> sleep) throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new BackupException(path + " is not a folder");
        }
        requireOutsideChains();
        // Whoever can write to it can add a chain, which a restore would take for the newest.
        Files.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxr-xr-x")));
        return new FolderLock(path, sleep);
    }

    @Override
    public String nextName() {
        return ChainStore.nameAfter(folders().stream().map(FolderStore::nameOf).toList());
    }

    /// The folder gets its name only once it has a manifest. It holds all the cluster's data, so only its owner may
    /// read it.
    @Override
    public StoredChain begin(String name, byte[] manifest, boolean isDraft) throws IOException {
        FolderChain draft = new FolderChain(Files.createTempDirectory(path, HIDDEN), path.resolve(name));
        draft.saveManifest(manifest);
        return isDraft ? draft : draft.takeItsName();
    }

    @Override
    public void discard(String name) throws IOException {
        if (isFolder(path.resolve(name))) {
            FolderChain.requireOnlyItsOwnFiles(path.resolve(name));
            Files.move(
                    path.resolve(name),
                    Files.createTempDirectory(path, HIDDEN).resolve(name),
                    StandardCopyOption.ATOMIC_MOVE);
            FolderChain.sync(path);
        }
    }

    @Override
    public void sweep() throws IOException {
        for (Path folder : entries()) {
            if (nameOf(folder).matches(HIDDEN.replace(".", "\\.") + "[0-9]+")) {
                MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    private List<Path> folders() {
        return entries().stream().filter(FolderStore::isNumbered).toList();
    }

    private List<Path> entries() {
        if (!isFolder(path)) {
            return List.of();
        }
        try (Stream<Path> all = Files.list(path)) {
            return all.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
