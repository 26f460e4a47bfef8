package io.landfall.backup;

import io.landfall.api.BackupCollection;
import io.landfall.api.Change;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.model.Erasure;
import io.landfall.core.model.ErasureMark;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.core.wire.Decoder;
import io.landfall.undo.ClusterCalls;
import io.landfall.undo.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Finds the [ErasureMark]s that follow a cut, in one collection and in those that have had its name since. It reads
/// the backup's changes, and the live cluster's for what lies between two full backups or after the last.
///
/// Invariant: it has seen every change from the cut on, or it has a [#doubt].
final class LaterErasures {
    private static final int PAGE = 10_000;
    private static final long NOW = Long.MAX_VALUE;
    private static final String DROPPED = "it has been dropped";

    private final CutContents contents;
    private final ClusterCalls cluster;
    private final int group;
    private final String name;
    private final boolean isSameCluster;
    private final List<Erasure> found = new ArrayList<>();

    /// The revision that has been read. A collection starts above all that had its name before, so the cluster refuses
    /// to go on from here in any but the one that is being read.
    private long reached;

    /// The revision of the drop of the last collection that is known to have had the name, or 0 if that is live.
    private long droppedAt;

    /// The last change that the backup has of that collection.
    private io.landfall.core.model.@Nullable Change lastCopied;

    private @Nullable String doubt;

    LaterErasures(CutContents contents, int group, ClusterCalls cluster) {
        this.contents = contents;
        this.cluster = cluster;
        this.group = group;
        Manifest latest = contents.latest();
        name = latest.collection(group).getName();
        Chain chain = contents.extents.getFirst().chain();
        isSameCluster = chain.cluster().equals(cluster.clusterId());
        if (!isSameCluster) {
            doubt = "the backup is of another cluster";
        } else if (chain.manifest.catalog.getClusterVersion() < ClusterVersion.UNDO) {
            doubt = chain + " is from before cluster version " + ClusterVersion.UNDO;
        }
        List<Integer> namesakes = latest.namesakesOf(group);
        for (int each : namesakes.subList(namesakes.indexOf(group), namesakes.size())) {
            readBackup(each, latest.collection(each));
        }
        if (droppedAt > 0) {
            reached = 1
                    + namesakes.stream()
                            .mapToLong(each -> Manifest.lastRevision(latest.collection(each)))
                            .max()
                            .orElseThrow();
        } else if (isSameCluster && lastCopied != null) {
            requireInTheCluster(lastCopied.revision(), lastCopied.transaction());
        }
        catchUp();
    }

    /// In the order in which they were found.
    List<Erasure> found() {
        return List.copyOf(found);
    }

    /// Why there may be others.
    Optional<String> doubt() {
        return Optional.ofNullable(doubt);
    }

    /// Reads what the cluster has done since.
    void catchUp() {
        readCluster(NOW);
    }

    private void readBackup(int collection, BackupCollection described) {
        reached = contents.wholeThrough(collection);
        droppedAt = 0;
        lastCopied = null;
        for (Extent extent : contents.extents) {
            extent.chain()
                    .read(
                            extent.bytes(),
                            frame -> frame.group() == collection && frame.isLog() && frame.reached() > reached,
                            this::read);
        }
        if (described.hasDroppedAt()) {
            if (reached < described.getDroppedAt() - 1) {
                lacks(DROPPED);
            }
            droppedAt = described.getDroppedAt();
        }
    }

    /// A cluster that has gone back to old disks gives its revisions out again.
    private void requireInTheCluster(long revision, Bytes transaction) {
        try {
            if (changesAfter(revision - 1, 1).getChangesList().stream()
                    .noneMatch(change -> Bytes.of(change.getTransaction()).equals(transaction))) {
                lacks("the cluster has gone back to old copies of its disks");
            }
        } catch (Refusal _) {
            // Reading on from that revision shows whether anything after it is gone too.
        }
    }

    private ChangesResponse changesAfter(long revision, int limit) {
        return cluster.changes(ChangesRequest.newBuilder()
                .setCollection(name)
                .setCluster(contents.catalog().getCluster())
                .setAfter(revision)
                .setLimit(limit)
                .setFollowing(true)
                .build());
    }

    private void read(Frame frame, byte[] records) {
        readCluster(frame.after());
        for (Decoder in = new Decoder(records); in.hasMore(); ) {
            var change = CollectionRecords.readChange(in);
            lastCopied = change;
            ErasureMark.prefixOf(change).ifPresent(prefix -> found.add(new Erasure(group, prefix, change.revision())));
        }
        reached = Math.max(reached, frame.reached());
    }

    private void readCluster(long through) {
        try {
            for (long end = through; isSameCluster && reached < end; ) {
                ChangesResponse page = changesAfter(reached, Math.clamp(end - reached, 1, PAGE));
                droppedAt = 0;
                end = end == NOW ? page.getRevision() : end;
                if (page.getChangesCount() == 0) {
                    if (through != NOW) {
                        throw new Refusal("it has not reached revision " + through);
                    }
                    return;
                }
                page.getChangesList().forEach(this::note);
            }
        } catch (Refusal refusal) {
            if (!refusal.isNotFound()) {
                lacks("the cluster says: " + refusal.getMessage());
            } else if (droppedAt == 0) {
                lacks(DROPPED);
            } else if (refusal.prunedThrough() == 0) {
                lacks("a node of an earlier release cannot tell whether its name has been used again");
            } else if (refusal.prunedThrough() != droppedAt) {
                lacks("a later collection of that name has been dropped too");
            }
        }
    }

    private void note(Change change) {
        if (!change.getErasedPrefix().isEmpty()) {
            found.add(new Erasure(group, Bytes.of(change.getErasedPrefix()), change.getRevision()));
        }
        reached = change.getRevision();
    }

    private void lacks(String why) {
        doubt = doubt == null ? "the backup lacks its changes after revision " + reached + ", and " + why : doubt;
    }
}
