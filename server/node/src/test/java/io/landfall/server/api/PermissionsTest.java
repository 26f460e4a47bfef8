package io.landfall.server.api;

import static io.grpc.Status.Code.OK;
import static io.grpc.Status.Code.PERMISSION_DENIED;
import static io.grpc.Status.Code.UNAUTHENTICATED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import com.google.protobuf.util.JsonFormat;
import com.linecorp.armeria.common.HttpMethod;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Fate;
import io.landfall.api.NodeStatus;
import io.landfall.api.Outcome;
import io.landfall.api.PartialsResponse;
import io.landfall.security.Authority;
import io.landfall.security.Grant;
import io.landfall.security.IdScope;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Where each grant ends.
@SuppressWarnings("NullAway.Init")
class PermissionsTest {
    private static SecuredNode secured;

    @BeforeAll
    static void start(@TempDir Path temp) throws Exception {
        secured = new SecuredNode(temp, Duration.ofMinutes(1));
    }

    @AfterAll
    static void stop() {
        secured.close();
    }

    @BeforeEach
    void reset() {
        secured.node.calls.clear();
        secured.node.script = null;
        secured.node.answer = outcome(Outcome.Kind.COMMITTED, "orders-1");
    }

    @Test
    void aReaderCannotWriteOrKeepWritersWaiting() throws Exception {
        String reader = secured.bearer("", "read:orders-");
        assertThat(post("/v1/collections/orders-1/read", reader, "{'keys': ['k']}"))
                .isEqualTo(OK);
        assertThat(post("/v1/collections/orders/read", reader, "{'keys': ['k']}"))
                .isEqualTo(PERMISSION_DENIED);
        assertThat(post("/v1/collections/orders-1/read", reader, "{'keys': ['k'], 'turn': {'name': 'n'}}"))
                .isEqualTo(PERMISSION_DENIED);
        assertThat(submit("a", reader)).isEqualTo(PERMISSION_DENIED);
        assertThat(secured.node.calls).hasSize(1);
    }

    @Test
    void aTokenThatIsBoundToSomeIdsTakesAndEndsTurnsOnlyUnderThose() throws Exception {
        String shop = secured.bearer("shop-", "write:orders-");
        String path = "/v1/collections/orders-1/read";
        for (String turn :
                List.of("'turn': {'name': '%s'}", "'turn': {'name': '%s', 'release': true}", "'run': {'name': '%s'}")) {
            String read = "{'keys': ['k'], " + turn + "}";
            assertThat(post(path, shop, read.formatted("billing-1"))).isEqualTo(PERMISSION_DENIED);
            assertThat(post(path, shop, read.formatted("shop-1"))).isEqualTo(OK);
        }
    }

    @Test
    void whatAKeyGivesBackIsShownOnlyWhereTheTokenMayRead() throws Exception {
        String expiry = "expiry { on_expiry { collection: 'orders-2' key: 'seen' }"
                + " on_expiry { collection: 'invoices' key: 'secret' } }";
        Map<String, String> answers = Map.of(
                "collections/orders-1/read", "read { entries { %s } }",
                "collections/orders-1/scan", "scan { entries { %s } }",
                "snapshot", "snapshot { reads { entries { %1$s } } scans { entries { %1$s } } }",
                "collections/orders-1/changes", "changes { changes { writes { %s } } }");
        for (Map.Entry<String, String> each : answers.entrySet()) {
            secured.node.answer = TextFormat.parse(each.getValue().formatted(expiry), Answer.class);
            HttpMethod verb = each.getKey().endsWith("changes") ? HttpMethod.GET : HttpMethod.POST;
            String path = "/v1/" + each.getKey();

            assertThat(send(verb, path, secured.bearer("", "read:orders-"), "").body())
                    .contains("seen", "withheldAdds")
                    .doesNotContain("secret", "invoices");
            assertThat(send(verb, path, secured.bearer("", "read"), "").body())
                    .contains("secret")
                    .doesNotContain("withheldAdds");
        }
    }

