package io.landfall.server.api;

import com.google.protobuf.Any;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.landfall.api.Answer;
import io.landfall.api.BackupResponse;
import io.landfall.api.CatchUpResponse;
import io.landfall.api.Change;
import io.landfall.api.ChangesResponse;
import io.landfall.api.ClusterChangesResponse;
import io.landfall.api.ConsumeResponse;
import io.landfall.api.ListConsumersResponse;
import io.landfall.api.SnapshotEntries;
import io.landfall.api.SnapshotResponse;
import io.landfall.server.calls.ClientAnswer;
import io.landfall.server.calls.ClientCall;
import io.landfall.server.common.ApiException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The heap that the API's messages occupy as objects. A request is measured before it is decoded, by counting its
/// fields: two bytes on the wire can become an object of a hundred, so its length says little.
final class DecodedSizes {
    /// A submit or a read up to this length is charged for by its length alone.
    static final int SHORT_CALL_BYTES = 2 << 10;

    /// A key of one byte takes three on the wire, and then two objects.
    private static final int HEAP_PER_READ_BYTE = 14;

    /// A submit is kept as it came, and as its parts' bodies. There an add of seven bytes takes 25, with its bounds.
    private static final int HEAP_PER_SUBMIT_BYTE = 6;

    /// The legal transaction with the most has 5,000 puts with eight adds on expiry each, and 40 fields for each put.
    static final int MOST_FIELDS = 210_000;

    /// A field's share of the decoded request, and of the form in which it is checked and sent on.
    private static final int FIELD_BYTES = 96;

    /// Protobuf keeps an unknown field in a map entry with five lists.
    private static final int FIELDS_PER_UNKNOWN_FIELD = 4;

    /// A call's plan, callbacks and place at its gateway.
    private static final int CALL_BYTES = 1024;

    /// One entry or write of an answer.
    private static final int ITEM_BYTES = 200;

    /// For answers with no such items, whose fields are mostly short.
    private static final int HEAP_PER_ENCODED_BYTE = 10;

    /// The fields of one type of message, by number. This is quicker to ask than its descriptor.
    private static final class Shape {
        final @Nullable FieldDescriptor[] fields;
        final @Nullable Shape[] nested;

