package io.landfall.backup;

import io.landfall.api.BackupCatalog;
import io.landfall.api.BackupRequest;
import io.landfall.api.BackupResponse;
import io.landfall.api.RestoreBatch;
import io.landfall.api.RestoreStatus;
import io.landfall.api.Retention;
import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.model.Cut;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.Encoder;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// Loads one cut of a backup into an empty cluster, through each group's log.
///
/// The groups keep their numbers, since outcomes and their fingerprints name collections by those. The directory
/// shuts applications out first and lets them in last, so nothing is read or written beside the restore.
public final class Restore {
    /// A transaction that landed after the cut, and is now lost.
    public record Undone(String id, Instant time, boolean partial, List<String> collections) {}

    public interface UndoneList {
        void add(Undone undone);

        /// So many more commits to the collection are undone. Their outcomes expired before a backup copied them.
        default void addUnnamed(String collection, long commits) {}

        /// Makes the list durable. The cluster opens only after that, since no later run could make it again.
        default void sync() {}
    }

    /// No cluster has given out so many revisions beyond its last backup.
    private static final long REVISION_JUMP = 1L << 40;

    private final ClusterAccess cluster;
    private final String clusterName;
    private final int ledgerShards;
    private final RestoreContents contents;
    private final Reporter reporter;
    private final BatchSender batches;

    /// The collections, in the order of their groups.
    private final List<String> names;

    /// Differs between two clusters that are restored from one cut.
    private final long jump;

    private Restore(
            ClusterAccess cluster,
            String name,
            RestoreContents contents,
            RestoreStatus source,
            Reporter reporter,
            int batchBytes) {
        this.cluster = cluster;
        clusterName = name;
        ledgerShards = contents.catalog().getLedgerShards();
        this.reporter = reporter;
        this.contents = contents;
        names = contents.collections();
        batches = new BatchSender(cluster, name, source, batchBytes);
        jump = REVISION_JUMP + new SplittableRandom(name.hashCode()).nextLong(REVISION_JUMP);
    }

    /// Begins the restore, or goes on with it. Returns the cut that the cluster now has.
    public static RestorePoint run(ClusterAccess cluster, RestorePlan chosen, Reporter reporter, UndoneList undone) {
        return run(cluster, chosen, reporter, undone, SizeLimits.USUAL.fullBytes());
    }

    /// @param batchBytes must be the same when a restore is resumed
    public static RestorePoint run(
            ClusterAccess cluster, RestorePlan chosen, Reporter reporter, UndoneList undone, int batchBytes) {
        BackupResponse described = cluster.step(BackupRequest.newBuilder().setDescribe(true));
        BackupCatalog present = described.getCatalog();
        RestorePlan plan = planFor(cluster, present, described.getShut(), chosen, reporter);
        Restore restore =
                new Restore(cluster, present.getCluster(), plan.contents, plan.source(), reporter, batchBytes);
        restore.prepare(present, "Restoring " + plan.point());
        restore.load(undone, plan.contents.extents.getFirst().bytes());
        restore.finish();
        return plan.point();
    }

    /// Loads exports as it would a cut. Returns false if an earlier run has finished that.
    ///
    /// @param source tells these contents from any others, and has no cut
    public static boolean runImport(
            ClusterAccess cluster, RestoreContents contents, RestoreStatus source, Reporter reporter) {
        BackupResponse described = cluster.step(BackupRequest.newBuilder().setDescribe(true));
        BackupCatalog present = described.getCatalog();
        BackupResponse found = progressOf(cluster);
        boolean isResumed = found.hasProgress() && found.getProgress().getBackup() == source.getBackup();
        if (isResumed && !described.getShut()) {
            return false;
        }
        requireFit(
                cluster, present, described.getShut(), found, contents.catalog().getLedgerShards());
        if (found.hasProgress() && !isResumed) {
            throw new BackupException("the cluster holds part of another import or restore;"
                    + " finish that with the same files and choices, or use a new cluster");
        }
        Restore restore =
                new Restore(cluster, present.getCluster(), contents, source, reporter, SizeLimits.USUAL.fullBytes());
        restore.prepare(present, "Importing the cluster");
        restore.load(_ -> {}, 0);
        restore.finish();
        return true;
    }

    private static BackupResponse progressOf(ClusterAccess cluster) {
        return cluster.step(BackupRequest.newBuilder().setGroup(Cut.DRIVER).setLoad(RestoreBatch.getDefaultInstance()));
    }

    private static RestorePlan planFor(
            ClusterAccess cluster, BackupCatalog present, boolean isShut, RestorePlan chosen, Reporter reporter) {
        BackupResponse found = progressOf(cluster);
        requireFit(cluster, present, isShut, found, chosen.ledgerShards());
        if (!found.hasProgress()) {
            return chosen;
        }
        RestorePlan plan = chosen.resuming(found.getProgress());
        reporter.say("Resuming the restore of cut " + found.getProgress().getCut() + ".");
        return plan;
    }

