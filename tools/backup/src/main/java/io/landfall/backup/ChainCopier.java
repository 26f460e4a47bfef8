package io.landfall.backup;

import com.google.protobuf.ByteString;
import io.landfall.api.BackupCatalog;
import io.landfall.api.BackupRequest;
import io.landfall.api.BackupResponse;
import io.landfall.core.directory.Catalog;
import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.model.Cut;
import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/// Copies a cluster's groups into one [Chain]. Any thread may call, and a group is copied by one at a time.
///
/// Invariant: a saved catalog has each collection that a saved cut names. It also has those of later landings, unless
/// the directory did not answer, and a restore then makes up their names.
final class ChainCopier implements Standby.Copier, AutoCloseable {
    /// All of it has been copied, and it has yet to be saved.
    record CopiedCut(RestorePoint point, boolean lacksCatalog) {}

    private static final Duration POLL = Duration.ofMillis(200);

    /// A cut takes a round trip for each so many collections that changed, and the backup's age peaks at two cuts.
    private static final int COLLECTIONS_AT_ONCE = 32;

    private final ClusterAccess cluster;
    private final Manifest manifest;
    private final ChainWriter writer;
    private final Reporter reporter;
    private final CopyPace pace;
    private final HistoryCheck history;

    /// By shard, its open tickets as last copied, so that one which stays open is written only once.
    private final Map<Integer, Set<Bytes>> openTickets = new ConcurrentHashMap<>();

    /// How many answers have replaced the catalog.
    private volatile long catalogsTaken;

    ChainCopier(ClusterAccess cluster, BackupFolder folder, Chain chain, Reporter reporter) {
        this.cluster = cluster;
        manifest = chain.manifest;
        writer = folder.writerOf(chain);
        this.reporter = reporter;
        pace = new CopyPace(cluster);
        history = new HistoryCheck(cluster, chain);
    }

    @Override
    public int shards() {
        return manifest.shards();
    }

    @Override
    public long bytes() {
        return manifest.bytes();
    }

    @Override
    public void catchUp(int group) {
        if (group == Catalog.DIRECTORY) {
            copyCatalog();
        } else {
            copyRows(group);
            copyOpenTickets(group);
            copyLog(group);
        }
    }

    @Override
    public void save(Set<Integer> unanswered) {
        writer.saveIf(() -> {
            var _ = manifest.namesEveryGroup() || tryToCopyCatalog();
            manifest.unanswered = unanswered;
            return true;
        });
    }

    /// The shards go first, so that every change after a collection's first page has its outcome in the copied feed.
    void copyAllRows() {
        cluster.forEach(IntStream.rangeClosed(1, shards()), CopyPace.MOST_PAGES, this::copyRows);
        copyCatalog();
        cluster.forEach(
                manifest.collections()
                        .filter(group -> !manifest.collection(group).getUnborn()),
                CopyPace.MOST_PAGES,
                this::copyRows);
    }

    /// Their rows, and their feeds as far as those go now.
    void copyShards() {
        cluster.forEach(IntStream.rangeClosed(1, shards()), CopyPace.MOST_PAGES, this::copyRows);
        copyFeeds(Cut.DRIVER);
    }

    void copyFeeds(int firstShard) {
        cluster.forEach(IntStream.rangeClosed(firstShard, shards()), CopyPace.MOST_PAGES, this::copyLog);
    }

    /// Takes a cut, and copies all that it has.
    CopiedCut copyANewCut() {
        takeCut();
        return copySeenCut(true);
    }

    /// Takes a cut, and copies the first shard's feed as far as that.
    private void takeCut() {
        long cut = cluster.step(request(0).setTakeCut(true)).getCut();
        synchronized (writer) {
            if (manifest.firstCut == 0) {
                // An errand may have copied this cut already, and later ones.
                manifest.firstCut = Math.max(cut, manifest.seen.cut());
                manifest.firstMillis = manifest.seen.cut() == manifest.firstCut ? manifest.seen.millis() : 0;
            }
        }
        copyLog(Cut.DRIVER);
    }

    /// Waits for it.
    CopiedCut copyNextCut() {
        while (!seesANewCut()) {
            cluster.sleep(POLL);
        }
        return copySeenCut(false);
    }

    private boolean seesANewCut() {
        writer.requireOpen();
        copyLog(Cut.DRIVER);
        return !manifest.seen.equals(manifest.last);
    }

