package io.landfall.server.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.landfall.api.Add;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Check;
import io.landfall.api.DeclineRequest;
import io.landfall.api.Declined;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.ScanRequest;
import io.landfall.api.Transaction;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Decline;
import io.landfall.core.model.Part;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import io.landfall.server.clock.AgeSource;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.NodeSettings;
import io.landfall.server.common.RequestLimits;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/// Checks what clients ask, and turns it into the protocol's messages. Bad input is an [ApiException].
public final class RequestMapper {
    private static final int CALL_ID_BYTES = 1 + Integer.BYTES;
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(RequestMapper::sha256);

    private final NodeSettings settings;
    private final AgeSource clock;

    private final AtomicInteger calls;

    /// @param firstCall random, so that no two nodes give their calls the same numbers
    public RequestMapper(NodeSettings settings, AgeSource clock, int firstCall) {
        calls = new AtomicInteger(firstCall);
        this.settings = settings;
        this.clock = clock;
    }

    ToLedger.Submit submit(Transaction transaction, Catalog catalog) {
        TransactionId id = NameRules.id(transaction.getIdBytes());
        requireWithinLimits(transaction);
        int timeout = millis(
                "timeout",
                transaction.hasTimeout() ? transaction.getTimeout() : null,
                RequestLimits.DEFAULT_TIMEOUT,
                settings.maxTimeout());
        int hold = millis(
                "hold",
                transaction.hasHold() ? transaction.getHold() : null,
                RequestLimits.DEFAULT_HOLD,
                settings.maxHold());
        if (timeout == 0) {
            throw ApiException.invalid("the timeout must be at least 1 ms; leave it out for the default");
        }
        List<byte[]> bodies = new ArrayList<>(transaction.getPartsCount());
        Encoder buffer = new Encoder(512);
        for (io.landfall.api.Part part : transaction.getPartsList()) {
            part(part).write(buffer.clear());
            bodies.add(buffer.toArray());
        }
        List<Integer> collections = new ArrayList<>(bodies.size());
        for (io.landfall.api.Part part : transaction.getPartsList()) {
            Integer group = NameRules.collection(part.getCollection(), catalog);
            if (collections.contains(group)) {
                throw ApiException.invalid("collection '" + part.getCollection()
                        + "' is named twice; put its checks and actions in one part");
            }
            collections.add(group);
        }
        long sinceMicros = since(transaction.getSinceMicros(), transaction.getDatedByPing());
        TransactionHeader header = new TransactionHeader(id, fingerprint(collections, bodies), sinceMicros, hold);
        return new ToLedger.Submit(
                header,
                collections,
                bodies,
                timeout,
                0,
                origin(call(transaction.getCallId()), transaction.getFingerprint()),
                transaction.getSinceMicros() != 0);
    }

    ToLedger.DeclineName decline(DeclineRequest request) {
        TransactionId id = NameRules.id(request.getNameBytes());
        if (id.repairedName() != null) {
            throw ApiException.invalid(
                    "a repair cannot be declined, since its partial would stay open; acknowledge that instead");
        }
        if (id.attempt() > 1) {
            throw ApiException.invalid("a whole name is declined, not one attempt; leave out '~" + id.attempt() + "'");
        }
        Declined why = request.getWhy();
        requireShortNote(why.getNoteBytes());
        if (why.getCollectionsCount() > RequestLimits.PARTS) {
            throw ApiException.invalid("a decline may name " + RequestLimits.PARTS + " collections at most");
        }
        Reason cause = switch (why.getCause()) {
            case REASON_UNSPECIFIED -> Reason.NONE;
            case STALE -> Reason.STALE;
            case EXISTS -> Reason.EXISTS;
            default -> throw ApiException.invalid("the cause of a decline may only be STALE or EXISTS; leave it out");
        };
        List<String> collections =
                why.getCollectionsList().stream().map(NameRules::collectionName).toList();
        CallOrigin origin = origin(call(request.getCallId()), request.getFingerprint());
        return new ToLedger.DeclineName(id.name(), new Decline(why.getNote(), cause, collections), 0, origin);
    }

    static void requireShortNote(ByteString note) {
        if (note.size() > RequestLimits.NOTE_BYTES) {
            throw ApiException.invalid("a note may have " + RequestLimits.NOTE_BYTES + " bytes at most; shorten it");
        }
    }

    /// A request without a call's number is a call of its own. It needs one all the same, because this node may send
    /// it to the ledger several times.
    private int call(int given) {
        int call = given;
        while (call == 0) {
            call = calls.incrementAndGet();
        }
        return call;
    }

