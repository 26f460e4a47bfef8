package io.landfall.server.consumers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.Timestamps;
import io.grpc.Status;
import io.landfall.api.Call;
import io.landfall.api.ConsumerPlace;
import io.landfall.api.CreateCollectionRequest;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import io.landfall.server.common.ApiException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// A consumer's key, as it was read.
///
/// @param revision 0 if the consumer is not registered
/// @param stored the key's bytes, which `value` need not encode to
record Place(String name, long revision, ByteString stored, ConsumerPlace value) {
    static final String KEYS = "place/";

    private static final String COLLECTION = "landfall-consumers";
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");
    private static final int MOST_BYTES = 64 << 10;

    /// Throws an [ApiException] if the name is not allowed.
    static Place absent(String name) {
        if (!NAME.matcher(name).matches()) {
            throw ApiException.invalid(
                    "a consumer's name must be 1 to 100 letters, digits, '.', '_' or '-', starting with a letter or digit");
        }
        return new Place(name, 0, ByteString.EMPTY, ConsumerPlace.getDefaultInstance());
    }

    /// Throws an [ApiException] if something else has been put there.
    static Place of(String name, Entry key) {
        Place absent = absent(name);
        try {
            if (key.getRevision() == 0) {
                return absent;
            } else if (key.hasBytes() && key.getBytes().size() <= MOST_BYTES) {
                ConsumerPlace value = ConsumerPlace.parseFrom(key.getBytes());
                if (value.hasTime() && Timestamps.isValid(value.getTime())) {
                    return new Place(name, key.getRevision(), key.getBytes(), value);
                }
            }
        } catch (InvalidProtocolBufferException _) {
            // It gets the same error as text does.
        }
        throw new ApiException(
                Status.Code.FAILED_PRECONDITION,
                "'" + absent.key() + "' of '" + absent.collection()
                        + "' does not hold a consumer's place; delete that key");
    }

    static CompletableFuture<Place> read(Steps steps, String name) {
        Place absent = absent(name);
        var request =
                ReadRequest.newBuilder().setCollection(absent.collection()).addKeys(absent.key());
        return steps.tryTo(Call.newBuilder().setRead(request))
                .thenApply(answer -> Steps.failedWith(Status.Code.NOT_FOUND, answer)
                        ? absent
                        : of(name, Steps.unlessFailed(answer).getRead().getEntries(0)));
    }

    static boolean holdsPlaces(String collection) {
        return collection.equals(COLLECTION) || collection.endsWith("." + COLLECTION);
    }

    /// It starts as the name does, so a tenant's grant covers it.
    String collection() {
        return name.substring(0, name.lastIndexOf('.') + 1) + COLLECTION;
    }

    String key() {
        return KEYS + name;
    }

    boolean exists() {
        return revision != 0;
    }

    /// A name for a transaction that moves it. It ends in a UUIDv7, so that it can expire, and a tenant's starts
    /// with the consumer's name, so that a token which is bound to some IDs may use it.
    ///
    /// @param salt tells it from any other that is made for this place in the same microsecond
    String newTransaction(long nowMicros, long salt) {
        ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256()
                .newHasher()
                .putLong(nowMicros)
                .putLong(salt)
                .putLong(revision)
                .putString(name, UTF_8)
                .hash()
                .asBytes());
        UUID id = new UUID(
                nowMicros / 1_000 << 16 | 0x7000 | (hash.getInt() & 0xFFF), hash.getLong() >>> 2 | Long.MIN_VALUE);
        return name.contains(".") ? name + "-" + id : id.toString();
    }

    /// Writes the key, unless it has moved. It has one part, so it is never partial.
    ///
    /// @param next null deletes it
    /// @param more further actions in its collection
    /// @return the place as it now is, or this one if it may not have been written
    CompletableFuture<Place> write(Steps steps, @Nullable ConsumerPlace next, Part more) {
        Part.Builder part = more.toBuilder().setCollection(collection());
        part.addChecksBuilder().setKey(key()).setRevision(revision);
        if (next == null) {
            part.addActionsBuilder().getDeleteBuilder().setKey(key());
        } else {
            part.addActionsBuilder().getPutBuilder().setKey(key()).setBytes(next.toByteString());
        }
        long salt = Hashing.sha256().hashBytes(part.build().toByteArray()).asLong();
        var transaction = Transaction.newBuilder()
                .setId(newTransaction(steps.nowMicros(), salt))
                .addParts(part);
        return steps.ask(Call.newBuilder().setSubmit(transaction)).thenApply(answer -> {
            if (answer.getOutcome().getOutcome() != Outcome.Kind.COMMITTED) {
                return this;
            }
            return next == null
                    ? absent(name)
                    : new Place(name, answer.getOutcome().getParts(0).getRevision(), next.toByteString(), next);
        });
    }

    CompletableFuture<Place> write(Steps steps, @Nullable ConsumerPlace next) {
        return write(steps, next, Part.getDefaultInstance());
    }

    /// As [#write], and creates its collection if need be. That takes more rights, so it is not tried first.
    CompletableFuture<Place> register(Steps steps, ConsumerPlace first) {
        return write(steps, first).exceptionallyCompose(thrown -> {
            if (Steps.failureOf(thrown).getCode() != Status.Code.NOT_FOUND.value()) {
                return CompletableFuture.failedFuture(thrown);
            }
            var create = CreateCollectionRequest.newBuilder().setName(collection());
            return steps.tryTo(Call.newBuilder().setCreateCollection(create)).thenCompose(answer -> {
                if (Steps.failedWith(Status.Code.PERMISSION_DENIED, answer)) {
                    throw new ApiException(
                            Status.Code.PERMISSION_DENIED,
                            "this token may not create '" + collection()
                                    + "', where the consumer's place is kept; have an administrator run `landfall collections --create "
                                    + collection() + "`");
                }
                var _ = Steps.unlessFailed(answer);
                return write(steps, first);
            });
        });
    }

    /// Passes over one change, and records that under a key of its own.
    ///
    /// @param beyond the place after that change
    CompletableFuture<Place> giveUp(Steps steps, ConsumerPlace beyond, String change, String why) {
        long number = value.getGivenUp() + 1;
        Part.Builder record = Part.newBuilder();
        record.addActionsBuilder()
                .getPutBuilder()
                .setKey("given-up/%s/%019d".formatted(name, revision))
                .setText(change + ": " + why);
        return write(steps, beyond.toBuilder().setGivenUp(number).build(), record.build());
    }
}
