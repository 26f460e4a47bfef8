package io.landfall.server.calls;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Message;
/// Refuses a request that has a field which this node does not know. Protobuf would skip it, and if it were a newer
/// kind of check, the transaction would commit without it.
import io.landfall.server.common.ApiException;
import java.util.List;

public final class UnknownFields {
    private UnknownFields() {}

    public static void refuseAnywhereIn(Message message) {
        if (hasOwn(message)) {
            int first = message.getUnknownFields().asMap().keySet().iterator().next();
            throw unknownField(first, message.getDescriptorForType());
        }
        message.getAllFields().forEach((field, value) -> {
            for (Object each : field.isRepeated() ? (List<?>) value : List.of(value)) {
                if (each instanceof Message nested) {
                    refuseAnywhereIn(nested);
                } else if (each instanceof EnumValueDescriptor constant && constant.getIndex() < 0) {
                    throw unknown("value " + constant.getNumber() + " of "
                            + constant.getType().getName());
                }
            }
        });
    }

    /// Looks at this message alone, and not at those within it.
    static boolean hasOwn(Message message) {
        return !message.getUnknownFields().asMap().isEmpty();
    }

    static ApiException unknownField(int number, Descriptor type) {
        return unknown("field " + number + " of " + type.getName());
    }

    private static ApiException unknown(String what) {
        return ApiException.invalid(
                "this node does not know " + what + ", and will not ignore it; upgrade the cluster, or leave it out");
    }
}