    static CallOrigin origin(int call, String fingerprint) {
        if (fingerprint.isEmpty()) {
            return new CallOrigin(call, 0);
        }
        byte[] bytes = fingerprint.getBytes(UTF_8);
        if (bytes.length > RequestLimits.FINGERPRINT_BYTES) {
            throw ApiException.invalid(
                    "a fingerprint may have " + RequestLimits.FINGERPRINT_BYTES + " bytes at most; hash it");
        }
        return new CallOrigin(call, shorten(SHA_256.get().digest(bytes)));
    }

    ToCollection read(ReadRequest request, int deadlineMillis) {
        long bytes = 0;
        for (ByteString key : request.getKeysList().asByteStringList()) {
            bytes += key.size();
        }
        if (request.getKeysCount() > RequestLimits.KEYS || bytes > RequestLimits.TRANSACTION_BYTES) {
            throw ApiException.invalid("a read may name " + RequestLimits.KEYS + " keys and 1 MiB at most; split it");
        }
        List<Bytes> keys = new ArrayList<>(request.getKeysCount());
        request.getKeysList().asByteStringList().forEach(key -> keys.add(NameRules.key(key)));
        ToCollection.Read read = new ToCollection.Read(keys, request.getTentative());
        if (!request.hasTurn()) {
            return read;
        }
        io.landfall.api.Turn turn = request.getTurn();
        Bytes name = NameRules.id(turn.getNameBytes()).name();
        long patienceMillis = turn.hasPatienceMillis()
                ? Math.min(Integer.toUnsignedLong(turn.getPatienceMillis()), RequestLimits.DEADLINE.toMillis())
                : Math.min(RequestLimits.DEFAULT_PATIENCE.toMillis(), RequestLimits.deadlineMillis(deadlineMillis) / 2);
        return turn.getRelease()
                ? new ToCollection.EndTurn(read, name)
                : new ToCollection.TakeTurn(
                        read,
                        name,
                        since(turn.getSinceMicros(), turn.getDatedByPing()),
                        turn.getWhole(),
                        (int) patienceMillis,
                        turn.getShared());
    }

    static ToCollection scan(ScanRequest request) {
        Bytes start = NameRules.bound(request.getStartBytes());
        Bytes resume = NameRules.fromToken(request.getPageToken());
        ToCollection.Scan scan = new ToCollection.Scan(
                NameRules.bound(request.getPrefixBytes()),
                resume.compareTo(start) > 0 ? resume : start,
                NameRules.bound(request.getEndBytes()),
                limit(request.getLimit(), RequestLimits.DEFAULT_PAGE, RequestLimits.PAGE));
        return request.getLocal() ? new ToCollection.ScanLocally(scan) : scan;
    }

    static ToCollection.ListChanges changes(ChangesRequest request) {
        int limit = limit(request.getLimit(), RequestLimits.DEFAULT_PAGE, RequestLimits.PAGE);
        return new ToCollection.ListChanges(revision(request.getAfter()), limit, request.getLocal());
    }

    static int limit(int asked, int usual, int most) {
        if (asked < 0 || asked > most) {
            throw ApiException.invalid("the limit may be " + most + " at most; ask for more pages instead");
        }
        return asked == 0 ? usual : asked;
    }

    /// Rounds up, so that a tiny duration does not become none.
    static int millis(String what, com.google.protobuf.@Nullable Duration asked, Duration usual, Duration most) {
        if (asked == null) {
            return (int) Math.min(usual.toMillis(), most.toMillis());
        }
        long millis = Math.clamp(asked.getSeconds(), -1, Integer.MAX_VALUE) * 1000L
                + Math.ceilDiv(asked.getNanos(), 1_000_000);
        if (asked.getSeconds() < 0 || asked.getNanos() < 0 || millis > most.toMillis()) {
            throw ApiException.invalid("the " + what + " must be between 0 and " + most.toSeconds() + " s");
        }
        return (int) millis;
    }

    /// Or 0, if other nodes have not borne this one's clock out yet.
    long agreedMicros() {
        return clock.isAgreed() ? clock.nowMicros() : 0;
    }

    /// A time from the caller's own clock is not believed, since a wrong clock looks just like a long retry. The ledger
    /// and the collections give a retry the age of its first attempt.
    private long since(long givenMicros, boolean datedByPing) {
        if (givenMicros < 0) {
            throw ApiException.invalid("since_micros must not be negative; leave it out for the present");
        }
        return givenMicros > 0 && datedByPing ? givenMicros : Math.max(1, clock.nowMicros());
    }