    /// A cut is logged after all its outcomes, so the feeds as they are now have them.
    ///
    /// @param needsCatalog false for a follower. Transactions go on without the directory, so it does too
    CopiedCut copySeenCut(boolean needsCatalog) {
        RestorePoint cut = manifest.seen;
        copyFeeds(Cut.DRIVER + 1);
        boolean hasCatalog = !needsCatalog && tryToCopyCatalog();
        if (!hasCatalog && (needsCatalog || !manifest.namesEveryGroup())) {
            copyCatalog();
            hasCatalog = true;
        }
        cluster.forEach(
                manifest.collections().filter(group -> group(group).named > group(group).position),
                COLLECTIONS_AT_ONCE,
                this::copyLog);
        return new CopiedCut(cut, !hasCatalog);
    }

    void saveCut(CopiedCut cut) {
        synchronized (writer) {
            manifest.last = cut.point;
            manifest.savedMillis = Math.max(manifest.savedMillis, System.currentTimeMillis());
        }
        save(cut.lacksCatalog ? Set.of(Catalog.DIRECTORY) : Set.of());
    }

    void report() {
        var _ = cluster.step(request(0).setBackedUp(manifest.last.millis()));
    }

    void copyCatalog() {
        var _ = copyCatalog(() -> Optional.of(cluster.step(request(0).setDescribe(true))));
    }

    private boolean tryToCopyCatalog() {
        return copyCatalog(() -> cluster.tryStep(request(0).setDescribe(true)));
    }

    /// Asks again if another answer came meanwhile, since either may be the older.
    private boolean copyCatalog(Supplier<Optional<BackupResponse>> describe) {
        while (true) {
            long takenBefore = catalogsTaken;
            Optional<BackupResponse> answer = describe.get();
            if (answer.isEmpty() || take(answer.get().getCatalog(), takenBefore)) {
                return answer.isPresent();
            }
        }
    }

    private synchronized boolean take(BackupCatalog catalog, long takenBefore) {
        if (catalogsTaken != takenBefore) {
            return false;
        }
        if (!manifest.isContinuedBy(catalog)) {
            throw HistoryCheck.otherHistory();
        }
        manifest.replaceCatalog(Manifest.requireKnown(catalog, "the cluster"));
        catalogsTaken = takenBefore + 1;
        return true;
    }

    private void copyRows(int number) {
        copyUnlessGivenUp(number, group -> copyRows(number, group));
    }

    private void copyLog(int number) {
        copyUnlessGivenUp(number, group -> copyLog(number, group));
    }

    private void copyUnlessGivenUp(int number, Consumer<Manifest.Group> copy) {
        Manifest.Group group = group(number);
        try {
            synchronized (group) {
                if (!manifest.isGivenUp(number)) {
                    copy.accept(group);
                }
            }
        } catch (BackupException.FellBehind behind) {
            if (number <= shards() || !tryToCopyCatalog() || !manifest.isGivenUp(number)) {
                throw behind;
            }
        }
    }

    /// A transaction can be confirmed, or have landed in part, long before it has an outcome. No cut is taken
    /// meanwhile, so only a backup that waits needs these.
    ///
    /// The feed is not copied during this, so a ticket's outcome comes after it in the chain, and withdraws it. The
    /// feed must be copied next, for the tickets that had just closed.
    private void copyOpenTickets(int shard) {
        if (manifest.catalog.getClusterVersion() < ClusterVersion.OPEN_TICKETS) {
            return;
        }
        Manifest.Group group = group(shard);
        synchronized (group) {
            Set<Bytes> written = openTickets.getOrDefault(shard, Set.of());
            Set<Bytes> open = new HashSet<>();
            ByteString next = ByteString.EMPTY;
            do {
                BackupResponse page = cluster.step(request(shard).setOpenFrom(next));
                Encoder added = new Encoder();
                for (Decoder in = new Decoder(page.getRecords().toByteArray()); in.hasMore(); ) {
                    Bytes ticket = in.bytes();
                    if (open.add(ticket) && !written.contains(ticket)) {
                        added.bytes(ticket);
                    }
                }
                if (added.size() > 0) {
                    history.require(shard, group.anchor);
                    append(Frame.ofOpenTickets(shard, added.size()), added.toArray(), () -> {});
                }
                next = page.getNext();
            } while (!next.isEmpty());
            openTickets.put(shard, open);
        }
    }

