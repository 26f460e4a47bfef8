package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.options.WaitForSelectorState;
import io.landfall.api.RangeCheck;
import io.landfall.api.ScanRequest;
import io.landfall.client.Draft;
import io.landfall.client.Expiry;
import io.landfall.client.Landfall;
import io.landfall.client.Range;
import io.landfall.junit.LandfallDev;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// What the console says of expiries, and of users' keys and IDs, in a real browser and with a real node's answers.
class ConsoleWordsTest {
    @RegisterExtension
    static final LandfallDev dev = LandfallDev.withCollections("capacity", "invoices", "odd", "cooling")
            .withCommand(Command.LANDFALL);

    @AutoClose
    private final Tab tab = new Tab("http://" + dev.address());

    @AutoClose
    private final Landfall landfall = Landfall.connect(dev.address());

    @Test
    void aLandedPutThatExpiresIsShownSoAndSoIsTheKeyThatRefusedAWrite() {
        Expiry expiry = Expiry.after(Duration.ofMinutes(15)).add("invoices", "credit  17", 950);
        landfall.submit(new Draft()
                .put("capacity", "quote", 950, expiry)
                .put("capacity", "plain", 1)
                .build("quoted"));
        landfall.submit(new Draft().delete("capacity", "quote").build("careless"));
        String shown = ", ttl 900s, due [-0-9]+ [:.0-9]+ UTC, on expiry add 950 to \"credit  17\" in invoices";

        tab.open().lookUp("quoted");
        tab.awaitText(".part li", "quote");
        tab.screenshot("expiry");
        List<String> writes = tab.find(".part li").allInnerTexts();
        assertThat(writes.getFirst()).matches("quote = 950 \\(was absent\\)" + shown);
        assertThat(writes.getLast()).isEqualTo("plain = 1 (was absent)");

        tab.lookUp("careless");
        tab.awaitText(".part", "That key is now");
        tab.screenshot("expiry-pending");
        assertThat(tab.find(".part").innerText())
                .contains("quote gives something back when it expires")
                .containsPattern("now 950" + shown);
    }

    @Test
    void theAdviceToRetryNamesTheVeryId() {
        landfall.submit(new Draft().expect("capacity", "none", 9).build("two  spaces"));

        tab.open().lookUp("two  spaces");
        tab.awaitText(".verdict", "retry as");

        tab.screenshot("retry");
        assertThat(tab.find(".verdict").innerText()).contains("retry as \"two  spaces~2\".");
    }

    @Test
    void contendedKeysAreNamedExactlyAndARangeIsNotCalledAKey() {
        String longKey = "x".repeat(200) + "end";
        RangeCheck check = landfall.scan(ScanRequest.newBuilder()
                        .setCollection("odd")
                        .setPrefix("lane/")
                        .build())
                .getCheck();
        landfall.submit(new Draft().put("odd", "lane/1", 1).build("stock"));
        tab.open().find(".heat [data-collection=odd]").click();

        Await.until("all are listed", () -> {
            List.of("a\tb", "(the whole collection)", longKey).forEach(key -> conflict("odd", key));
            var stale =
                    new Draft().put("odd", "k", 1).toBuilder(UUID.randomUUID().toString());
            stale.getPartsBuilder(0).addRangeChecks(check);
            landfall.submit(stale.build());
            landfall.submit(new Draft()
                    .expectCollection("odd", 0)
                    .build(UUID.randomUUID().toString()));
            return tab.find("#contended tbody tr").count() == 5;
        });

        tab.screenshot("contended");
        assertThat(tab.find("#contended td:first-child").allInnerTexts())
                .containsExactlyInAnyOrder(
                        "\"a\\tb\"",
                        "\"(the whole collection)\"",
                        longKey,
                        "(a range from) lane/",
                        "(the whole collection)");
    }

    @Test
    void aKeyLeavesTheListSoonAfterTenSecondsWithoutAConflict() {
        tab.open().find(".heat [data-collection=cooling]").click();
        Locator row = tab.find("#contended tbody tr");
        Await.until("it is listed with many", () -> {
            for (int i = 0; i < 100; i++) {
                conflict("cooling", "hot");
            }
            return row.allInnerTexts().stream().anyMatch(text -> text.matches("(?s).*\\d{3}\\s*"));
        });

        row.waitFor(new Locator.WaitForOptions()
                .setState(WaitForSelectorState.DETACHED)
                .setTimeout(30_000));
    }

    @Test
    void aDroppedCollectionGoesAndItsSuccessorHasItsName() {
        Http node = new Http(dev.address());
        node.post("/v1/admin/retention", "{\"feed\": \"3600s\"}").ok();
        for (String call : List.of("PUT carts", "PUT gone", "DELETE carts", "DELETE gone", "PUT carts")) {
            String[] words = call.split(" ", -1);
            node.send(words[0], "/v1/collections/" + words[1], "").join().ok();
        }

        tab.open().find(".heat [data-collection=carts]").waitFor();

        assertThat(tab.find(".heat [data-collection^=carts], .heat [data-collection^=gone]")
                        .count())
                .isOne();
    }

    @Test
    void anErasedValueLeavesTheOpenPageAndIsNotCalledDeleted() {
        landfall.submit(new Draft().put("invoices", "customer/17", "a secret").build("signed-up"));
        tab.open().lookUp("signed-up");
        tab.awaitText(".part li", "a secret");

        assertThat(landfall.erase("invoices", List.of("customer/17"))).isOne();

        tab.awaitText(".part li", "customer/17 erased");
        assertThat(tab.find("main").innerText()).doesNotContain("a secret");
    }

    @Test
    void anotherAttemptIsNeverShownWithoutAWord() {
        landfall.submit(new Draft().expect("capacity", "none", 9).build("twice"));
        landfall.submit(new Draft()
                .expect("capacity", "none", 0)
                .deleteRange("invoices", Range.prefix("none/"))
                .build("twice~2"));

        tab.open().lookUp("twice~7");
        tab.awaitText("#asked", "twice~7 has no outcome");
        tab.awaitText("h1", "Committed twice~2");
        tab.awaitText(".part", "It had only checks, and they passed, or deleted a range that was empty");
        assertThat(tab.find(".part").allInnerTexts())
                .satisfiesExactlyInAnyOrder(
                        part -> assertThat(part)
                                .contains("capacity", "It wrote nothing")
                                .doesNotContain("at revision"),
                        part -> assertThat(part)
                                .contains("invoices", "at revision")
                                .doesNotContain("only checks"));

        tab.lookUp("twice");
        tab.awaitText("#asked", "The first attempt, twice, was lost");
    }

    @Test
    void aPageWhoseNodeHangsIsDimmedLongBeforeItsCallFails() {
        tab.open().awaitText("#nodes", "up");

        tab.page().route("**/v1/overview*", _ -> {});

        tab.awaitText("body:has(main.stale) #trouble", "this node is slow to answer");
    }

    private void conflict(String collection, String key) {
        landfall.submit(
                new Draft().expect(collection, key, 99).build(UUID.randomUUID().toString()));
    }
}
