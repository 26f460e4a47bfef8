package io.landfall.server.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Utf8;
import io.landfall.api.SaturatedKey;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.WantedKey;
import io.landfall.core.room.WaitingRoom;
import io.landfall.core.runtime.SeededHash;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.server.budget.Requester;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.common.RequestLimits;
import io.landfall.server.gateway.Gateway;
import io.landfall.transact.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// A node's way to the [WaitingRoom]. A visit needs no credits, since it holds nothing while it waits.
///
/// A room that stays silent counts as shut for a while, and this node's functions then queue at their keys. So the
/// loss of its shard stops no other.
public final class RoomCalls {
    private static final long SHUT_NANOS = SECONDS.toNanos(3);

    /// A shorter silence says nothing.
    private static final long SILENT_NANOS = SECONDS.toNanos(1);

    /// Left for the room's last word to arrive: this much, or a quarter of the time if that is less.
    private static final int RETURN_TRIP_MILLIS = 250;

    private final Gateway gateway;
    private final CatalogCache catalog;
    private final KnownLines lines;
    private volatile boolean isShut;
    private long heardNanos;
    /// A time by which every node had stopped submitting contended runs, once this node knows of one.
    private volatile @Nullable Long inForceNanos;

    public RoomCalls(List<Gateway> gateways, CatalogCache catalog) {
        gateway = gateways.get(WaitingRoom.SHARD % gateways.size());
        this.catalog = catalog;
        lines = new KnownLines(gateway.loop());
        heardNanos = gateway.loop().nanoTime();
    }

    boolean isOpen(Catalog known) {
        return !isShut && known.clusterVersion() >= ClusterVersion.WAITING_ROOM;
    }

    /// Whether a function reads a key that others wait for, though its leader may not know. What it reads would be
    /// stale by the end of its own wait, so the answer is marked, and every copy of its finish then runs it again.
    boolean turnsAway(GivenRead read) {
        return read.policy != null
                && lines.anyIn(read.collection())
                && read.policy.heedsLines()
                && read.keys.stream()
                        .anyMatch(key -> lines.contains(read.collection(), new String(key.array(), UTF_8)));
    }

    /// @param mayWrite says in which collections the client may keep others waiting
    public Room of(Requester requester, Predicate<String> mayWrite) {
        return new Room() {
            @Override
            public boolean exists() {
                return catalog.get().clusterVersion() >= ClusterVersion.WAITING_ROOM;
            }

            @Override
            public boolean mayExist() {
                return catalog.pinnedClusterVersion() >= ClusterVersion.WAITING_ROOM;
            }

            @Override
            public boolean isNew(long resendMillis) {
                if (catalog.get().foundingVersion() >= ClusterVersion.WAITING_ROOM) {
                    return false;
                }
                long nowNanos = gateway.loop().nanoTime();
                if (inForceNanos instanceof Long since) {
                    return NANOSECONDS.toMillis(nowNanos - since) < RequestLimits.DEADLINE.toMillis() + resendMillis;
                }
                if (exists()) {
                    inForceNanos = nowNanos;
                }
                return true;
            }

            @Override
            public boolean hasLines() {
                return !lines.isEmpty();
            }

            @Override
            public boolean hasLineIn(String collection) {
                return lines.anyIn(collection);
            }

            @Override
            public boolean hasLineFor(String collection, String key) {
                return lines.contains(collection, key);
            }

            @Override
            public void enter(Visit visit, Consumer<Verdict> answered) {
                Catalog known = catalog.get();
                if (!isOpen(known)) {
                    answered.accept(Verdict.Away.GO_WITHOUT);
                    return;
                }
                Errand errand = new Errand(requester, visit, answered);
                for (Want want : visit.wants()) {
                    // A key that is too long is refused with its submit, and nothing may keep it until then.
                    if (known.collection(want.collection()) instanceof Catalog.Group group
                            && Utf8.encodedLength(want.key()) <= RequestLimits.KEY_BYTES
                            && mayWrite.test(want.collection())) {
                        errand.add(group.id(), want);
                    }
                }
                gateway.loop().execute(errand::start);
            }

            @Override
            public void tell(long caller, int visit, Progress progress) {
                if (exists()) {
                    var news = new ToLedger.PassUsed(caller, visit, progressOf(progress));
                    var from = new ReplyAddress(gateway.bus().self(), -1, 0);
                    gateway.loop().execute(() -> gateway.bus().send(WaitingRoom.SHARD, from, news));
                }
            }
        };
    }

