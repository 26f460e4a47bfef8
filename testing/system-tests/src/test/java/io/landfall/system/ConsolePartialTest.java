package io.landfall.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Route;
import io.landfall.junit.LandfallDev;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// A partial's page in a real browser. A node serves the page, and each test gives the API's answers.
class ConsolePartialTest {
    @RegisterExtension
    static final LandfallDev dev = LandfallDev.withCollections().withCommand(Command.LANDFALL);

    @AutoClose
    private final Tab tab = new Tab("http://" + dev.address());

    @Test
    void keysThatDifferLookDifferentAndTurnNoDigitsRound() {
        openPartial("""
                {"delete": {"key": "a b"}}, {"delete": {"key": "a  b"}}, {"delete": {"key": "a\\tb"}},
                {"put": {"key": "a%s", "int": "12345"}}
                """.formatted(Character.toString(0x202E)));

        assertThat(tab.find(".part li").allInnerTexts())
                .containsExactly("a b deleted", "\"a  b\" deleted", "\"a\\tb\" deleted", "\"a\\u202e\" = 12345");
        assertThat(tab.find(".part li b").first()).hasCSS("unicode-bidi", "isolate");
    }

    @Test
    void whatItSaidOfItselfIsShownAsText() {
        answer("booking", 200, """
                {"id": "booking", "outcome": "PARTIAL", "repairName": "booking~repair", "label": "<b>confirm</b>",
                 "context": "order\\n81", "actor": "user:\\u202e17", "by": "0123456789abcdef"}
                """);
        tab.open().lookUp("booking");
        tab.awaitText("h1", "Partial booking");

        assertThat(tab.find("#metadata th").allTextContents()).containsExactly("Label", "Context", "Actor", "Token");
        assertThat(tab.find("#metadata td").allInnerTexts())
                .containsExactly("<b>confirm</b>", "order\\u000a81", "user:\\u202e17", "0123456789abcdef");
    }

    @Test
    void aContextKeepsToThePageAndOnlyWhatCouldBeMisreadIsEscaped() {
        String word = "\u0645\u064f\u062d\u064e\u0645";
        answer("booking", 200, """
                {"id": "booking", "outcome": "PARTIAL", "repairName": "booking~repair", "context": "%s",
                 "result": "%s\\u0651\\u064e", "actor": "real\\n and typed\\\\u000a"}
                """.formatted("x".repeat(250), word));
        tab.open().lookUp("booking");
        tab.awaitText("h1", "Partial booking");

        assertThat(tab.page().evaluate("document.documentElement.scrollWidth <= innerWidth"))
                .isEqualTo(true);
        assertThat(tab.find("#metadata td").nth(1).innerText()).isEqualTo(word + "\\u0651\\u064e");
        assertThat(tab.find("#metadata td").nth(2).innerText()).isEqualTo("real\\u000a and typed\\u000a");
        assertThat(tab.find("#metadata td").nth(2).locator(".escape").count()).isOne();
    }

    @Test
    void aPartWhoseCollectionWasDroppedQuotesNoNamesake() {
        tab.page()
                .route(
                        "**/v1/collections/carts/read",
                        route -> route.fulfill(new Route.FulfillOptions()
                                .setBody("{\"entries\": [{\"key\": \"k\", \"int\": \"5\"}]}")));
        answer("booking", 200, """
                {"id": "booking", "outcome": "PARTIAL", "repairName": "booking~repair", "parts": [
                 {"collection": "carts", "state": "NOT_LANDED", "reason": "OVERTAKEN", "key": "k",
                  "collectionDropped": true}]}
                """);
        tab.open().lookUp("booking");

        tab.awaitText(".part", "This collection has since been dropped");
        tab.awaitText("#closing", "A repair may not use carts");
        assertThat(tab.find(".part").innerText()).doesNotContain("That key is now");
    }

    @Test
    void everyActionIsShownWhole() {
        String text = "x".repeat(300) + "end";
        String deletes = IntStream.range(0, 30)
                .mapToObj("{\"delete\": {\"key\": \"%d\"}},"::formatted)
                .collect(Collectors.joining());
        openPartial(deletes + """
                {"put": {"key": "long", "text": "%s"}}, {"put": {"key": "raw", "bytes": "AP8="}}
                """.formatted(text));

        assertThat(tab.find(".part li").allInnerTexts())
                .hasSize(32)
                .endsWith("long = \"" + text + "\"", "raw = base64:AP8=");
    }

