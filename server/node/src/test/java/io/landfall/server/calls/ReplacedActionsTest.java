package io.landfall.server.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.TextFormat;
import io.landfall.api.Action;
import io.landfall.api.Call;
import io.landfall.api.Part;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.ExpiryWaiver;
import io.landfall.core.wire.Bytes;
import io.landfall.server.common.ApiException;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// Each case is about the key `k`. It gives the key's action, and then those that it replaced.
class ReplacedActionsTest {
    private static final String OWES = "on_expiry { key: 'n' delta: 2 }";
    private static final String RESERVES = "put { key: 'k' int: 1 ttl { seconds: 1 } " + OWES + " }";

    @Test
    void addsBecomeOneThatIsValidOnlyIfEachWouldBeInItsTurn() {
        assertThat(body(
                        "add { key: 'k' delta: -1 }",
                        "actions { add { delta: -5 min: 0 } } actions { add { delta: -2 max: 10 } }"))
                .isEqualTo(body("add { key: 'k' delta: -1 min: 4 max: 11 }", null));
    }

    @Test
    void aBoundThatMovesOutwardPast64BitsBoundsNothing() {
        assertThat(body("add { key: 'k' delta: 9 }", "actions { add { max: " + (Long.MAX_VALUE - 1) + " } }"))
                .isEqualTo(body("add { key: 'k' delta: 9 }", null));
    }

    @Test
    void addsThatNoIntegerCouldPassAreOutOfBounds() {
        var none = new io.landfall.core.model.Action.Add(9, 1, 0);
        for (String earlier : new String[] {"max: 2", "min: " + Long.MAX_VALUE}) {
            byte[] body = body("add { key: 'k' delta: 9 min: 12 }", "actions { add { " + earlier + " } }");
            assertThat(io.landfall.core.model.Part.decode(body)
                            .touches()
                            .getFirst()
                            .action())
                    .isEqualTo(none);
        }
    }

    @Test
    void aLaterWriteReplacesAnAddOnlyIfItsBoundsAreKnownToHold() {
        for (String write : new String[] {"put { key: 'k' int: 1 }", "delete { key: 'k' }"}) {
            assertConflict(write, "actions { add { delta: -5 min: 0 } } read: 0", "bounds");
            assertConflict(write, "actions { add { delta: 5 max: 4 } } read: 0", "bounds");
            assertConflict(write, "actions { add { delta: 5 max: 5 } }", "bounds");
            assertThat(body(write, "actions { add { delta: 5 min: 5 max: 5 } } read: 0"))
                    .isEqualTo(body(write, "actions { add { delta: 5 } }"))
                    .isEqualTo(body(write, null));
        }
    }

    @Test
    void aWriteCancelsTheAddsOfAnEarlierPutOnlyIfItSaysSo() {
        String reserved = "actions { put { " + OWES + " } }";
        assertConflict("delete { key: 'k' }", reserved, "would cancel");
        assertConflict(RESERVES, reserved + " actions { delete {} }", "would cancel");
        assertConflict("delete { key: 'k' }", "actions { delete { cancel_expiry: true } } " + reserved, "would cancel");
        assertThat(body(RESERVES, reserved)).isEqualTo(body(RESERVES, null));
    }

    @Test
    void aCancelReachesTheStoredExpiryUnlessItIsAboutANewOne() {
        String cancels = "delete { key: 'k' cancel_expiry: true }";
        assertThat(body("delete { key: 'k' }", "actions { delete { cancel_expiry: true } }"))
                .isEqualTo(body(cancels, "actions { put { " + OWES + " } }"))
                .isEqualTo(body(cancels, "actions { put {} }"))
                .isEqualTo(body(cancels, null));
        assertThat(body(cancels, "actions { delete {} } actions { put { " + OWES + " } }"))
                .isEqualTo(body("delete { key: 'k' }", null));
    }

    @Test
    void aPutAfterADeleteExtendsNoStoredExpiry() {
        var part = io.landfall.core.model.Part.decode(body(RESERVES, "actions { delete {} }"));
        assertThat(ExpiryWaiver.putAnew(part.touches())).containsExactly(Bytes.of("k"));
        assertThat(ExpiryWaiver.of(part.touches()).test(Bytes.of("k"))).isFalse();
    }

    /// Before cluster version 17 the two have the same body, and a resend may span its finalizing.
    @Test
    void thatChangesNoFingerprint() {
        Part.Builder anew = part(RESERVES, "actions { delete {} }");
        assertThat(submit(anew).header().fingerprint())
                .isEqualTo(submit(anew.clearReplaced()).header().fingerprint());
    }

    @Test
    void whatNoClientSendsIsRefused() {
        assertConflict("add { key: 'k' }", "actions { put {} }", "follows a put");
        assertConflict("delete { key: 'k' }", "actions {}", "must be a put");
        assertConflict("add { key: 'k' min: 1 max: 0 }", "actions { add {} }", "min above");
        assertThatExceptionOfType(ApiException.class)
                .isThrownBy(() -> body("delete { key: 'other' }", "actions { put {} }"))
                .withMessageContaining("has no action");
    }

    @Test
    void theyCountTowardsNoLimitOfTheTransaction() {
        Part.Builder part = part("put { key: 'k' text: '" + "x".repeat(1_000_000) + "' }", "");
        part.addActionsBuilder().getDeleteBuilder().setKey("other");
        Action.Builder put = Action.newBuilder();
        put.getPutBuilder();
        part.getReplacedBuilder(0).addAllActions(Collections.nCopies(50_000, put.build()));
        assertThat(body(part)).isEqualTo(body(part.clearReplaced()));
    }

    private static void assertConflict(String action, String replaced, String why) {
        assertThatExceptionOfType(ApiException.class)
                .isThrownBy(() -> body(action, replaced))
                .withMessageContaining(why)
                .matches(refusal -> refusal.toFailure().getConflictingWrites());
    }

    private static byte[] body(String action, @Nullable String replaced) {
        return body(replaced == null ? part(action, "").clearReplaced() : part(action, replaced));
    }

    private static Part.Builder part(String action, String replaced) {
        try {
            return TextFormat.parse(
                    "collection: 'a' actions { " + action + " } replaced { key: 'k' " + replaced + " }", Part.class)
                    .toBuilder();
        } catch (TextFormat.ParseException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private static byte[] body(Part.Builder part) {
        return submit(part).bodies().getFirst();
    }

    private static ToLedger.Submit submit(Part.Builder part) {
        Call.Builder call = Call.newBuilder();
        call.getSubmitBuilder().setId("t").addParts(part);
        return RequestChecks.REQUESTS.submit(ClientCall.of(call.build()), RequestChecks.CATALOG);
    }
}
