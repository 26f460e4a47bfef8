package io.landfall.backup;

import static java.util.Objects.requireNonNull;

import io.landfall.api.BackupCatalog;
import io.landfall.api.BackupCollection;
import io.landfall.api.BackupRequest;
import io.landfall.api.BackupResponse;
import io.landfall.api.RestoreBatch;
import io.landfall.api.RestoreStatus;
import io.landfall.api.Retention;
import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.collection.CutReplay;
import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.ledger.RestoredShard;
import io.landfall.core.model.Cut;
import io.landfall.core.model.Included;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.Decoder;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Loads one cut of a backup into an empty cluster, through each group's log.
///
/// The groups keep their numbers, since outcomes and their fingerprints name collections by those. The shards shut
/// applications out first and let them in last, so nothing is written beside the restore.
public final class Restore {
    /// A transaction that landed after the cut, and is now lost.
    public record Undone(String id, Instant time, boolean partial, List<String> collections) {}

    /// No cluster has given out so many revisions beyond its last backup.
    private static final long REVISION_JUMP = 1L << 40;

    private static final Included NOTHING = new Included(0, List.of());

    private final ClusterAccess cluster;
    private final RestorePlan plan;
    private final Manifest manifest;
    private final Reporter reporter;
    private final BatchSender batches;

    /// Differs between two clusters that are restored from one cut.
    private final long jump;

    /// By collection, the revision at which the backup begins.
    private final Map<Integer, Long> starts = new HashMap<>();

    private final Map<Integer, Included> revisions;

    private Restore(ClusterAccess cluster, String name, RestorePlan plan, Reporter reporter, int batchBytes) {
        this.cluster = cluster;
        this.plan = plan;
        this.reporter = reporter;
        manifest = plan.chain.manifest;
        RestoreStatus source = RestoreStatus.newBuilder()
                .setBackup(manifest.id)
                .setCut(plan.cut.number())
                .setCutMillis(plan.cut.millis())
                .setBytes(plan.bytes)
                .build();
        batches = new BatchSender(cluster, name, source, batchBytes);
        jump = REVISION_JUMP + new SplittableRandom(name.hashCode()).nextLong(REVISION_JUMP);
        revisions = plan.chain.revisionsIn(plan.cut, plan.bytes);
    }

    /// Begins the restore, or goes on with it. Returns the cut that the cluster now has.
    public static RestorePoint run(
            ClusterAccess cluster, RestorePlan chosen, Reporter reporter, Consumer<Undone> undone) {
        return run(cluster, chosen, reporter, undone, SizeLimits.USUAL.fullBytes());
    }

    /// @param batchBytes must be the same when a restore is resumed
    public static RestorePoint run(
            ClusterAccess cluster, RestorePlan chosen, Reporter reporter, Consumer<Undone> undone, int batchBytes) {
        BackupCatalog present = cluster.describe();
        RestorePlan plan = planFor(cluster, present, chosen, reporter);
        Restore restore = new Restore(cluster, present.getCluster(), plan, reporter, batchBytes);
        restore.prepare(present);
        restore.load(undone);
        restore.finish();
        return plan.point();
    }

    /// A restore that has begun keeps its cut, even if the backup has grown since.
    private static RestorePlan planFor(
            ClusterAccess cluster, BackupCatalog present, RestorePlan chosen, Reporter reporter) {
        BackupResponse found = cluster.step(
                BackupRequest.newBuilder().setGroup(Cut.DRIVER).setLoad(RestoreBatch.getDefaultInstance()));
        RestoreStatus begun = found.getProgress();
        if (found.hasProgress() ? begun.getFinished() : present.getCollectionsCount() > 0) {
            throw new BackupException("the cluster is not empty"
                    + (begun.getFinished() ? ", since it has already been restored to cut " + begun.getCut() : "")
                    + "; a restore needs a new cluster, with no collections");
        }
        if (present.getLedgerShards() != chosen.ledgerShards()) {
            throw new BackupException("the backup has " + chosen.ledgerShards() + " ledger shards and the cluster has "
                    + present.getLedgerShards() + "; form a new one with --ledger-shards " + chosen.ledgerShards());
        }
        if (!found.hasProgress()) {
            return chosen;
        }
        if (begun.getBackup() != chosen.chain.manifest.id
                || begun.getBytes() > chosen.bytes
                || !(begun.getCut() == chosen.cut.number() || chosen.target instanceof Target.Latest)) {
            throw new BackupException("the cluster holds part of another restore, to "
                    + new RestorePoint(begun.getCut(), begun.getCutMillis())
                    + "; finish that with its own backup and cut, or use a new cluster");
        }
        reporter.say("Resuming the restore of cut " + begun.getCut() + ".");
        Cut cut = requireNonNull(chosen.chain.lastCut(begun.getBytes(), kept -> kept.number() == begun.getCut()));
        return new RestorePlan(chosen.chain, cut, begun.getBytes(), chosen.target);
    }