    @Test
    void aNodeWithAnOldListOfRevocationsShowsNoLocalCopyAndStillTakesBookings() throws Exception {
        String admin = secured.bearer("", "admin");
        secured.node.knowsRecentRevocations = false;
        try {
            assertThat(post("/v1/collections/orders-1/scan", admin, "{'local': true}"))
                    .isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(get("/v1/collections/orders-1/changes?local=true", admin).code())
                    .isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(secured.node.calls).isEmpty();
            assertThat(post("/v1/collections/orders-1/scan", admin, "{}")).isEqualTo(OK);
            assertThat(submit("a", admin)).isEqualTo(OK);
        } finally {
            secured.node.knowsRecentRevocations = true;
        }
    }

    @Test
    void aTokenFromBeforeARestoreIsToldHowToGoOn() throws Exception {
        String older = secured.bearer("", "admin");
        secured.node.restoredMillis = System.currentTimeMillis() + 1;
        try {
            SecuredNode.Reply reply = get("/v1/transactions/a", older);
            assertThat(reply.code()).isEqualTo(Status.Code.UNAUTHENTICATED);
            assertThat(reply.body()).contains("landfall token keep");
            secured.node.restoredMillis -= SecuredNode.DAY.toMillis();
            assertThat(get("/v1/transactions/a", older).code()).isEqualTo(OK);
        } finally {
            secured.node.restoredMillis = 0;
        }
    }

    @Test
    void anExpiryMayAddOnlyWhereItsTokenMayWrite() throws Exception {
        String writer = secured.bearer("", "write:orders-");
        String put =
                "{'id': 'a', 'parts': [{'collection': 'orders-1', 'actions': [{'put': {'key': 'k', 'int': 1, 'ttl': '1s',"
                        + " 'onExpiry': [{'key': 'n'}, {'collection': 'orders-2', 'key': 'n'}]}}]}]}";
        assertThat(post("/v1/transactions", writer, put.replace("orders-2", "invoices")))
                .isEqualTo(PERMISSION_DENIED);
        assertThat(secured.node.calls).isEmpty();
        assertThat(post("/v1/transactions", writer, put)).isEqualTo(OK);
    }

    @Test
    void onlyAnAdministratorOfThePrefixCreatesCollections() throws Exception {
        assertThat(send(HttpMethod.PUT, "/v1/collections/orders-1", secured.bearer("", "write"), "")
                        .code())
                .isEqualTo(PERMISSION_DENIED);
        assertThat(send(HttpMethod.PUT, "/v1/collections/orders-1", secured.bearer("", "admin:orders-"), "")
                        .code())
                .isEqualTo(OK);
    }

    @Test
    void aStatusNamesTheRetentionsOnlyOfCollectionsThatTheTokenMayRead() throws Exception {
        NodeStatus.Builder status = secured.node.status.toBuilder();
        status.getRetentionBuilder().addCollectionsBuilder().setName("orders-1");
        status.getRetentionBuilder().addCollectionsBuilder().setName("layoffs");
        secured.node.status = status.build();

        assertThat(get("/v1/status", secured.bearer("", "read:orders-")).toString())
                .contains("orders-1")
                .doesNotContain("layoffs");
        assertThat(get("/v1/status", secured.bearer("", "read")).toString()).contains("orders-1", "layoffs");
    }

    @Test
    void metricsAndTheListOfGroupsNeedAReaderOfAll() throws Exception {
        for (String path : List.of("/metrics", "/v1/status?groups=true")) {
            assertThat(get(path, secured.bearer("", "admin:orders-")).code()).isEqualTo(PERMISSION_DENIED);
            assertThat(get(path, secured.bearer("", "read")).code()).isEqualTo(OK);
        }
    }

    @Test
    void anOutcomeIsShownOnlyToAReaderOfAllItsCollections() throws Exception {
        secured.node.answer = outcome(Outcome.Kind.PARTIAL, "orders-1", "payroll");
        assertThat(get("/v1/transactions/a", secured.bearer("", "read:orders-", "read:pay"))
                        .code())
                .isEqualTo(OK);
        SecuredNode.Reply hidden = get("/v1/transactions/a", secured.bearer("", "admin:orders-"));
        assertThat(hidden.code()).isEqualTo(PERMISSION_DENIED);
        assertThat(hidden.body()).doesNotContain("payroll", "PARTIAL");
    }

