package io.landfall.server.calls;

import static io.landfall.server.calls.ProtoReader.FIELD;
import static io.landfall.server.calls.ProtoReader.FIXED32;
import static io.landfall.server.calls.ProtoReader.SIZED;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.landfall.api.Finish;
import io.landfall.api.Run;
import io.landfall.api.Transaction;
import io.landfall.server.common.ApiException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The usual [Finish], which only asks for its transaction to be submitted. That stays encoded, as a submit's
/// does.
///
/// @param bare all but the transaction
/// @param transaction whole fields, and none of those that a node fills in
record GivenFinish(Finish bare, byte[] transaction) {
    /// Null for any other, which then takes protobuf objects.
    static @Nullable GivenFinish ifUsual(byte[] encoded) throws IOException {
        ProtoReader fields = new ProtoReader(encoded);
        Finish.Builder bare = Finish.newBuilder();
        byte[] transaction = null;
        for (int tag; (tag = fields.in.readTag()) != 0; ) {
            if (tag == (Finish.RUN_FIELD_NUMBER << FIELD | SIZED) && !bare.hasRun()) {
                fields.binary();
                bare.setRun(Run.parser().parseFrom(encoded, fields.at, fields.length));
            } else if (tag == (Finish.TRANSACTION_FIELD_NUMBER << FIELD | SIZED) && transaction == null) {
                transaction = fields.in.readByteArray();
            } else if (tag == (Finish.CALL_ID_FIELD_NUMBER << FIELD | FIXED32)) {
                bare.setCallId(fields.in.readFixed32());
            } else if (tag == (Finish.FINGERPRINT_FIELD_NUMBER << FIELD | SIZED)) {
                bare.setFingerprint(fields.text().toText());
            } else if (tag == Finish.CONFIRMED_FIELD_NUMBER << FIELD) {
                bare.setConfirmed(fields.in.readBool());
            } else if (tag == Finish.CONTENDED_FIELD_NUMBER << FIELD) {
                bare.setContended(fields.in.readBool());
            } else {
                return null;
            }
        }
        return transaction != null
                        && bare.getRun().getUnknownFields().getSerializedSize() == 0
                        && hasOnlyContent(transaction)
                ? new GivenFinish(bare.build(), transaction)
                : null;
    }

    /// A last field that was cut short would swallow the header, so this also finds where each one ends.
    private static boolean hasOnlyContent(byte[] transaction) throws IOException {
        ProtoReader fields = new ProtoReader(transaction);
        for (int tag; (tag = fields.in.readTag()) != 0; ) {
            switch (tag) {
                case Transaction.PARTS_FIELD_NUMBER << FIELD | SIZED,
                        Transaction.TIMEOUT_FIELD_NUMBER << FIELD | SIZED,
                        Transaction.HOLD_FIELD_NUMBER << FIELD | SIZED,
                        Transaction.TRACEPARENT_FIELD_NUMBER << FIELD | SIZED,
                        Transaction.LABEL_FIELD_NUMBER << FIELD | SIZED,
                        Transaction.CONTEXT_FIELD_NUMBER << FIELD | SIZED,
                        Transaction.RESULT_FIELD_NUMBER << FIELD | SIZED,
                        Transaction.ACTOR_FIELD_NUMBER << FIELD | SIZED,
                        Transaction.ATOMIC_FIELD_NUMBER << FIELD -> fields.in.skipField(tag);
                default -> {
                    return false;
                }
            }
        }
        return true;
    }

    /// The encoded transaction to submit. Protobuf reads concatenated fields as one message.
    byte[] with(Transaction header) {
        int length = header.getSerializedSize();
        byte[] whole = Arrays.copyOf(transaction, transaction.length + length);
        try {
            header.writeTo(CodedOutputStream.newInstance(whole, transaction.length, length));
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return whole;
    }

    /// Throws an [ApiException].
    Finish message() {
        try {
            return bare.toBuilder()
                    .setTransaction(Transaction.parseFrom(transaction))
                    .build();
        } catch (InvalidProtocolBufferException e) {
            throw ApiException.malformed(e);
        }
    }
}