    private void copyRows(int number, Manifest.Group group) {
        while (!group.hasAllRows) {
            BackupResponse page = pace.page(request(number).setRowsFrom(ByteString.copyFrom(group.nextKey.array())));
            Anchor anchor = page.getEnd() == group.anchor.position()
                    ? group.anchor
                    : history.anchorAt(number, page.getEnd()).orElse(group.anchor);
            history.require(number, group.anchor);
            append(
                    new Frame(number, false, page.getEnd(), 0, page.getRecords().size()),
                    page.getRecords().toByteArray(),
                    () -> {
                        group.position = group.nextKey.isEmpty() ? page.getEnd() : group.position;
                        group.nextKey = new Bytes(page.getNext().toByteArray());
                        group.hasAllRows = group.nextKey.isEmpty();
                        group.anchor = anchor;
                        group.horizonMillis = Math.max(group.horizonMillis, page.getHorizonMillis());
                    });
        }
    }

    /// Copies a shard's feed at least as far as it goes now, and a collection's changes as far as the feeds name them.
    private void copyLog(int number, Manifest.Group group) {
        boolean isShard = number <= manifest.shards();
        if (!isShard && group.position == 0) {
            synchronized (writer) {
                group.position = manifest.firstRevision(number);
            }
        }
        for (long end = isShard ? Long.MAX_VALUE : group.named; group.position < end; ) {
            int needed = Math.clamp(end - group.position, 1, Integer.MAX_VALUE - 1);
            Optional<BackupResponse> checked = !isShard && group.anchor.position() == group.position
                    ? history.changesAfter(number, group.anchor, needed)
                    : Optional.empty();
            BackupResponse page = checked.orElseGet(() ->
                    cluster.step(request(number).setLogAfter(group.position).setNeeded(needed)));
            if (page.getEnd() < (isShard ? group.position : end)) {
                throw HistoryCheck.otherHistory();
            }
            end = Math.min(end, page.getEnd());
            if (page.getReached() > group.position) {
                if (checked.isEmpty()) {
                    history.require(number, group.anchor);
                }
                byte[] records = page.getRecords().toByteArray();
                Anchor anchor =
                        Anchor.ofLastEntry(records, page.getReached(), isShard, manifest.catalog.getClusterVersion());
                append(new Frame(number, true, group.position, page.getReached(), records.length), records, () -> {
                    group.position = page.getReached();
                    group.anchor = anchor;
                    group.horizonMillis = Math.max(group.horizonMillis, page.getHorizonMillis());
                    if (isShard) {
                        note(new Decoder(records));
                    }
                });
            }
        }
    }

    private void note(Decoder feed) {
        while (feed.hasMore()) {
            switch (LedgerRecords.readEntry(feed)) {
                case LedgerRecords.Landed landed -> landed.outcome().parts().forEach(this::note);
                case LedgerRecords.CutKept(Cut cut) -> {
                    manifest.seen = new RestorePoint(cut.number(), cut.millis());
                    manifest.firstMillis = cut.number() == manifest.firstCut ? cut.millis() : manifest.firstMillis;
                }
                case LedgerRecords.Other _ -> {}
            }
        }
    }

    private void note(TransactionOutcome.Share part) {
        Manifest.Group collection = manifest.group(part.collection());
        if (part.partState() instanceof PartState.Committed(long revision)) {
            collection.named = Math.max(collection.named, revision);
        }
    }

    private void append(Frame frame, byte[] records, Runnable progress) {
        if (writer.append(frame, records, progress)) {
            writer.saveIf(() -> tryToCopyCatalog() || manifest.namesEveryGroup());
        }
        reporter.advance((long) Frame.HEAD_BYTES + records.length);
    }

    private Manifest.Group group(int number) {
        synchronized (writer) {
            return manifest.group(number);
        }
    }

    private BackupRequest.Builder request(int group) {
        return BackupRequest.newBuilder()
                .setCluster(manifest.catalog.getCluster())
                .setGroup(group);
    }

    /// Closes only if the chain has exactly so many bytes, and says whether it did.
    boolean closeAt(long bytes) throws IOException {
        return writer.closeAt(bytes);
    }

    /// A thread that still waits for an answer can add nothing after this.
    @Override
    public void close() throws IOException {
        writer.close();
    }
}
