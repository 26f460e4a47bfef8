package io.landfall.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.DAYS;

import io.landfall.api.BackupCatalog;
import io.landfall.api.BackupCollection;
import io.landfall.api.BackupRequest;
import io.landfall.api.BackupResponse;
import io.landfall.api.RestoreBatch;
import io.landfall.api.RestoreStatus;
import io.landfall.api.Retention;
import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.collection.CutReplay;
import io.landfall.core.directory.Catalog;
import io.landfall.core.ledger.RestoredShard;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.model.Cut;
import io.landfall.core.model.Included;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/// Loads one cut of a backup into an empty cluster, through each group's log.
///
/// The groups keep their numbers, since outcomes and their fingerprints name collections by those. The shards shut
/// applications out first and let them in last, so nothing is written beside the restore.
public final class Restore {
    /// No cluster has given out so many revisions beyond its last backup.
    private static final long REVISION_JUMP = 1L << 40;

    /// Creating, beginning or finishing a group is mostly waiting: for its first election, a round or a save.
    private static final int GROUPS_AT_ONCE = 128;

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

    /// The collections that only keep their numbers: those that were dropped by the cut, and those that took the
    /// name of one which was dropped after it.
    private final Set<Integer> gone = new HashSet<>();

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
        plan.chain.read(
                plan.bytes,
                frame -> {
                    starts.putIfAbsent(frame.group(), frame.after());
                    return false;
                },
                (_, _) -> {});
        Set<String> taken = new HashSet<>();
        manifest.collections()
                .filter(group -> isDroppedByTheCut(group)
                        || !taken.add(manifest.collection(group).getName()))
                .forEach(gone::add);
    }

    private boolean isDroppedByTheCut(int group) {
        BackupCollection collection = manifest.collection(group);
        long revision = collection.getDroppedAt();
        return collection.hasDroppedAt()
                && (revision <= starts.getOrDefault(group, 0L)
                        || revisions.getOrDefault(group, NOTHING).has(revision));
    }

    private String nameToCreate(int group) {
        return gone.contains(group)
                ? Catalog.placeholderName(group)
                : manifest.collection(group).getName();
    }

    /// Begins the restore, or goes on with it. Returns the cut that the cluster now has.
    public static RestorePoint run(
            ClusterAccess cluster, RestorePlan chosen, Reporter reporter, Consumer<LandedTransaction> undone) {
        return run(cluster, chosen, reporter, undone, SizeLimits.USUAL.fullBytes());
    }

    /// @param batchBytes must be the same when a restore is resumed
    public static RestorePoint run(
            ClusterAccess cluster,
            RestorePlan chosen,
            Reporter reporter,
            Consumer<LandedTransaction> undone,
            int batchBytes) {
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
        int needed = chosen.chain.manifest.catalog.getClusterVersion();
        if (present.getClusterVersion() < needed) {
            throw new BackupException(
                    "the backup is at cluster version %d, and the cluster at %d; upgrade its nodes, and run `landfall upgrade finalize`"
                            .formatted(needed, present.getClusterVersion()));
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
        cluster.forEach(otherShards(), GROUPS_AT_ONCE, batches::begin);
        List<String> names = manifest.collections().mapToObj(this::nameToCreate).toList();
        int kept = names.size() - gone.size();
        reporter.say("Restoring " + plan.point() + ", with " + kept + (kept == 1 ? " collection." : " collections."));
        int together = present.getClusterVersion() >= ClusterVersion.NUMBERING_TOGETHER
                ? ToDirectory.CreateInOrder.MOST_NAMES
                : 1;
        names.stream()
                .skip(present.getCollectionsCount())
                .gather(Gatherers.windowFixed(together))
                .forEachOrdered(some -> cluster.step(BackupRequest.newBuilder()
                        .setNumberCollection(some.getFirst())
                        .addAllFollowing(some.subList(1, some.size()))));
        BackupCatalog numbered = cluster.describe();
        if (!namesIn(numbered).stream().limit(names.size()).toList().equals(names)) {
            throw new BackupException(
                    "something else has created a collection since the restore began; stop it, and restore into a new cluster");
        }
        cluster.forEach(manifest.collections(), GROUPS_AT_ONCE, group -> {
            // Creating ends with a read, which a collection refuses once its restore has begun.
            if (numbered.getCollections(group - manifest.shards() - 1).getUnborn()) {
                cluster.create(nameToCreate(group));
            }
            if (!gone.contains(group)) {
                batches.begin(group);
            }
        });
        // Only now, since a collection that is created above a floor is no longer unused, and takes no restore.
        cluster.forEach(manifest.collections().filter(gone::contains), GROUPS_AT_ONCE, group -> {
            var _ = cluster.step(BackupRequest.newBuilder()
                    .setGroup(group)
                    .setMarkDropped(manifest.collection(group).getName())
                    .setRevisionFloor(newRevision(group)));
        });
    }

    private static List<String> namesIn(BackupCatalog catalog) {
        return IntStream.range(0, catalog.getCollectionsCount())
                .mapToObj(i -> catalog.getCollections(i).hasDroppedAt()
                        ? Catalog.placeholderName(1 + catalog.getLedgerShards() + i)
                        : catalog.getCollections(i).getName())
                .toList();
    }

    private void load(Consumer<LandedTransaction> undone) {
        List<RestoredShard> shards = IntStream.rangeClosed(1, manifest.shards())
                .mapToObj(shard -> new RestoredShard(
                        plan.cut.feedOf(shard),
                        (key, row) -> batches.add(shard, out -> out.array(key).array(row)),
                        landed -> undone.accept(LandedTransaction.of(landed, manifest))))
                .toList();
        Map<Integer, CutReplay> replays = new HashMap<>();
        reporter.begin("Restored", plan.bytes);
        plan.chain.read(plan.bytes, _ -> true, (frame, records) -> {
            int group = frame.group();
            Decoder in = new Decoder(records);
            reporter.advance((long) Frame.HEAD_BYTES + records.length);
            if (gone.contains(group)) {
                return;
            }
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
        });
        shards.forEach(RestoredShard::finish);
        batches.flush();
    }

    /// Beyond every revision of the old cluster, so that no check or position from after the cut is ever met again.
    private long newRevision(int group) {
        long copied = Math.max(
                starts.getOrDefault(group, 0L),
                revisions.getOrDefault(group, NOTHING).last());
        long described = Math.max(manifest.firstRevision(group), Manifest.lastRevision(manifest.collection(group)));
        return Math.max(copied, described) + jump;
    }

    /// The first shard goes last, since it tells a later run whether the restore has finished.
    private void finish() {
        BackupCatalog catalog = manifest.catalog;
        catalog.getRevokedTokensList().forEach(cluster::revoke);
        List<String> zones = catalog.getPreferredZonesList();
        List<String> preferred = cluster.preferZones(zones);
        zones.stream()
                .filter(zone -> !preferred.contains(zone))
                .forEach(zone -> reporter.say("The old cluster preferred its leaders in zone '" + zone
                        + "', which this one lacks (see `landfall leaders`)."));
        if (catalog.getPrefixedNamesExpire() && catalog.getOutcomesMillis() == 0) {
            // The new catalog must remember that too, for its own backups. No shard ages until it has been loaded.
            cluster.retain(Retention.newBuilder()
                    .setOutcomes(Backup.duration(DAYS.toMillis(3_650)))
                    .build());
            cluster.retain(
                    Retention.newBuilder().setOutcomes(Backup.duration(0)).build());
        }
        Retention.Builder finer = Retention.newBuilder();
        if (catalog.getPartialsMillis() != 0) {
            finer.setPartials(Backup.duration(catalog.getPartialsMillis()));
        }
        manifest.collections()
                .filter(group -> !gone.contains(group))
                .mapToObj(manifest::collection)
                .filter(BackupCollection::hasChangesMillis)
                .forEach(own -> finer.addCollectionsBuilder()
                        .setName(own.getName())
                        .setChanges(Backup.duration(own.getChangesMillis())));
        if (catalog.getOutcomesMillis() != 0
                || catalog.getChangesMillis() != 0
                || catalog.getFeedMillis() != 0
                || finer.hasPartials()
                || finer.getCollectionsCount() > 0) {
            cluster.retain(finer.setOutcomes(Backup.duration(catalog.getOutcomesMillis()))
                    .setChanges(Backup.duration(catalog.getChangesMillis()))
                    .setFeed(Backup.duration(catalog.getFeedMillis()))
                    .build());
        }
        cluster.forEach(
                manifest.collections().filter(group -> !gone.contains(group)),
                GROUPS_AT_ONCE,
                group -> batches.finish(group, new Encoder().number(newRevision(group))));
        cluster.forEach(otherShards(), GROUPS_AT_ONCE, this::finishShard);
        finishShard(Cut.DRIVER);
    }

    private void finishShard(int shard) {
        Encoder horizon = new Encoder().number(manifest.group(shard).horizonMillis);
        batches.finish(shard, manifest.catalog.getPrefixedNamesExpire() ? horizon.flag(true) : horizon);
    }

    private IntStream otherShards() {
        return IntStream.rangeClosed(Cut.DRIVER + 1, manifest.shards());
    }
}