    private static ToLedger.PassUsed.Progress progressOf(Room.Progress progress) {
        return switch (progress) {
            case SUBMITTED -> ToLedger.PassUsed.Progress.SUBMITTED;
            case COMMITTED -> ToLedger.PassUsed.Progress.COMMITTED;
            case GAVE_UP -> ToLedger.PassUsed.Progress.GAVE_UP;
            case LEFT -> ToLedger.PassUsed.Progress.LEFT;
        };
    }

    private static WantedKey.Use useOf(Room.Use use) {
        return switch (use) {
            case CHECK -> WantedKey.Use.CHECK;
            case ADD -> WantedKey.Use.ADD;
            case PUT -> WantedKey.Use.PUT;
            case REWRITE -> WantedKey.Use.REWRITE;
        };
    }

    private final class Errand implements Gateway.Errand {
        private final Requester requester;
        private final Room.Visit visit;
        private final Consumer<Room.Verdict> answered;
        private final List<Room.Want> wants = new ArrayList<>();
        private final List<WantedKey> keys = new ArrayList<>();
        private long startNanos;

        Errand(Requester requester, Room.Visit visit, Consumer<Room.Verdict> answered) {
            this.requester = requester;
            this.visit = visit;
            this.answered = answered;
        }

        void add(int group, Room.Want want) {
            wants.add(want);
            keys.add(new WantedKey(group, SeededHash.wide(Bytes.of(want.key()), group), useOf(want.use())));
        }

        void start() {
            startNanos = gateway.loop().nanoTime();
            gateway.ask(this, startNanos + MILLISECONDS.toNanos(visit.leftMillis()));
        }

        @Override
        public int group() {
            return WaitingRoom.SHARD;
        }

        @Override
        public Requester requester() {
            return requester;
        }

        @Override
        public Message request(int waitMillis) {
            int leftMillis = (int) Math.max(
                    0, visit.leftMillis() - NANOSECONDS.toMillis(gateway.loop().nanoTime() - startNanos));
            return new ToLedger.EnterRoom(
                    visit.caller(),
                    visit.number(),
                    visit.sinceMicros(),
                    visit.isRetry(),
                    keys,
                    visit.leaseMillis(),
                    visit.patienceMillis(),
                    leftMillis - Math.min(RETURN_TRIP_MILLIS, leftMillis / 4));
        }

        @Override
        public void answered(ToGateway answer) {
            heardNanos = gateway.loop().nanoTime();
            answered.accept(
                    answer instanceof ToGateway.RoomAnswer said ? verdictOf(said) : Room.Verdict.Away.GO_WITHOUT);
        }

        private Room.Verdict verdictOf(ToGateway.RoomAnswer answer) {
            // A pass may be that of another copy of the finish, whose node knew more collections.
            List<Room.Want> named = answer.keys().stream()
                    .filter(index -> index < wants.size())
                    .map(wants::get)
                    .toList();
            if (answer.verdict() == ToGateway.RoomAnswer.Verdict.PASS) {
                Set<Room.Want> awaited = Set.copyOf(named);
                wants.stream()
                        .filter(want -> !awaited.contains(want))
                        .forEach(want -> lines.remove(want.collection(), want.key()));
            }
            named.forEach(want -> lines.add(want.collection(), want.key()));
            return switch (answer.verdict()) {
                case PASS -> new Room.Verdict.Pass(answer.sinceMicros(), Set.copyOf(named));
                case SATURATED -> named.isEmpty() ? Room.Verdict.Away.LOOK_AGAIN : saturated(named.getFirst(), answer);
                case NOT_YET -> new Room.Verdict.NotYet(answer.waitMillis());
                case LOOK_AGAIN -> Room.Verdict.Away.LOOK_AGAIN;
                case GO_WITHOUT -> Room.Verdict.Away.GO_WITHOUT;
            };
        }

        private Room.Verdict saturated(Room.Want key, ToGateway.RoomAnswer answer) {
            gateway.throttles()
                    .note(SaturatedKey.newBuilder()
                            .setCollection(key.collection())
                            .setKey(key.key())
                            .build());
            return new Room.Verdict.Saturated(key, answer.waitMillis());
        }

        @Override
        public void timedOut() {
            long now = gateway.loop().nanoTime();
            boolean isSilent = now - startNanos >= SILENT_NANOS && now - heardNanos >= SILENT_NANOS;
            if (isSilent && !isShut && !requester.isGone()) {
                isShut = true;
                gateway.loop().schedule(SHUT_NANOS, () -> isShut = false);
            }
            answered.accept(
                    now - heardNanos >= SILENT_NANOS ? Room.Verdict.Away.GO_WITHOUT : Room.Verdict.Away.LOOK_AGAIN);
        }
    }
}