    private void prepare(BackupCatalog present) {
        batches.begin(Cut.DRIVER);
        cluster.forEach(otherShards(), BatchSender.BATCHES_AT_ONCE, batches::begin);
        List<String> names = namesIn(manifest.catalog);
        reporter.say("Restoring " + plan.point() + ", with " + names.size()
                + (names.size() == 1 ? " collection." : " collections."));
        names.stream()
                .skip(present.getCollectionsCount())
                .forEach(name -> cluster.step(BackupRequest.newBuilder().setNumberCollection(name)));
        BackupCatalog numbered = cluster.describe();
        if (!namesIn(numbered).subList(0, names.size()).equals(names)) {
            throw new BackupException(
                    "something else has created a collection since the restore began; stop it, and restore into a new cluster");
        }
        cluster.forEach(manifest.collections(), BatchSender.BATCHES_AT_ONCE, group -> {
            // Creating ends with a read, which a collection refuses once its restore has begun.
            if (numbered.getCollections(group - manifest.shards() - 1).getUnborn()) {
                cluster.create(manifest.collection(group).getName());
            }
            batches.begin(group);
        });
    }

    private static List<String> namesIn(BackupCatalog catalog) {
        return catalog.getCollectionsList().stream()
                .map(BackupCollection::getName)
                .toList();
    }

    private void load(Consumer<Undone> undone) {
        List<RestoredShard> shards = IntStream.rangeClosed(1, manifest.shards())
                .mapToObj(shard -> new RestoredShard(
                        plan.cut.feedOf(shard),
                        (key, row) -> batches.add(shard, out -> out.array(key).array(row)),
                        landed -> undone.accept(describe(landed))))
                .toList();
        Map<Integer, CutReplay> replays = new HashMap<>();
        reporter.begin("Restored", plan.bytes);
        plan.chain.read(plan.bytes, _ -> true, (frame, records) -> {
            int group = frame.group();
            Decoder in = new Decoder(records);
            starts.putIfAbsent(group, frame.after());
            if (group <= shards.size() && frame.isLog()) {
                shards.get(group - 1).addFeed(frame.after(), in);
            } else if (group <= shards.size()) {
                shards.get(group - 1).addRows(in);
            } else if (frame.isLog()) {
                CutReplay replay = replays.computeIfAbsent(
                        group, _ -> new CutReplay(revisions.getOrDefault(group, NOTHING), newRevision(group)));
                while (in.hasMore()) {
                    replay.apply(
                            CollectionRecords.readChange(in),
                            (key, state) -> batches.add(group, out -> CollectionRecords.writeKey(key, state, out)));
                }
            } else {
                batches.add(group, out -> out.rest(in));
            }
            reporter.advance((long) Frame.HEAD_BYTES + records.length);
        });
        shards.forEach(RestoredShard::finish);
        batches.flush();
    }

    /// Beyond every revision of the old cluster, so that no check or position from after the cut is ever met again.
    private long newRevision(int group) {
        return Math.max(
                        starts.getOrDefault(group, 0L),
                        revisions.getOrDefault(group, NOTHING).last())
                + jump;
    }

    private Undone describe(LedgerRecords.Landed landed) {
        TransactionOutcome outcome = landed.outcome();
        List<String> collections = outcome.parts().stream()
                .map(part -> manifest.collection(part.collection()).getName())
                .toList();
        return new Undone(
                landed.id().toString(),
                Instant.ofEpochMilli(outcome.stamp().millis()),
                outcome.kind() == TransactionOutcome.Kind.PARTIAL,
                collections);
    }

    /// The first shard goes last, since it tells a later run whether the restore has finished.
    private void finish() {
        BackupCatalog catalog = manifest.catalog;
        catalog.getRevokedTokensList().forEach(cluster::revoke);
        if (catalog.getOutcomesMillis() != 0 || catalog.getChangesMillis() != 0) {
            cluster.retain(Retention.newBuilder()
                    .setOutcomes(Backup.duration(catalog.getOutcomesMillis()))
                    .setChanges(Backup.duration(catalog.getChangesMillis()))
                    .build());
        }
        cluster.forEach(
                manifest.collections(),
                BatchSender.BATCHES_AT_ONCE,
                group -> batches.finish(group, newRevision(group)));
        cluster.forEach(otherShards(), BatchSender.BATCHES_AT_ONCE, this::finishShard);
        finishShard(Cut.DRIVER);
    }

    private void finishShard(int shard) {
        batches.finish(shard, manifest.group(shard).horizonMillis);
    }

    private IntStream otherShards() {
        return IntStream.rangeClosed(Cut.DRIVER + 1, manifest.shards());
    }
}
