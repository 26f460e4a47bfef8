package io.landfall.backup;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/// A full backup that is copied as a draft while a follower goes on adding to its chain, so that the backup's age does
/// not grow by the time that the copy takes.
///
/// Invariant: it is published only once it has been verified, and has all of the feeds that its predecessor has. Its
/// first cut is later than that one's last.
final class NextFull implements AutoCloseable {
    /// Each copies what arrived during the one before, so they get shorter.
    private static final int MOST_ROUNDS_TO_CATCH_UP = 8;

    private final Chain predecessor;
    private final Chain draft;
    private final ChainCopier copier;
    private final CompletableFuture<Void> copied;

    NextFull(ClusterAccess cluster, BackupFolder folder, Chain predecessor, Reporter reporter) throws IOException {
        this.predecessor = predecessor;
        draft = folder.beginDraft(predecessor.manifest.catalog);
        copier = new ChainCopier(cluster, folder, draft, reporter);
        copied = CompletableFuture.runAsync(this::copy, cluster.executor());
    }

    private void copy() {
        copier.copyAllRows();
        copier.saveCut(copyANewCut());
        draft.verifySaved(_ -> {});
        for (int i = 0;
                i < MOST_ROUNDS_TO_CATCH_UP
                        && draft.last().cut() + 1 < predecessor.last().cut();
                i++) {
            copier.saveCut(copier.copyNextCut());
        }
    }

    String name() {
        return draft.name();
    }

    /// Throws if the copy has failed.
    boolean isReady() {
        if (!copied.isDone()) {
            return false;
        }
        ClusterAccess.await(copied);
        return true;
    }

    ChainCopier.CopiedCut copyANewCut() {
        return copier.copyANewCut();
    }

    /// The predecessor's errands may have saved a newer catalog, which adds no page.
    boolean lacksACollection() {
        return !predecessor.manifest.isContinuedBy(draft.manifest.catalog);
    }

    /// @param cut was taken after the predecessor's last page was added, and its writer is closed
    Chain publish(ChainCopier.CopiedCut cut) throws IOException {
        draft.manifest.firstCut = cut.point().cut();
        draft.manifest.firstMillis = cut.point().millis();
        copier.saveCut(cut);
        copier.close();
        return Chain.open(draft.stored.publish(predecessor.stored));
    }

    @Override
    public void close() throws IOException {
        copier.close();
    }
}
