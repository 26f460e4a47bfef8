package io.landfall.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Duration;
import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import java.io.IOException;
import java.util.List;

/// Writes protobuf's standard JSON mapping. Protobuf's own printer escapes apostrophes and the like, so its text would
/// have to be parsed and written again.
final class JsonPrinter {
    private JsonPrinter() {}

    static void print(Message message, JsonGenerator out) throws IOException {
        Descriptor type = message.getDescriptorForType();
        if (type.equals(Duration.getDescriptor())) {
            out.writeString(
                    Durations.toString(Duration.newBuilder().mergeFrom(message).build()));
        } else if (type.equals(Timestamp.getDescriptor())) {
            out.writeString(Timestamps.toString(
                    Timestamp.newBuilder().mergeFrom(message).build()));
        } else {
            out.writeStartObject();
            for (FieldDescriptor field : type.getFields()) {
                if (field.isRepeated() ? message.getRepeatedFieldCount(field) > 0 : message.hasField(field)) {
                    out.writeFieldName(field.getJsonName());
                    printField(field, message.getField(field), out);
                }
            }
            out.writeEndObject();
        }
    }

    private static void printField(FieldDescriptor field, Object value, JsonGenerator out) throws IOException {
        if (field.isMapField()) {
            List<FieldDescriptor> pair = field.getMessageType().getFields();
            out.writeStartObject();
            for (Object entry : (List<?>) value) {
                out.writeFieldName(((Message) entry).getField(pair.getFirst()).toString());
                printValue(pair.getLast(), ((Message) entry).getField(pair.getLast()), out);
            }
            out.writeEndObject();
        } else if (field.isRepeated()) {
            out.writeStartArray();
            for (Object item : (List<?>) value) {
                printValue(field, item, out);
            }
            out.writeEndArray();
        } else {
            printValue(field, value, out);
        }
    }

    private static void printValue(FieldDescriptor field, Object value, JsonGenerator out) throws IOException {
        switch (field.getType()) {
            case MESSAGE, GROUP -> print((Message) value, out);
            case STRING, INT64, SINT64, SFIXED64 -> out.writeString(value.toString());
            case UINT64, FIXED64 -> out.writeString(Long.toUnsignedString((Long) value));
            case INT32, SINT32, SFIXED32 -> out.writeNumber((Integer) value);
            case UINT32, FIXED32 -> out.writeNumber(Integer.toUnsignedLong((Integer) value));
            case FLOAT -> out.writeNumber((Float) value);
            case DOUBLE -> out.writeNumber((Double) value);
            case BOOL -> out.writeBoolean((Boolean) value);
            case BYTES -> out.writeBinary(((ByteString) value).toByteArray());
            case ENUM -> {
                EnumValueDescriptor constant = (EnumValueDescriptor) value;
                if (constant.getIndex() < 0) {
                    out.writeNumber(constant.getNumber());
                } else {
                    out.writeString(constant.getName());
                }
            }
        }
    }
}
