package io.landfall.backup;

import com.google.protobuf.ByteString;
import io.landfall.api.Entry;
import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.collection.CutReplay;
import io.landfall.core.model.Erasure;
import io.landfall.core.model.Included;
import io.landfall.core.model.InternalKeys;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.undo.ClusterCalls;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// The keys that one collection had at a backup's cut, without their expiries, and less those that have been erased
/// since.
public final class CollectionAtCut {
    /// @param erased how many keys are left out, since they were erased after the cut
    public record Counts(long keys, long erased) {}

    /// The keys that changes wrote wait in memory, so a long log is gone through for a share of the keys at a time.
    private static final long USUAL_LOG_BYTES_AT_ONCE = 32 << 20;

    private final CutContents contents;
    private final Extent extent;
    private final int group;
    private final Included revisions;
    private final LaterErasures later;
    private final List<Erasure> leftOut;
    private final ErasedValues erased;
    private final int shares;

    public CollectionAtCut(RestorePlan plan, String name, ClusterCalls cluster) {
        this(plan, name, cluster, USUAL_LOG_BYTES_AT_ONCE);
    }

    public CollectionAtCut(RestorePlan plan, String name, ClusterCalls cluster, long logBytesAtOnce) {
        contents = plan.contents;
        extent = contents.extents.getFirst();
        group = contents.groupOf(name)
                .orElseThrow(
                        () -> new BackupException(
                                "there was no collection '" + name + "' at " + plan.point()
                                        + ". If it was dropped, give --before with the ID of its drop, from `landfall backup transactions`"));
        revisions = contents.revisionsOf(group);
        later = new LaterErasures(contents, group, cluster);
        leftOut = later.found();
        // Only the feeds have the erasures from before a chain's cluster was upgraded.
        erased = new ErasedValues(Stream.concat(contents.everErasedIn(group).stream(), leftOut.stream())
                .toList());
        long[] logBytes = {0};
        extent.chain()
                .read(
                        extent.bytes(),
                        frame -> {
                            logBytes[0] += isLogOfTheCut(frame) ? frame.length() : 0;
                            return false;
                        },
                        (_, _) -> {});
        shares = Math.toIntExact(1 + logBytes[0] / logBytesAtOnce);
    }

    /// Why it may have keys that were erased, if that cannot be ruled out.
    public Optional<String> doubt() {
        return later.doubt();
    }

    /// Asks the cluster again, and gives the prefixes that it has erased since this was made. It may find a [#doubt].
    public List<String> erasedMeanwhile() {
        later.catchUp();
        return later.found().stream()
                .skip(leftOut.size())
                .map(erasure -> erasure.prefix().toString())
                .distinct()
                .toList();
    }

    private boolean isLogOfTheCut(Frame frame) {
        return frame.group() == group && frame.isLog() && frame.after() < revisions.last();
    }

    /// Visits each key once, in the same order each time. The entries have only keys and values.
    public Counts forEach(Consumer<Entry> visitor) {
        long[] counts = {0, 0};
        BiConsumer<Bytes, KeyState> counted = (key, state) -> {
            if (!(state.value() instanceof Value.Absent)) {
                boolean isErased = erased.include(key, state.revision());
                counts[isErased ? 1 : 0]++;
                if (!isErased) {
                    visitor.accept(entry(key, state.value()));
                }
            }
        };
        for (int i = 0; i < shares; i++) {
            int share = i;
            forEach(
                    key -> !InternalKeys.contain(key) && Math.floorMod(Arrays.hashCode(key.array()), shares) == share,
                    counted);
        }
        return new Counts(counts[0], counts[1]);
    }

    private void forEach(Predicate<Bytes> wanted, BiConsumer<Bytes, KeyState> visitor) {
        SortedMap<Bytes, KeyState> written = new TreeMap<>();
        // A counter that never had its value at the cut counts as written by then, for any erasure that follows.
        CutReplay replay = new CutReplay(revisions, revisions.last());
        extent.chain().read(extent.bytes(), this::isLogOfTheCut, (_, records) -> {
            for (Decoder in = new Decoder(records); in.hasMore(); ) {
                replay.apply(CollectionRecords.readChange(in), (key, state) -> {
                    if (wanted.test(key)) {
                        written.put(key, state);
                    }
                });
            }
        });
        extent.chain()
                .read(
                        extent.bytes(),
                        frame -> frame.group() == group && !frame.isLog(),
                        (_, records) -> CollectionRecords.forEachKey(new Decoder(records), (key, state) -> {
                            if (wanted.test(key) && !written.containsKey(key)) {
                                visitor.accept(key, state);
                            }
                        }));
        written.forEach(visitor);
    }

    private static Entry entry(Bytes key, Value value) {
        Entry.Builder entry = Entry.newBuilder().setKeyBytes(ByteString.copyFrom(key.array()));
        return (switch (value) {
                    case Value.Int(long number) -> entry.setInt(number);
                    case Value.Text(Bytes utf8) -> entry.setTextBytes(ByteString.copyFrom(utf8.array()));
                    case Value.Binary(Bytes bytes) -> entry.setBytes(ByteString.copyFrom(bytes.array()));
                    case Value.Absent _ -> entry;
                })
                .build();
    }
}