    @Test
    void thatIncludesThoseThatAMissingPutWouldAddToOnExpiry() throws Exception {
        Answer.Builder partial = outcome(Outcome.Kind.PARTIAL, "orders-1").toBuilder();
        var put = partial.getOutcomeBuilder()
                .getPartsBuilder(0)
                .addActionsBuilder()
                .getPutBuilder();
        put.addOnExpiryBuilder().setKey("in its own collection");
        put.addOnExpiryBuilder().setCollection("payroll").setKey("bonus");
        secured.node.answer = partial.build();

        assertThat(get("/v1/transactions/a", secured.bearer("", "read:orders-", "read:pay"))
                        .body())
                .contains("bonus");
        SecuredNode.Reply hidden = get("/v1/transactions/a", secured.bearer("", "admin:orders-"));
        assertThat(hidden.code()).isEqualTo(PERMISSION_DENIED);
        assertThat(hidden.body()).doesNotContain("payroll", "bonus");
    }

    /// A page token is the ID of a page's last partial.
    @Test
    void pagingThroughPartialsGivesEveryVisibleOneOnceAndNamesNoOther() throws Exception {
        List<String> ids =
                List.of("payroll-1", "payroll-2", "orders-3", "orders-4", "payroll-5", "orders-6", "payroll-7");
        secured.node.script = call -> {
            int from = ids.indexOf(idIn(call.getPartials().getPageToken())) + 1;
            int to = Math.min(ids.size(), from + Math.min(3, call.getPartials().getLimit()));
            PartialsResponse.Builder page = PartialsResponse.newBuilder();
            ids.subList(from, to)
                    .forEach(id -> page.addPartialsBuilder()
                            .setId(id)
                            .addPartsBuilder()
                            .setCollection(id));
            if (to < ids.size()) {
                page.setNextPageToken(Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(ids.get(to - 1).getBytes(UTF_8)));
            }
            return Answer.newBuilder().setPartials(page).build();
        };
        String reader = secured.bearer("", "read:orders-");
        for (int limit = 1; limit <= 3; limit++) {
            List<String> seen = new ArrayList<>();
            String token = "";
            do {
                PartialsResponse.Builder page = PartialsResponse.newBuilder();
                JsonFormat.parser()
                        .merge(
                                get("/v1/partials?limit=" + limit + "&pageToken=" + token, reader)
                                        .body(),
                                page);
                assertThat(page.getPartialsCount()).isLessThanOrEqualTo(limit);
                page.getPartialsList().forEach(partial -> seen.add(partial.getId()));
                token = page.getNextPageToken();
                assertThat(idIn(token)).doesNotContain("payroll");
            } while (!token.isEmpty());
            assertThat(seen).containsExactly("orders-3", "orders-4", "orders-6");
        }
    }

    private static String idIn(String pageToken) {
        return new String(Base64.getUrlDecoder().decode(pageToken), UTF_8);
    }

    @Test
    void aHiddenLostRepairGivesOnlyTheVisiblePartOfItsFate() throws Exception {
        Answer.Builder loss = outcome(Outcome.Kind.LOST, "payroll").toBuilder();
        loss.getOutcomeBuilder()
                .setId("a~repair")
                .getFateBuilder()
                .setState(Fate.State.LOST)
                .setNextId("a~repair~2")
                .addAttemptsBuilder()
                .setId("a~repair")
                .addCollections("payroll");
        secured.node.answer = loss.build();

        SecuredNode.Reply hidden = get("/v1/transactions/a~repair", secured.bearer("", "write:orders-"));

        assertThat(hidden.code()).isEqualTo(PERMISSION_DENIED);
        assertThat(hidden.body()).contains("a~repair~2").doesNotContain("payroll");
    }