    @Test
    void aMissingPutIsShownWithItsExpiry() {
        openPartial("""
                {"put": {"key": "hold", "int": "2", "ttl": "900s",
                 "onExpiry": [{"key": "lane", "delta": "2"}, {"collection": "credit", "key": "acme"}]}}
                """);

        assertThat(tab.find(".part li").allInnerTexts())
                .containsExactly("hold = 2, ttl 900s, on expiry add 2 to lane, on expiry add 0 to acme in credit");
    }

    @Test
    void afterALostRepairItAdvisesTheNextId() {
        answer("booking~repair", 200, """
                {"id": "booking~repair", "outcome": "LOST", "fate": {"state": "LOST", "nextId": "booking~repair~2"}}
                """);
        openPartial("");

        assertThat(tab.find("#closing code").innerText()).isEqualTo("booking~repair~2");
    }

    @Test
    void anOperatorIsToldThatTheirNoteCameSecond() {
        answer("booking/acknowledge", 200, "{\"closure\": {\"acknowledged\": \"theirs\"}}");
        openPartial("");

        acknowledge("mine");

        tab.awaitText("#closing .bad", "Your note was not recorded");
    }

    @Test
    void aFailedAcknowledgementIsShownAlthoughNothingElseAnswers() {
        answer("booking/acknowledge", 503, "{\"message\": \"no majority\"}");
        openPartial("");
        answer("booking", 503, "{}");

        acknowledge("mine");

        tab.awaitText("#closing .bad", "No majority");
    }

    @Test
    void anAcknowledgementThatTimedOutIsJudgedByTheClosureThatFollows() {
        answer("booking/acknowledge", 503, "{\"message\": \"send the same call again\"}");
        openPartial("");
        acknowledge("paid  twice");
        tab.awaitText("#closing .bad", "Send the same call again");

        closeWith("paid  twice");
        tab.awaitText("#closing", "Acknowledged");
        assertThat(tab.find("#closing p").allInnerTexts()).containsExactly("Acknowledged: paid  twice");

        closeWith("theirs");
        tab.awaitText("#closing .bad", "Your note was not recorded");
        assertThat(tab.find("#closing").innerText()).doesNotContain("again");
    }

    @Test
    void theKeyAndTheRivalOfASlowTransactionAreExact() {
        String overview = """
                {"nodes": [], "slow": [{"id": "slow", "outcome": "committed", "millis": "900", "endedMillis": "1", "attempt": 1,
                  "waits": [{"millis": "900", "cause": "the key 'a\\t' in b' in capacity", "rival": "x  y"}]}]}
                """;
        tab.page().route("**/v1/overview*", route -> route.fulfill(new Route.FulfillOptions().setBody(overview)));

        tab.open().awaitText("#slow td div", "900 ms");

        assertThat(tab.find("#slow td div").innerText())
                .isEqualTo("900 ms for the key \"a\\t' in b\" in capacity, behind \"x  y\"");
    }

    @Test
    void aBlankNoteIsNotTaken() {
        openPartial("");

        tab.find("#closing input").fill(" ");

        assertThat(tab.find("#closing input:invalid").count()).isOne();
    }

    private void openPartial(String actions) {
        answer("booking", 200, """
                {"id": "booking", "outcome": "PARTIAL", "repairName": "booking~repair",
                 "parts": [{"collection": "capacity", "state": "NOT_LANDED", "actions": [%s]}]}
                """.formatted(actions));
        tab.open().lookUp("booking");
        tab.awaitText("h1", "Partial booking");
    }

    private void closeWith(String note) {
        answer("booking", 200, """
                {"id": "booking", "outcome": "PARTIAL", "closure": {"acknowledged": "%s"}}
                """.formatted(note));
    }

    private void acknowledge(String note) {
        tab.find("#closing input").fill(note);
        tab.find("#closing button").click();
    }

    private void answer(String path, int status, String body) {
        tab.page()
                .route(
                        "**/v1/transactions/" + path,
                        route -> route.fulfill(
                                new Route.FulfillOptions().setStatus(status).setBody(body)));
    }
}
