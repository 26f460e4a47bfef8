package io.landfall.backup;

import io.landfall.backup.Segment.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// Keeps each chain as encrypted objects in a bucket.
///
/// There is no lock, since none would stop a backup that has been paused. Instead a chain is ended by a mark, which
/// takes the name that its writer needs next. Invariant: every chain but the newest has been closed so, before the
/// next became part of the backup.
public final class BucketStore implements ChainStore {
    /// A backup that is at work saves each second.
    private static final Duration QUIET = Duration.ofSeconds(10);

    private final Bucket bucket;
    private final @Nullable String named;
    private final BackupKey key;
    private final Path scratch;
    private final Reporter reporter;

    /// @param named the one chain that the operator named, if any
    /// @param scratch where to keep a chain while it is read
    public BucketStore(Bucket bucket, @Nullable String named, BackupKey key, Path scratch, Reporter reporter) {
        this.bucket = bucket;
        this.named = named;
        this.key = key;
        this.scratch = scratch;
        this.reporter = reporter;
    }

    @Override
    public List<Listed> chains() {
        return listed(named == null ? names() : List.of(named));
    }

    @Override
    public List<Listed> laterSiblings() {
        return listed(names().stream()
                .filter(name -> named != null && name.compareTo(named) > 0)
                .toList());
    }

    /// One whose newest object is damaged is listed, so that it is reported, though it may be a draft.
    private List<Listed> listed(List<String> names) {
        List<Listed> chains = new ArrayList<>();
        boolean hasSeenOne = false;
        for (String name : names.reversed()) {
            Optional<Kind> state = stateOf(objectsOf(name));
            if (state.filter(Kind::isHidden).isEmpty()) {
                boolean isFollowed = hasSeenOne;
                chains.addFirst(new Listed(name, () -> open(name, isFollowed)));
                hasSeenOne |= state.isPresent();
            }
        }
        return chains;
    }

    private static Optional<Kind> stateOf(ChainObjects objects) {
        long newest = objects.newest();
        return newest == 0 ? Optional.of(Kind.DELETED) : objects.kindOf(newest);
    }

    private StoredChain open(String name, boolean isFollowed) {
        ChainObjects objects = objectsOf(name);
        BucketChain chain = BucketChain.open(objects, new ChainDownload(objects, scratch, reporter));
        if (isFollowed && !chain.isClosed()) {
            throw BackupException.damaged(
                    objects, "has lost its newest objects. Name it by that URL to restore the cuts that are left");
        }
        return chain;
    }

    private List<String> names() {
        return bucket.folders().stream().filter(CHAIN_NAME.asMatchPredicate()).toList();
    }

    private ChainObjects objectsOf(String name) {
        return new ChainObjects(bucket, key, name);
    }

    @Override
    public Lock openLock(Consumer<Duration> sleep) {
        if (named != null) {
            throw new BackupException(
                    this + " is one full backup, and cannot hold others; use `landfall backup --to " + bucket + "`");
        }
        // A wrong key is refused here, before anything is written.
        List<Listed> chains = chains();
        if (!chains.isEmpty()) {
            objectsOf(chains.getLast().name()).requireConditionalWrites();
        }
        return new Lock() {
            @Override
            public void take(boolean asks) {}

            @Override
            public boolean isAskedFor() {
                return false;
            }

            @Override
            public void makeWay() {
                for (List<Long> before = List.of(), now = ends(); !now.equals(before); now = ends()) {
                    before = now;
                    sleep.accept(QUIET);
                }
            }

            @Override
            public void close() {}
        };
    }

    private List<Long> ends() {
        return names().stream().map(name -> objectsOf(name).newest()).toList();
    }

    @Override
    public String nextName() {
        return ChainStore.nameAfter(names());
    }

    @Override
    public StoredChain begin(String name, byte[] manifest, boolean isDraft) {
        if (!isDraft) {
            // Drafts go first, so that none is published afterwards.
            for (String earlier : names().reversed()) {
                if (earlier.compareTo(name) < 0
                        && mark(objectsOf(earlier), kind -> kind.isHidden() ? Kind.DELETED : Kind.CLOSED)
                                == Kind.CLOSED) {
                    break;
                }
            }
        }
        ChainObjects objects = objectsOf(name);
        return BucketChain.begin(objects, new ChainDownload(objects, scratch, reporter), manifest, isDraft);
    }

    /// Brings the chain to the state that the rule gives for its present one, whoever is writing to it. Returns that.
    private static Kind mark(ChainObjects objects, UnaryOperator<Kind> rule) {
        while (true) {
            long newest = objects.newest();
            Kind present = newest == 0 ? Kind.DELETED : objects.kindOf(newest).orElse(Kind.SAVED);
            Kind next = rule.apply(present);
            if (next == present
                    || objects.create(newest + 1, Segment.mark(next), List.of()).isPresent()) {
                return next;
            }
        }
    }

    @Override
    public void discard(String name) {
        var _ = mark(objectsOf(name), _ -> Kind.DELETED);
    }

    @Override
    public void sweep() {
        List<String> names = names();
        for (String name : names) {
            if (mark(objectsOf(name), kind -> kind.isHidden() ? Kind.DELETED : kind) == Kind.DELETED) {
                deleteObjects(objectsOf(name), name.equals(names.getLast()));
            }
        }
    }

    /// The mark goes last, since it hides the rest.
    ///
    /// @param keepsTheMark so that the name is not used again, while a paused backup may still write under it
    private static void deleteObjects(ChainObjects objects, boolean keepsTheMark) {
        List<ChainObjects.Listed> all = objects.list().reversed();
        // Only the mark itself allows this, and never a listing that came back empty.
        if (all.isEmpty() || !objects.kindOf(all.getLast().number()).equals(Optional.of(Kind.DELETED))) {
            return;
        }
        if (all.size() > 1) {
            objects.delete(all.getFirst().number());
            ChainObjects.forEach(all.subList(1, all.size() - 1), object -> objects.delete(object.number()));
        }
        if (!keepsTheMark) {
            objects.delete(all.getLast().number());
        }
    }

    @Override
    public String toString() {
        return named == null ? bucket.toString() : bucket + "/" + named;
    }
}