    private static void requireFit(
            ClusterAccess cluster, BackupCatalog present, boolean isShut, BackupResponse found, int shards) {
        RestoreStatus begun = found.getProgress();
        if (!isShut && (found.hasProgress() || present.getCollectionsCount() > 0)) {
            throw new BackupException("the cluster is not empty"
                    + (begun.getFinished() && begun.getCut() > 0
                            ? ", since it has already been restored to cut " + begun.getCut()
                            : "")
                    + "; a restore, or an import with outcomes, needs a new cluster, with no collections");
        }
        if (present.getLedgerShards() != shards) {
            throw new BackupException("the old cluster has " + shards + " ledger shards and this one has "
                    + present.getLedgerShards() + "; form a new one with --ledger-shards " + shards);
        }
        if (!found.hasProgress()) {
            IntStream.rangeClosed(1, shards).forEach(shard -> requireNoNames(cluster, shard));
        }
    }

    /// A name can be resolved or declined without any collection, and the restore might contradict that answer.
    private static void requireNoNames(ClusterAccess cluster, int shard) {
        if (!cluster.step(BackupRequest.newBuilder().setGroup(shard).setFirstRows(true))
                .getRecords()
                .isEmpty()) {
            throw new BackupException(
                    "the cluster is not empty, since an application has resolved or declined a name in it;"
                            + " stop the applications, and restore into a new cluster");
        }
    }

    private BackupRequest.Builder request() {
        return BackupRequest.newBuilder().setCluster(clusterName);
    }

    private void prepare(BackupCatalog present, String doing) {
        var _ = cluster.step(request().setShut(true));
        batches.begin(Cut.DRIVER);
        contents.catalog().getRevokedTokensList().forEach(cluster::revoke);
        cluster.forEach(otherShards(), BatchSender.BATCHES_AT_ONCE, batches::begin);
        // The first look spared a cluster that is in use. Only this one, at shards that are shut, can miss no name.
        cluster.forEach(
                IntStream.rangeClosed(1, ledgerShards).filter(shard -> !batches.wasLoaded(shard)),
                BatchSender.BATCHES_AT_ONCE,
                shard -> requireNoNames(cluster, shard));
        reporter.say(doing + ", with " + names.size() + (names.size() == 1 ? " collection." : " collections."));
        names.stream()
                .skip(present.getCollectionsCount())
                .forEach(name -> cluster.step(request().setNumberCollection(name)));
        BackupCatalog numbered = cluster.describe();
        if (!Manifest.namesIn(numbered).subList(0, names.size()).equals(names)) {
            throw new BackupException(
                    "the backup's collections have changed since the restore began; restore into a new cluster");
        }
        cluster.forEach(collections(), BatchSender.BATCHES_AT_ONCE, group -> {
            batches.begin(group);
            var _ = cluster.step(request().setGroup(group).setRecordBirth(true));
        });
    }

    private void load(UndoneList undone, long bytes) {
        reporter.begin("Restored", bytes);
        contents.read(jump, batches::add, landed -> undone.add(describe(landed)), reporter::advance);
        contents.unnamedCommits().forEach((group, commits) -> undone.addUnnamed(nameOf(group), commits));
        batches.flush();
        undone.sync();
    }

    /// Beyond every revision of the old cluster, so that no check or position from after the cut is ever met again.
    private long newRevision(int group) {
        return contents.revision(group) + jump;
    }

    private IntStream collections() {
        return IntStream.rangeClosed(ledgerShards + 1, ledgerShards + names.size());
    }

    private String nameOf(int group) {
        return names.get(group - ledgerShards - 1);
    }

    private Undone describe(LedgerRecords.Landed landed) {
        TransactionOutcome outcome = landed.outcome();
        List<String> collections =
                outcome.parts().stream().map(part -> nameOf(part.collection())).toList();
        return new Undone(
                landed.id().toString(),
                Instant.ofEpochMilli(outcome.stamp().millis()),
                outcome.kind() == TransactionOutcome.Kind.PARTIAL,
                collections);
    }

    /// The first shard is the last group, since it takes cuts as soon as it is finished.
    private void finish() {
        restoreSettings(contents.catalog());
        cluster.forEach(
                collections(),
                BatchSender.BATCHES_AT_ONCE,
                group -> batches.finish(
                        group, new Encoder().number(newRevision(group)).number(contents.timerClockMillis(group))));
        cluster.forEach(otherShards(), BatchSender.BATCHES_AT_ONCE, this::finishShard);
        finishShard(Cut.DRIVER);
        var _ = cluster.step(request().setOpenAtRevision(contents.catalog().getRevisionFloor() + jump));
    }

    private void restoreSettings(BackupCatalog old) {
        List<String> zones = cluster.step(request().setDescribe(true)).getZonesList();
        var _ = cluster.step(request().setSettings(RestoredSettings.of(old, zones, reporter)));
        // Setting it again dates it by this cluster's clocks, which the shards need before they prune.
        cluster.retain(Retention.newBuilder()
                .setOutcomes(Backup.duration(old.getOutcomesMillis()))
                .build());
    }

    private void finishShard(int shard) {
        batches.finish(shard, new Encoder().number(contents.horizonMillis(shard)));
    }

    private IntStream otherShards() {
        return IntStream.rangeClosed(Cut.DRIVER + 1, ledgerShards);
    }
}
