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
    void theCallIdThatAClientAddsDoesNotCountAgainstATransaction() {
        Transaction.Builder transaction = Transaction.newBuilder().setId("t");
        Put.Builder put = transaction
                .addPartsBuilder()
                .setCollection("a")
                .addActionsBuilder()
                .getPutBuilder()
                .setKey("k")
                .setText("v".repeat(1_000_000));
        put.setText(put.getText() + "v".repeat((1 << 20) - transaction.build().getSerializedSize()));
        transaction.setCallId(7);
        assertThat(RequestChecks.accepts(
                        Call.newBuilder().setSubmit(transaction).build()))
                .isTrue();

        put.setText(put.getText() + "v");
        assertThat(RequestChecks.accepts(
                        Call.newBuilder().setSubmit(transaction).build()))
                .isFalse();
    }
}
