package io.landfall.server.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.landfall.api.Call;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestLimitsTest {
    @Test
    void aReadMayHaveExactlyOneMebibyteOfKeys() {
        ReadRequest.Builder read =
                ReadRequest.newBuilder().setCollection("a").addAllKeys(Collections.nCopies(1_024, "k".repeat(1_024)));
        assertThat(RequestChecks.accepts(Call.newBuilder().setRead(read).build()))
                .isTrue();
        assertThat(RequestChecks.accepts(
                        Call.newBuilder().setRead(read.addKeys("k")).build()))
                .isFalse();
    }

    /// Building the last part would have found its unknown field.
    @Test
    void partsPastTheLimitAreCountedAndNotBuilt() {
        UnknownFieldSet unknown = UnknownFieldSet.newBuilder()
                .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build();
        byte[] encoded = Transaction.newBuilder()
                .addAllParts(Collections.nCopies(99, Part.getDefaultInstance()))
                .addParts(Part.newBuilder().setUnknownFields(unknown))
                .build()
                .toByteArray();

        assertThatThrownBy(() -> new GivenTransaction(encoded)).hasMessageContaining("1 to 64 parts, not 100");
    }

    @Test
    void theLargestValueCanBePutAgainUnderAnyNameWithACheckAndAnExpiry() {
        Transaction.Builder transaction = fullTransaction().setId("n".repeat(200));
        Part.Builder part = transaction.getPartsBuilder(0);
        part.addChecksBuilder().setKey("k");
        part.getActionsBuilder(0).getPutBuilder().getTtlBuilder().setSeconds(60);
        assertThat(accepts(transaction)).isTrue();

        Transaction.Builder twoChecks = transaction.clone();
        twoChecks.getPartsBuilder(0).addChecksBuilder().setKey("other");
        assertThat(accepts(twoChecks)).isFalse();
        part.addActionsBuilder().getDeleteBuilder().setKey("other");
        assertThat(accepts(transaction)).isFalse();
    }

    @Test
    void noClientMayUseTheNameOfALapse() {
        Transaction.Builder transaction = Transaction.newBuilder();
        transaction
                .addPartsBuilder()
                .setCollection("a")
                .addActionsBuilder()
                .getDeleteBuilder()
                .setKey("k");
        String uuid = "01900000-0000-7005-9000-008000004000";

        assertThat(List.of("expiry-" + uuid, "expiry-timed-" + uuid, "expiry-" + uuid + "~2"))
                .noneMatch(id -> accepts(transaction.setId(id)));
        assertThat(List.of("expiry-of-a-card", "expiry-of-" + uuid, uuid))
                .allMatch(id -> accepts(transaction.setId(id)));
    }

    private static boolean accepts(Transaction.Builder transaction) {
        return RequestChecks.accepts(Call.newBuilder().setSubmit(transaction).build());
    }

    private static Transaction.Builder fullTransaction() {
        Transaction.Builder transaction = Transaction.newBuilder().setId("t");
        Put.Builder put = transaction
                .addPartsBuilder()
                .setCollection("a")
                .addActionsBuilder()
                .getPutBuilder()
                .setKey("k")
                .setText("v".repeat(1_000_000));
        put.setText(put.getText() + "v".repeat((1 << 20) - transaction.build().getSerializedSize()));
        return transaction;
    }

    @Test
    void theCallIdThatAClientAddsDoesNotCountAgainstATransaction() {
        Transaction.Builder transaction = fullTransaction().setCallId(7);
        Put.Builder put = transaction.getPartsBuilder(0).getActionsBuilder(0).getPutBuilder();
        assertThat(RequestChecks.accepts(
                        Call.newBuilder().setSubmit(transaction).build()))
                .isTrue();

        put.setText(put.getText() + "v");
        assertThat(RequestChecks.accepts(
                        Call.newBuilder().setSubmit(transaction).build()))
                .isFalse();
    }
}
