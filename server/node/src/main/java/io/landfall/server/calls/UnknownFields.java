package io.landfall.server.calls;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.landfall.api.Action;
import io.landfall.api.Call;
/// Refuses a request that has a field which this node does not know. Protobuf would skip it, and if it were a newer
/// kind of check, the transaction would commit without it.
import io.landfall.api.Part;
import io.landfall.api.Transaction;
import io.landfall.server.common.ApiException;
import java.util.List;

public final class UnknownFields {
    private UnknownFields() {}

    /// A booking's calls are walked by hand, because reflection builds a map for every message.
    static void refuseAny(Call call) {
        switch (call.getRequestCase()) {
            // A call of an unknown kind gets the answer to an empty one.
            case REQUEST_NOT_SET -> {}
            case SUBMIT -> refuseAny(own(call).getSubmit());
            case READ -> own(own(own(call).getRead()).getTurn());
            default -> refuseAnywhereIn(call);
        }
    }

    private static void refuseAny(Transaction transaction) {
        own(transaction);
        own(transaction.getTimeout());
        own(transaction.getHold());
        for (int i = 0; i < transaction.getPartsCount(); i++) {
            Part part = own(transaction.getParts(i));
            for (int j = 0; j < part.getChecksCount(); j++) {
                own(part.getChecks(j));
            }
            for (int j = 0; j < part.getActionsCount(); j++) {
                Action action = own(part.getActions(j));
                own(action.getPut());
                own(action.getDelete());
                own(action.getAdd());
            }
        }
    }

    public static void refuseAnywhereIn(Message message) {
        own(message).getAllFields().forEach((field, value) -> {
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
    @SuppressWarnings("ReferenceEquality")
    public static <M extends Message> M own(M message) {
        UnknownFieldSet unknown = message.getUnknownFields();
        if (unknown != UnknownFieldSet.getDefaultInstance() && !unknown.asMap().isEmpty()) {
            throw unknown("field " + unknown.asMap().keySet().iterator().next() + " of "
                    + message.getDescriptorForType().getName());
        }
        return message;
    }

    private static ApiException unknown(String what) {
        return ApiException.invalid(
                "this node does not know " + what + ", and will not ignore it; upgrade the cluster, or leave it out");
    }
}