    @Test
    void reusingAnIdDoesNotRevealItsOutcome() throws Exception {
        Answer.Builder reused = Answer.newBuilder();
        reused.getFailureBuilder()
                .setCode(Status.Code.ALREADY_EXISTS.value())
                .setFirst(outcome(Outcome.Kind.COMMITTED, "payroll").getOutcome());
        secured.node.answer = reused.build();
        SecuredNode.Reply reply =
                send(HttpMethod.POST, "/v1/transactions", secured.bearer("", "write:orders-"), transaction("a"));
        assertThat(reply.code()).isEqualTo(PERMISSION_DENIED);
        assertThat(reply.body()).doesNotContain("payroll", "COMMITTED");
    }

    @Test
    void onlyOneWhoCouldHaveSubmittedAnIdResolvesIt() throws Exception {
        assertThat(post("/v1/transactions/shop-1/resolve", secured.bearer("", "read"), ""))
                .isEqualTo(PERMISSION_DENIED);
        assertThat(post("/v1/transactions/shop-1/resolve", secured.bearer("bank-", "write"), ""))
                .isEqualTo(PERMISSION_DENIED);
        assertThat(submit("shop-1", secured.bearer("bank-", "write"))).isEqualTo(PERMISSION_DENIED);
        assertThat(secured.node.calls).isEmpty();

        assertThat(post("/v1/transactions/shop-1/resolve", secured.bearer("", "read", "write:payroll"), ""))
                .isEqualTo(PERMISSION_DENIED);
        assertThat(post("/v1/transactions/shop-1/resolve", secured.bearer("shop-", "write:orders-"), ""))
                .isEqualTo(OK);
    }

    @Test
    void onlyOneWhoCouldHaveSubmittedANameDeclinesItOrTriesAFingerprintOnIt() throws Exception {
        for (String token : List.of(secured.bearer("", "read"), secured.bearer("bank-", "write"))) {
            assertThat(post("/v1/transactions/shop-1/decline", token, "{}")).isEqualTo(PERMISSION_DENIED);
            assertThat(get("/v1/transactions/shop-1?fingerprint=guess", token).code())
                    .isEqualTo(PERMISSION_DENIED);
        }
        assertThat(secured.node.calls).isEmpty();

        String shop = secured.bearer("shop-", "write:orders-");
        assertThat(post("/v1/transactions/shop-1/decline", shop, "{}")).isEqualTo(OK);
        assertThat(get("/v1/transactions/shop-1?fingerprint=guess", shop).code())
                .isEqualTo(OK);
    }

    @Test
    void aDeclineThatItsTokenCouldNotReadHasNoEffect() throws Exception {
        String why = "{\"why\": {\"collections\": [\"orders-1\", \"rates\"]}}";
        assertThat(post("/v1/transactions/shop-1/decline", secured.bearer("", "write:orders-"), why))
                .isEqualTo(PERMISSION_DENIED);
        assertThat(secured.node.calls).isEmpty();
    }

    @Test
    void onlyAWriterOfAllItsCollectionsClosesAPartial() throws Exception {
        secured.node.script = call -> switch (call.getLookup().getId()) {
            case "a" -> {
                Answer.Builder lost = outcome(Outcome.Kind.LOST, "orders-1").toBuilder();
                lost.getOutcomeBuilder()
                        .getFateBuilder()
                        .setState(Fate.State.PARTIAL)
                        .setOutcome(outcome(Outcome.Kind.PARTIAL, "orders-1", "payroll")
                                .getOutcome());
                yield lost.build();
            }
            case "a~2" -> outcome(Outcome.Kind.PARTIAL, "orders-1", "payroll");
            default -> outcome(Outcome.Kind.COMMITTED, "orders-1");
        };
        String half = secured.bearer("", "read", "write:orders-");
        assertThat(submit("a~repair", half)).isEqualTo(PERMISSION_DENIED);
        assertThat(submit("a~repair~2", half)).isEqualTo(PERMISSION_DENIED);
        assertThat(post("/v1/transactions/a~repair/resolve", half, "")).isEqualTo(PERMISSION_DENIED);
        assertThat(post("/v1/transactions/a~2/acknowledge", half, "{}")).isEqualTo(PERMISSION_DENIED);
        assertThat(secured.node.calls).allMatch(Call::hasLookup);

        String whole = secured.bearer("", "write:payroll", "write:orders-");
        assertThat(submit("a~repair", whole)).isEqualTo(OK);
        assertThat(post("/v1/transactions/a~2/acknowledge", whole, "{}")).isEqualTo(OK);
        assertThat(secured.node.calls).anyMatch(Call::hasSubmit).anyMatch(Call::hasAcknowledge);
    }

