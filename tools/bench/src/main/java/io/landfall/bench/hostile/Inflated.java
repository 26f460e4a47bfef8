package io.landfall.bench.hostile;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.landfall.api.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/// A call with one field that is past every limit. The fields come from the descriptors, so none can be forgotten.
///
/// @param field its path, such as `submit.parts.checks.key`. That of a list that is too long ends in `[]`.
public record Inflated(String field, Supplier<Call> call) {
    /// More than a whole transaction may have.
    private static final String LONG_TEXT = "x".repeat(1_100_000);
    /// More than the collections of a cut.
    private static final int MANY = 20_001;

    /// One for each text and each list of each message that the example has, whether or not the example sets it.
    public static List<Inflated> of(Call example) {
        List<Inflated> all = new ArrayList<>();
        collect("", example, UnaryOperator.identity(), all);
        return all;
    }

    /// @param intoCall gives the example with another message in place of this one
    private static void collect(String path, Message message, UnaryOperator<Message> intoCall, List<Inflated> all) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            String name = path + field.getName();
            List<?> given = field.isRepeated()
                    ? (List<?>) message.getField(field)
                    : message.hasField(field) ? List.of(message.getField(field)) : List.of();
            Setter setter = new Setter(message, field, intoCall);
            if (field.isRepeated()) {
                Object item = given.isEmpty() ? anyItem(message, field) : given.getFirst();
                all.add(new Inflated(name + "[]", () -> setter.whole(Collections.nCopies(MANY, item))));
            }
            switch (field.getJavaType()) {
                case STRING -> all.add(new Inflated(name, () -> setter.item(0, LONG_TEXT)));
                case BYTE_STRING ->
                    all.add(new Inflated(name, () -> setter.item(0, ByteString.copyFromUtf8(LONG_TEXT))));
                case MESSAGE -> {
                    for (int i = 0; i < given.size(); i++) {
                        int index = i;
                        collect(name + ".", (Message) given.get(i), other -> setter.item(index, other), all);
                    }
                }
                default -> {}
            }
        }
    }

    private static Object anyItem(Message message, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case MESSAGE -> message.toBuilder().newBuilderForField(field).build();
            case STRING -> "a";
            case BYTE_STRING -> ByteString.EMPTY;
            case LONG -> 1L;
            case INT -> 1;
            default -> throw new IllegalArgumentException("give " + field.getFullName() + " an item in an example");
        };
    }

    private record Setter(Message message, FieldDescriptor field, UnaryOperator<Message> intoCall) {
        Call whole(Object value) {
            return (Call)
                    intoCall.apply(message.toBuilder().setField(field, value).build());
        }

        Call item(int index, Object value) {
            if (!field.isRepeated()) {
                return whole(value);
            }
            List<Object> items = new ArrayList<>((List<?>) message.getField(field));
            if (items.isEmpty()) {
                items.add(value);
            } else {
                items.set(index, value);
            }
            return whole(items);
        }
    }
}
