package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.landfall.api.Answer;
import io.landfall.api.Entry;
import io.landfall.api.ReadResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ExtraStreamsTest {
    private final ScriptedNode node = new ScriptedNode(call -> Answer.newBuilder()
            .setRead(ReadResponse.newBuilder()
                    .addEntries(Entry.newBuilder()
                            .setKey(call.getRead().getKeys(0))
                            .setText(call.getRead().getKeys(0)))));

    @AfterEach
    void close() {
        node.close();
    }

    @Test
    void aBusyLinkSharesItsCallsWithOneStreamForEachThreadAndClosesThemAll() throws InterruptedException {
        int threads = Math.min(5, Runtime.getRuntime().availableProcessors() / 2);
        assumeTrue(threads > 1, "a client with one thread has one stream");
        Settings settings = Settings.defaults().withStreamsPerNode(1); // A copy.
        settings.callsPerStream = 1;
        try (Landfall landfall = Landfall.connect(node.address(), settings)) {
            for (int i = 0; node.usedSessions.size() < threads; i++) {
                assertThat(landfall.read("c", "k" + i).getText()).isEqualTo("k" + i);
            }
        }
        while (!node.openSessions.isEmpty()) {
            Thread.sleep(10);
        }
    }
}
