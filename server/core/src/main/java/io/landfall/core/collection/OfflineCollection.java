package io.landfall.core.collection;

import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Action;
import io.landfall.core.model.InternalKeys;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.Timer;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.Watermark;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.OfflineReplica;
import io.landfall.core.runtime.RevisionAges;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/// A member's copy of a collection, outside any cluster.
public final class OfflineCollection extends OfflineReplica<CollectionReplica> {
    private static final int PAGE = 1000;

    /// A part that has not landed in this copy, and still could.
    public record Open(Ticket ticket, TransactionHeader header, byte[] body, boolean revoked) {}

    public OfflineCollection(int group, GroupRows.View saved) {
        super(group, context -> new CollectionReplica(context, saved));
    }

    public void scan(GroupRows.View rows, Consumer<ToGateway.Page> visitor) {
        Bytes next = Bytes.EMPTY;
        do {
            ToGateway.Page page =
                    KeyRows.scan(rows, new ToCollection.Scan(Bytes.EMPTY, next, Bytes.EMPTY, PAGE), SizeLimits.USUAL);
            visitor.accept(page);
            next = page.next();
        } while (!next.isEmpty());
    }

    /// The timers that still count, by the keys that they end. Each has the time that it has left.
    public Map<Bytes, Timer> timers(GroupRows.View rows) {
        Map<Bytes, KeyState> timerRows = new HashMap<>();
        rows.scan(GroupRows.Table.KEYS, Timer.row(0, Bytes.EMPTY).array(), (stored, value) -> {
            Bytes row = new Bytes(stored);
            if (Timer.isRow(row)) {
                timerRows.put(row, KeyRows.state(row, value));
            }
            return Timer.isRow(row);
        });
        Map<Bytes, Timer> timers = new HashMap<>();
        timerRows.forEach((row, state) -> {
            Bytes key = Timer.keyOf(row);
            if (KeyRows.state(key, rows.get(GroupRows.Table.KEYS, key.array())).revision() == state.revision()) {
                Timer timer = Timer.of(state.value());
                long leftMillis = Timer.deadlineMillis(row) - replica.timerClockMillis();
                timers.put(key, new Timer(Math.clamp(leftMillis, 1, timer.ttlMillis()), timer.adds()));
            }
        });
        return timers;
    }

    public long revision() {
        return replica.revision();
    }

    /// The revision of its drop, or 0.
    public long droppedAt() {
        return replica.droppedAt();
    }

    /// In an order in which they could land. A revoked part can do so only before its rivals.
    public List<Open> openParts() {
        return replica.openParts().entrySet().stream()
                .filter(open -> open.getValue().overtakenAt() == null)
                .sorted(Map.Entry.<Ticket, CollectionReplica.OpenPart>comparingByValue(
                                Comparator.comparing((CollectionReplica.OpenPart part) -> !part.revoked())
                                        .thenComparingLong(CollectionReplica.OpenPart::place))
                        .thenComparing(Map.Entry.comparingByKey()))
                .map(open -> new Open(
                        open.getKey(),
                        open.getValue().header(),
                        open.getValue().body(),
                        open.getValue().revoked()))
                .toList();
    }

    /// Those of [#openParts] that an import can land. It keeps a collection whose drop is only staged, since that
    /// was never confirmed, so the drop's transaction must be lost.
    public List<Open> importableParts() {
        return openParts().stream()
                .filter(open -> Part.decode(open.body).touches().stream()
                        .noneMatch(touch -> touch.key().equals(InternalKeys.DROPPED)))
                .toList();
    }

    /// The values of the keys that its revoked parts add to.
    public SortedMap<Bytes, Long> countersOfRevokedParts(GroupRows.View rows) {
        SortedMap<Bytes, Long> values = new TreeMap<>();
        openParts().stream()
                .filter(Open::revoked)
                .flatMap(open -> Part.decode(open.body).touches().stream())
                .filter(touch -> touch.action() instanceof Action.Add)
                .map(Part.Touch::key)
                .forEach(key -> values.put(
                        key,
                        Escrow.number(KeyRows.state(key, rows.get(GroupRows.Table.KEYS, key.array()))
                                .value())));
        return values;
    }

    /// Gives pages of a revision and the ID that wrote it, for each that the changes or the keys still know. An empty
    /// ID means that some up to that revision are not known.
    public static void writers(GroupRows.View rows, Consumer<byte[]> visitor) {
        Encoder page = new Encoder();
        ObjLongConsumer<Bytes> add = (id, revision) -> {
            if (page.size() >= SizeLimits.USUAL.fullBytes()) {
                visitor.accept(page.toArray());
                page.clear();
            }
            page.number(revision).bytes(id);
        };
        var holes = SavedChanges.forEach(rows, change -> add.accept(change.transaction(), change.revision()));
        long unlisted = holes.isEmpty()
                ? new RevisionAges(rows).prunedThrough()
                : holes.getLast().last();
        if (unlisted > 0) {
            add.accept(Bytes.EMPTY, unlisted);
            rows.scan(GroupRows.Table.KEYS, new byte[0], (key, row) -> {
                KeyState state = KeyRows.state(new Bytes(key), row);
                if (state.revision() <= unlisted) {
                    add.accept(state.transaction(), state.revision());
                }
                return true;
            });
        }
        visitor.accept(page.toArray());
    }

    /// One page of [#writers], with those of the revisions after that one.
    public static byte[] writersAfter(GroupRows.View rows, long revision) {
        Encoder page = new Encoder();
        long after = revision;
        while (CommitHistory.changes(rows, new ToCollection.ListChanges(after, PAGE, false), SizeLimits.USUAL)
                        instanceof ToGateway.Changes found
                && !found.changes().isEmpty()) {
            found.changes().forEach(change -> page.number(change.revision()).bytes(change.transaction()));
            after = found.changes().getLast().revision();
        }
        return page.toArray();
    }

    /// For each recent ticket, how its part has ended here, or ends if it never lands.
    public SortedMap<Ticket, PartState> standings() {
        SortedMap<Ticket, PartState> ends = new TreeMap<>();
        replica.receipts().forEach(ends::put);
        replica.openParts()
                .forEach((ticket, part) -> ends.put(
                        ticket,
                        rivalsKey(part) instanceof Bytes key
                                ? new PartState.Dropped(Reason.OVERTAKEN, key, part.body())
                                : new PartState.Dropped(Reason.UNDONE, Bytes.EMPTY, part.body())));
        return ends;
    }

    /// Nobody is left to ask about a rival that contests a part, so it counts as having landed.
    private static @Nullable Bytes rivalsKey(CollectionReplica.OpenPart part) {
        List<Contest.Rival> rivals = part.contest().rivals();
        return rivals.isEmpty() ? part.overtakenAt() : rivals.getFirst().key();
    }

    /// They cover the tickets that have ended, and whose receipts are forgotten.
    public List<Watermark> watermarks() {
        return List.copyOf(replica.receipts().watermarks());
    }

    /// For each recent ticket whose end has reached this copy, whether that was a COMMIT.
    public SortedMap<Ticket, Boolean> receipts() {
        SortedMap<Ticket, Boolean> committed = new TreeMap<>();
        replica.receipts().forEach((ticket, end) -> committed.put(ticket, end instanceof PartState.Committed));
        replica.openParts().forEach((ticket, part) -> {
            if (part.committing()) {
                committed.put(ticket, true);
            }
        });
        return committed;
    }
}