    /// A partial that is older than the retention expires the moment that its repair lands.
    @Test
    void aRepairIsToldItsOutcomeAgainOnceItsPartialHasExpiredButNoNewOneGetsThrough() throws Exception {
        secured.node.script = call -> switch (call.getLookup().getId()) {
            case "a" -> failure(Status.Code.OUT_OF_RANGE);
            case "a~repair~2" -> failure(Status.Code.NOT_FOUND);
            default -> outcome(Outcome.Kind.COMMITTED, "orders-1");
        };
        String writer = secured.bearer("", "write:orders-");
        assertThat(submit("a~repair~2", writer)).isNotEqualTo(OK);
        assertThat(secured.node.calls).allMatch(Call::hasLookup);
        assertThat(submit("a~repair", writer)).isEqualTo(OK);
        assertThat(post("/v1/transactions/a~repair/resolve", writer, "")).isEqualTo(OK);
    }

    @Test
    void aNewAttemptOfARepairThatHasLandedIsNotToldThatItsPartialHasExpired() throws Exception {
        Answer.Builder unknown = failure(Status.Code.NOT_FOUND).toBuilder();
        unknown.getFailureBuilder().getFateBuilder().setState(Fate.State.COMMITTED);
        secured.node.script = call -> switch (call.getLookup().getId()) {
            case "a" -> failure(Status.Code.OUT_OF_RANGE);
            case "a~repair~2" -> unknown.build();
            default -> outcome(Outcome.Kind.LOST, "orders-1");
        };

        assertThat(submit("a~repair~2", secured.bearer("", "write:orders-"))).isEqualTo(OK);
    }

    @Test
    void aStreamShowsNothingThatCameAfterItsTokenWasRevoked() throws Exception {
        Authority.Issued reader =
                secured.authority.issue("reader", List.of(Grant.parse("read")), IdScope.ANY, SecuredNode.DAY);
        secured.node.script = call -> {
            boolean later = call.getChanges().hasWait();
            if (later) {
                secured.node.revoke(reader.token().id(), "", true).join();
            }
            Answer.Builder page = Answer.newBuilder();
            page.getChangesBuilder().addChangesBuilder().setTransaction(later ? "later" : "earlier");
            return page.build();
        };
        String events = get("/v1/collections/orders-1/changes/follow", "Bearer " + reader.secret())
                .body();
        assertThat(events)
                .contains("earlier", "revoked", "" + UNAUTHENTICATED.value())
                .doesNotContain("later");
    }

    private static Answer outcome(Outcome.Kind kind, String... collections) {
        Outcome.Builder outcome = Outcome.newBuilder().setOutcome(kind);
        for (String collection : collections) {
            outcome.addPartsBuilder().setCollection(collection);
        }
        return Answer.newBuilder().setOutcome(outcome).build();
    }

    private static Answer failure(Status.Code code) {
        Answer.Builder answer = Answer.newBuilder();
        answer.getFailureBuilder().setCode(code.value()).setMessage("no");
        return answer.build();
    }

    private static String transaction(String id) {
        return "{'id': '" + id + "', 'parts': [{'collection': 'orders-1'}]}";
    }

    private static Status.Code submit(String id, String token) {
        return post("/v1/transactions", token, transaction(id));
    }

    private static Status.Code post(String path, String token, String json) {
        return send(HttpMethod.POST, path, token, json).code();
    }

    private static SecuredNode.Reply get(String path, String token) {
        return send(HttpMethod.GET, path, token, "");
    }

    private static SecuredNode.Reply send(HttpMethod verb, String path, String token, String json) {
        return secured.http("https", verb, path, token, json.replace('\'', '"'));
    }
}