        /// No request's type contains itself.
        Shape(Descriptor type) {
            int highest = type.getFields().stream()
                    .mapToInt(FieldDescriptor::getNumber)
                    .max()
                    .orElse(0);
            fields = new FieldDescriptor[highest + 1];
            nested = new Shape[highest + 1];
            for (FieldDescriptor field : type.getFields()) {
                fields[field.getNumber()] = field;
                if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                    nested[field.getNumber()] = new Shape(field.getMessageType());
                }
            }
        }
    }

    private static final Map<Descriptor, Shape> SHAPES = new ConcurrentHashMap<>();

    private DecodedSizes() {}

    /// Throws an [ApiException] if the request is malformed, or has too many fields to be legal.
    static long ofProtobuf(Descriptor type, byte[] bytes, int offset, int length) {
        try {
            Shape shape = SHAPES.computeIfAbsent(type, Shape::new);
            return ofRequest(countFields(shape, CodedInputStream.newInstance(bytes, offset, length), 0), length);
        } catch (IOException e) {
            throw ApiException.malformed(e);
        }
    }

    static long ofShortCall(ClientCall call, int length) {
        int heapPerByte = switch (call.kind()) {
            case READ -> HEAP_PER_READ_BYTE;
            case TRANSACT -> HEAP_PER_SUBMIT_BYTE + 1; // It is also kept without its header.
            default -> HEAP_PER_SUBMIT_BYTE;
        };
        return CALL_BYTES + (long) length * heapPerByte;
    }

    /// What is left of a request that has been planned: these objects, and an encoded transaction of this length.
    static long ofKept(Message objects, int submitBytes) {
        byte[] encoded = objects.toByteArray();
        try {
            Shape shape = SHAPES.computeIfAbsent(objects.getDescriptorForType(), Shape::new);
            int fields = countFields(shape, CodedInputStream.newInstance(encoded), 0);
            return ofRequest(Math.min(fields, MOST_FIELDS), encoded.length) + (HEAP_PER_SUBMIT_BYTE + 1L) * submitBytes;
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    /// Counts the brackets and commas outside strings, which is at least the number of values.
    static long ofJson(byte[] bytes) {
        int fields = 0;
        boolean inString = false;
        for (int i = 0; i < bytes.length; i++) {
            byte next = bytes[i];
            if (next == '"') {
                inString = !inString;
            } else if (inString) {
                i += next == '\\' ? 1 : 0;
            } else if (next == ',' || next == '{' || next == '[') {
                fields++;
            }
        }
        return ofRequest(fields, bytes.length);
    }

    /// Includes one encoded copy, for when it is sent.
    static long ofAnswer(ClientAnswer answer) {
        return answer instanceof ClientAnswer.Built(Answer built) ? ofAnswer(built) : ITEM_BYTES + 2L * answer.length();
    }

    /// Includes one encoded copy too.
    static long ofAnswer(Message answer) {
        return switch (answer) {
            case Answer any when any.hasChanges() -> ofAnswer(any.getChanges());
            case Answer any when any.hasClusterChanges() -> ofAnswer(any.getClusterChanges());
            case Answer any when any.hasSnapshot() -> ofAnswer(any.getSnapshot());
            case Answer any when any.hasCatchUp() -> ofAnswer(any.getCatchUp());
            case Answer any when any.hasConsume() -> ofAnswer(any.getConsume());
            case Answer any when any.hasConsumers() -> ofAnswer(any.getConsumers());
            case ListConsumersResponse list -> ofItems(list, 3 * list.getConsumersCount());
            case ConsumeResponse batch ->
                ofItems(
                        batch,
                        batch.getChangesList().stream()
                                .mapToInt(change -> 1 + change.getWritesCount())
                                .sum());
            case CatchUpResponse page -> ofItems(page, page.getEntriesCount());
            case BackupResponse page -> ofItems(page, page.getCatalog().getCollectionsCount());
            case SnapshotResponse snapshot ->
                ofItems(
                        snapshot,
                        Stream.concat(snapshot.getReadsList().stream(), snapshot.getScansList().stream())
                                .mapToInt(SnapshotEntries::getEntriesCount)
                                .sum());
            case ClusterChangesResponse page ->
                ofItems(
                        page,
                        page.getEventsCount()
                                + page.getEventsList().stream()
                                        .flatMap(event -> event.getTransaction().getChangesList().stream())
                                        .mapToInt(change -> 1 + change.getWritesCount())
                                        .sum());
            case Any page -> ofItems(page, EncodedBodies.fields(page));
            case ChangesResponse page ->
                ofItems(
                        page,
                        page.getChangesCount()
                                + page.getChangesList().stream()
                                        .mapToInt(Change::getWritesCount)
                                        .sum());
            default -> ITEM_BYTES + (long) HEAP_PER_ENCODED_BYTE * answer.getSerializedSize();
        };
    }

    private static long ofItems(Message answer, int items) {
        return 2L * answer.getSerializedSize() + (1L + items) * ITEM_BYTES;
    }

    /// The bytes are held twice, decoded and as the protocol's message.
    private static long ofRequest(int fields, int bytes) {
        if (fields > MOST_FIELDS) {
            throw Failures.tooManyFields();
        }
        return CALL_BYTES + (long) FIELD_BYTES * fields + 2L * bytes;
    }

    private static int countFields(Shape shape, CodedInputStream in, int before) throws IOException {
        int count = before;
        for (int tag; count <= MOST_FIELDS && (tag = in.readTag()) != 0; ) {
            int number = WireFormat.getTagFieldNumber(tag);
            int wireType = WireFormat.getTagWireType(tag);
            FieldDescriptor field = number < shape.fields.length ? shape.fields[number] : null;
            Shape nested = field == null ? null : shape.nested[number];
            count += field != null && wireType == field.getLiteType().getWireType() ? 1 : FIELDS_PER_UNKNOWN_FIELD;
            if (wireType == WireFormat.WIRETYPE_START_GROUP || wireType == WireFormat.WIRETYPE_END_GROUP) {
                throw new InvalidProtocolBufferException("no request has groups");
            } else if (wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                in.skipField(tag);
            } else if (nested != null) {
                int outer = in.pushLimit(in.readRawVarint32());
                count = countFields(nested, in, count);
                in.popLimit(outer);
            } else {
                int length = in.readRawVarint32();
                in.skipRawBytes(length);
                count += field != null && field.isPackable() ? length : 0;
            }
        }
        return count;
    }
}
