package io.landfall.server.api;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Duration;
import com.google.protobuf.Timestamp;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/// The schemas of messages, as [Json] reads and prints them. It gathers those that have been referred to.
final class OpenApiSchemas {
    private final ProtoComments comments;
    private final Map<String, Object> named = new TreeMap<>();

    OpenApiSchemas(ProtoComments comments) {
        this.comments = comments;
    }

    Map<String, Object> all() {
        return named;
    }

    Map<String, Object> of(Descriptor message) {
        if (message.equals(Duration.getDescriptor())) {
            return ImmutableMap.of("type", "string", "pattern", "^-?[0-9]+(\\.[0-9]{1,9})?s$", "example", "5s");
        }
        if (message.equals(Timestamp.getDescriptor())) {
            return ImmutableMap.of("type", "string", "format", "date-time", "example", "2026-03-01T09:30:00Z");
        }
        return reference(message, () -> object(message));
    }

    Map<String, Object> typeOf(FieldDescriptor field) {
        if (field.isMapField()) {
            var values = typeOf(field.getMessageType().findFieldByName("value"));
            return ImmutableMap.of("type", "object", "additionalProperties", values);
        }
        Map<String, Object> one = switch (field.getJavaType()) {
            case STRING -> Map.of("type", "string");
            case BOOLEAN -> Map.of("type", "boolean");
            case BYTE_STRING -> scalar("string", "byte");
            case INT -> scalar("integer", isUnsigned(field) ? "int64" : "int32");
            case LONG -> scalar("string", isUnsigned(field) ? "uint64" : "int64");
            case FLOAT -> scalar("number", "float");
            case DOUBLE -> scalar("number", "double");
            case ENUM -> reference(field.getEnumType(), () -> choices(field.getEnumType()));
            case MESSAGE -> of(field.getMessageType());
        };
        return field.isRepeated() ? ImmutableMap.of("type", "array", "items", one) : one;
    }

    /// The name is taken before the schema is made, since a message may hold itself.
    private Map<String, Object> reference(GenericDescriptor type, Supplier<Object> schema) {
        String name = type.getFullName().substring(type.getFile().getPackage().length() + 1);
        if (named.putIfAbsent(name, Map.of()) == null) {
            named.put(name, schema.get());
        }
        return Map.of("$ref", "#/components/schemas/" + name);
    }

    private Object object(Descriptor message) {
        Map<String, Object> properties = new LinkedHashMap<>();
        message.getFields().forEach(field -> properties.put(field.getJsonName(), property(field)));
        StringBuilder about = new StringBuilder(comments.of(message));
        for (OneofDescriptor oneof : message.getRealOneofs()) {
            about.append(oneof.getFields().stream()
                    .map(FieldDescriptor::getJsonName)
                    .collect(joining(", ", " It has at most one of: ", ".")));
        }
        return ImmutableMap.of("type", "object", "description", about.toString().strip(), "properties", properties);
    }

    /// OpenAPI 3.0 ignores whatever stands beside a `$ref`, so a described one is wrapped.
    private Object property(FieldDescriptor field) {
        Map<String, Object> type = typeOf(field);
        String about = comments.of(field);
        if (about.isEmpty()) {
            return type;
        }
        Map<String, Object> property =
                new LinkedHashMap<>(type.containsKey("$ref") ? Map.of("allOf", List.of(type)) : type);
        property.put("description", about);
        if (field.getOptions().getDeprecated()) {
            property.put("deprecated", true);
        }
        return property;
    }

    private Object choices(EnumDescriptor type) {
        String meanings = type.getValues().stream()
                .filter(value -> !comments.of(value).isEmpty())
                .map(value -> "\n- " + value.getName() + ": " + comments.of(value))
                .collect(joining());
        var names = type.getValues().stream().map(EnumValueDescriptor::getName).toList();
        return ImmutableMap.of("type", "string", "description", (comments.of(type) + meanings).strip(), "enum", names);
    }

    private static boolean isUnsigned(FieldDescriptor field) {
        return switch (field.getType()) {
            case UINT32, FIXED32, UINT64, FIXED64 -> true;
            default -> false;
        };
    }

    private static Map<String, Object> scalar(String type, String format) {
        return ImmutableMap.of("type", type, "format", format);
    }
}
