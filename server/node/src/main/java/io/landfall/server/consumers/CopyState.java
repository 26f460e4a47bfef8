package io.landfall.server.consumers;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.landfall.api.ConsumerPlace;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.server.common.ApiException;

/// What one running copy of a consumer carries from request to request, so that no node keeps anything for it.
final class CopyState {
    static final int MOST_CHANGES = 100;

    private static final int VERSION = 1;

    /// That of the place when this copy last looked. The fields down to [#given] hold only while it stays so.
    long revision;
    /// A cursor beyond the place, up to which no change is under the prefix. Empty if there is none.
    String passed = "";
    /// When this copy first saw a change beyond the place, or 0.
    long behindSinceMicros;
    /// How often the next change has failed by itself.
    int failures;
    /// How many changes the last answer gave.
    int given;

    long givenMicros;
    /// The place after those, and the first of them in words.
    ConsumerPlace beyond = ConsumerPlace.getDefaultInstance();
    String first = "";
    /// How many changes the next batch may have.
    int size = 1;
    /// How many it reads for that.
    int page = Batch.LEAST_PAGE;
    /// Until it has been given any, it does not stand by.
    boolean hasRun;

    /// Throws an [ApiException].
    static CopyState of(ByteString encoded) {
        CopyState state = new CopyState();
        if (encoded.isEmpty()) {
            return state;
        }
        try {
            Decoder in = new Decoder(encoded.toByteArray());
            if (in.number() == VERSION) {
                state.revision = in.number();
                state.passed = in.text();
                state.behindSinceMicros = in.number();
                state.failures = in.integer();
                state.given = in.integer();
                state.givenMicros = in.number();
                state.beyond = ConsumerPlace.parseFrom(in.array());
                state.first = in.text();
                state.size = Math.clamp(in.integer(), 1, MOST_CHANGES);
                state.page = Math.clamp(in.integer(), Batch.LEAST_PAGE, Batch.LONGEST_PAGE);
                state.hasRun = in.flag();
                return state;
            }
        } catch (Decoder.Malformed | InvalidProtocolBufferException _) {
            // It gets the same error as another version does.
        }
        throw ApiException.invalid("the state is not one that a node gave out; start again without it");
    }

    void placeMovedTo(long newRevision) {
        revision = newRevision;
        passed = "";
        behindSinceMicros = 0;
        failures = 0;
        forgetBatch();
    }

    void forgetBatch() {
        given = 0;
        beyond = ConsumerPlace.getDefaultInstance();
        first = "";
    }

    ByteString encode() {
        return ByteString.copyFrom(new Encoder()
                .number(VERSION)
                .number(revision)
                .text(passed)
                .number(behindSinceMicros)
                .number(failures)
                .number(given)
                .number(givenMicros)
                .array(beyond.toByteArray())
                .text(first)
                .number(size)
                .number(page)
                .flag(hasRun)
                .toArray());
    }
}
