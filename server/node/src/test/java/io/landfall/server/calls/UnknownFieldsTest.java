package io.landfall.server.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.landfall.api.Call;
import io.landfall.api.Faults;
import io.landfall.api.Transaction;
import io.landfall.server.common.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class UnknownFieldsTest {
    private static final UnknownFieldSet NEWER = UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    /// It follows the `.proto` file, so a message that is added there and not to the walk by hand makes it fail.
    @Test
    void anUnknownFieldIsRefusedInEveryMessageOfEveryCall() {
        List<Message> calls = withOneUnknownField(Call.getDefaultInstance()).stream()
                .filter(call -> ((Call) call).getRequestCase() != Call.RequestCase.REQUEST_NOT_SET)
                .collect(Collectors.toCollection(ArrayList::new));
        calls.add(Call.newBuilder()
                .setSubmit(Transaction.getDefaultInstance())
                .setUnknownFields(NEWER)
                .build());

        assertThat(calls)
                .hasSizeGreaterThan(20)
                .allSatisfy(call -> assertThatExceptionOfType(ApiException.class)
                        .isThrownBy(() -> readWhole(call.toByteArray()))
                        .withMessageContaining("field 99"));
    }

    @Test
    void anUnknownValueOfAnEnumIsRefused() {
        Faults.Builder faults = Faults.newBuilder();
        faults.addStallsBuilder().setStepValue(99);

        assertThatExceptionOfType(ApiException.class).isThrownBy(() -> UnknownFields.refuseAnywhereIn(faults.build()));
    }

    private static void readWhole(byte[] encoded) {
        ClientCall call = ClientCall.decode(encoded, 0, encoded.length);
        call.refuseUnknownFields();
        var _ = call.isNewWork();
        if (call.usualFinish() instanceof GivenFinish usual) {
            var _ = call.submitting(usual.with(Transaction.getDefaultInstance()))
                    .transaction();
        }
    }

    private static List<Message> withOneUnknownField(Message empty) {
        List<Message> variants = new ArrayList<>(
                List.of(empty.toBuilder().setUnknownFields(NEWER).build()));
        for (FieldDescriptor field : empty.getDescriptorForType().getFields()) {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                for (Message nested : withOneUnknownField(
                        empty.toBuilder().newBuilderForField(field).build())) {
                    variants.add(empty.toBuilder()
                            .setField(field, field.isRepeated() ? List.of(nested) : nested)
                            .build());
                }
            }
        }
        return variants;
    }
}