    private static void requireWithinLimits(Transaction transaction) {
        if (transaction.getPartsCount() == 0 || transaction.getPartsCount() > RequestLimits.PARTS) {
            throw ApiException.invalid(
                    "a transaction needs 1 to " + RequestLimits.PARTS + " parts, not " + transaction.getPartsCount());
        }
        int keys = 0;
        for (io.landfall.api.Part part : transaction.getPartsList()) {
            keys += part.getChecksCount() + part.getActionsCount();
        }
        // A client library adds the call's ID, which the application cannot allow for.
        int bytes = transaction.getSerializedSize() - (transaction.getCallId() == 0 ? 0 : CALL_ID_BYTES);
        if (keys > RequestLimits.KEYS || bytes > RequestLimits.TRANSACTION_BYTES) {
            throw ApiException.invalid("the transaction is too large: it may have " + RequestLimits.KEYS
                    + " checks and actions, and 1 MiB in all; split it");
        }
    }

    private static Part part(io.landfall.api.Part part) {
        if (part.getChecksCount() + part.getActionsCount() == 0 && !part.hasRevision()) {
            throw ApiException.invalid(
                    "the part for '" + part.getCollection() + "' is empty; give it checks or actions, or leave it out");
        }
        Map<Bytes, Part.Touch> touches = new LinkedHashMap<>();
        for (io.landfall.api.Action action : part.getActionsList()) {
            Part.Touch touch = touch(action);
            if (touches.put(touch.key(), touch) != null) {
                throw ApiException.invalid("key '" + touch.key() + "' has two actions in one part; combine them");
            }
        }
        for (Check check : part.getChecksList()) {
            Bytes key = NameRules.key(check.getKeyBytes());
            Part.Touch known = touches.get(key);
            if (known != null && known.checks() && known.revision() != check.getRevision()) {
                throw ApiException.invalid("key '" + key + "' is checked against two revisions; keep one");
            }
            touches.put(
                    key,
                    new Part.Touch(key, revision(check.getRevision()), known == null ? Action.none() : known.action()));
        }
        return new Part(
                part.hasRevision() ? revision(part.getRevision()) : Part.UNCHECKED, List.copyOf(touches.values()));
    }

    private static Part.Touch touch(io.landfall.api.Action action) {
        return switch (action.getKindCase()) {
            case PUT -> touch(action.getPut().getKeyBytes(), new Action.Put(value(action.getPut())));
            case DELETE -> touch(action.getDelete().getKeyBytes(), new Action.Put(Value.absent()));
            case ADD -> touch(action.getAdd().getKeyBytes(), add(action.getAdd()));
            case KIND_NOT_SET -> throw ApiException.invalid("an action must be a put, a delete or an add");
        };
    }

    private static Part.Touch touch(ByteString key, Action action) {
        return new Part.Touch(NameRules.key(key), Part.UNCHECKED, action);
    }

    private static Value value(Put put) {
        return switch (put.getValueCase()) {
            case TEXT -> new Value.Text(new Bytes(put.getTextBytes().toByteArray()));
            case BYTES -> new Value.Binary(new Bytes(put.getBytes().toByteArray()));
            case INT -> new Value.Int(put.getInt());
            case VALUE_NOT_SET ->
                throw ApiException.invalid("the put of '" + put.getKey() + "' needs a text, bytes or int value");
        };
    }

    private static Action.Add add(Add add) {
        long min = add.hasMin() ? add.getMin() : Long.MIN_VALUE;
        long max = add.hasMax() ? add.getMax() : Long.MAX_VALUE;
        if (min > max) {
            throw ApiException.invalid("the add to '" + add.getKey() + "' has a min above its max; swap or drop one");
        }
        return new Action.Add(add.getDelta(), min, max);
    }

    private static long revision(long given) {
        if (given < 0 || given == Long.MAX_VALUE) {
            throw ApiException.invalid(
                    "revision " + Long.toUnsignedString(given) + " cannot exist; use one that a read gave");
        }
        return given;
    }

    /// Covers the parts alone, so a resend may change its timeout or hold.
    private static long fingerprint(List<Integer> collections, List<byte[]> bodies) {
        MessageDigest digest = SHA_256.get();
        Encoder outline = new Encoder().integers(collections);
        bodies.forEach(body -> outline.number(body.length));
        digest.update(outline.buffer(), 0, outline.size());
        bodies.forEach(digest::update);
        return shorten(digest.digest());
    }

    /// Never 0, which stands for none.
    private static long shorten(byte[] hash) {
        long fingerprint = ByteBuffer.wrap(hash).getLong();
        return fingerprint == 0 ? 1 : fingerprint;
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
