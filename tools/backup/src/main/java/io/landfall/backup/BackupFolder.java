package io.landfall.backup;

import io.landfall.api.BackupCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// A folder of one cluster's [Chain]s, numbered from the oldest, on a disk or in a bucket.
public final class BackupFolder {
    private static final long USUAL_SAVE_AFTER_BYTES = 32 << 20;

    /// An object is held in memory whole, and a restore downloads several at once.
    private static final long USUAL_OBJECT_BYTES = 16 << 20;

    final ChainStore store;

    private final long saveAfterBytes;

    public BackupFolder(Path path) {
        this(path, USUAL_SAVE_AFTER_BYTES);
    }

    /// @param saveAfterBytes how much a backup copies between two saves of its progress
    public BackupFolder(Path path, long saveAfterBytes) {
        store = new FolderStore(path);
        this.saveAfterBytes = saveAfterBytes;
    }

    public BackupFolder(BucketStore store) {
        this(store, USUAL_OBJECT_BYTES);
    }

    public BackupFolder(BucketStore store, long saveAfterBytes) {
        this.store = store;
        this.saveAfterBytes = saveAfterBytes;
    }

    ChainWriter writerOf(Chain chain) {
        return new ChainWriter(chain, saveAfterBytes);
    }

    /// Oldest first, each opened only when it is asked for, so that a damaged one does not hide the others. Throws if
    /// there is none.
    public List<Supplier<Chain>> chains() {
        List<Supplier<Chain>> chains = unopened(store.chains());
        if (chains.isEmpty()) {
            throw new BackupException(
                    store + " holds no backup; name the folder that `landfall backup --to` was given");
        }
        return chains;
    }

    /// Throws if the chain before this one is missing though an older one is there. Old ones are deleted from the
    /// oldest on, so that is a loss, and the cuts that it had must not pass for a time without any.
    public void requirePredecessorOf(Chain chain) {
        String wanted = chain.manifest.predecessor;
        List<String> names =
                store.chains().stream().map(ChainStore.Listed::name).toList();
        if (!names.contains(wanted) && names.stream().anyMatch(name -> name.compareTo(wanted) < 0)) {
            throw new BackupException(store + " lacks " + wanted + ", which came before " + chain.name()
                    + ". Put it back. If it was deleted on purpose, move the older full backups elsewhere,"
                    + " or name the one that you want");
        }
    }

    /// If this names one chain, the later ones beside it, oldest first.
    List<Supplier<Chain>> laterSiblings() {
        return unopened(store.laterSiblings());
    }

    private static List<Supplier<Chain>> unopened(List<ChainStore.Listed> chains) {
        return chains.stream()
                .<Supplier<Chain>>map(chain -> () -> Chain.open(chain.opener().get()))
                .toList();
    }

    @Nullable
    Chain newest() {
        List<Supplier<Chain>> chains = unopened(store.chains());
        return chains.isEmpty() ? null : chains.getLast().get();
    }

    Optional<Chain> newestWithPages() {
        return store.chains().reversed().stream()
                .flatMap(chain -> ifReadable(chain).stream())
                .filter(chain -> chain.bytes() > 0)
                .findFirst();
    }

    List<Chain> readableBefore(Chain chain) {
        return readable().stream()
                .takeWhile(each -> !each.name().equals(chain.name()))
                .toList();
    }

    void requireOnlyOf(String cluster) {
        for (Chain chain : readable()) {
            if (!chain.cluster().equals(cluster)) {
                throw new BackupException(
                        store + " holds a backup of another cluster (" + chain.cluster() + ", and this is " + cluster
                                + "). A restored cluster is a new one too; give it a folder of its own");
            }
        }
    }

    private List<Chain> readable() {
        List<Chain> chains = new ArrayList<>();
        store.chains().forEach(chain -> ifReadable(chain).ifPresent(chains::add));
        return chains;
    }

    /// A chain whose manifest is damaged belongs to no cluster any more.
    static Optional<Chain> ifReadable(ChainStore.Listed chain) {
        try {
            return Optional.of(Chain.open(chain.opener().get()));
        } catch (BackupException _) {
            return Optional.empty();
        }
    }

    /// The name is chosen first, so that a chain of another cluster is either seen or in the way.
    Chain begin(BackupCatalog catalog) throws IOException {
        String name = store.nextName();
        requireOnlyOf(catalog.getCluster());
        return begin(name, catalog, false);
    }

    Chain beginDraft(BackupCatalog catalog) throws IOException {
        return begin(store.nextName(), catalog, true);
    }

    private Chain begin(String name, BackupCatalog catalog, boolean isDraft) throws IOException {
        Manifest manifest = new Manifest(new SecureRandom().nextLong(), catalog);
        manifest.overlaps = isDraft;
        manifest.predecessor = store.chains().reversed().stream()
                .flatMap(chain -> ifReadable(chain).stream())
                .filter(Chain::isFinished)
                .findFirst()
                .map(Chain::name)
                .orElse("");
        return new Chain(store.begin(name, manifest.encode(), isDraft), manifest);
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
