package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.CatchUpResponse;
import io.landfall.api.Entry;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CatchUpWithACutTest {
    @AutoClose
    private final Scene scene = new Scene("a");

    @Test
    void anAddInTheCutLeavesOutThoseThatAreNotWhereverItsPageBegins() {
        for (int delta : new int[] {1, 10, 100, 1_000, 10_000}) {
            scene.commit(part("a", "actions { add { key: 'n' delta: " + delta + " } }"));
        }
        for (int after = 0; after < 4; after++) {
            assertThat(shown(page("through: 1 also: [3, 4]", after))).containsExactly("n=1101@" + (1L << 62));
        }
        assertThat(page("through: 1 also: [3, 4]", 4).getEntriesList()).isEmpty();
        assertThat(shown(page("through: 2", 0))).containsExactly("n=11@2");
    }

    @Test
    void aDeletedKeyHasNoRevisionAndAnExpiryIsShownButNotItsTimer() {
        scene.commit(part("a", put("gone", 1, "")));
        scene.commit(part("a", "actions { delete { key: 'gone' } }" + put("held", 2, "ttl { seconds: 3600 }")));

        CatchUpResponse page = page("through: 2", 1);

        assertThat(shown(page)).containsExactly("gone=0@0", "held=2@2");
        assertThat(page.getEntries(1).getExpiry().getTtl().getSeconds()).isEqualTo(3600);
    }

    @Test
    void largeChangesComeInPagesAndACutThatTheCollectionHasNotReachedIsRefused() {
        for (int i = 0; i < 6; i++) {
            scene.commit(part("a", "actions { put { key: 'k" + i + "' text: '" + "x".repeat(900_000) + "' } }"));
        }
        CatchUpResponse page = CatchUpResponse.getDefaultInstance();
        int keys = 0;
        while (!page.getDone()) {
            page = page("through: 0 also: [2, 3, 4, 5, 6]", page.getAfter());
            assertThat(page.getSerializedSize()).isLessThan(3 << 20);
            keys += page.getEntriesCount();
        }
        assertThat(keys).isEqualTo(5);
        assertThat(scene.call("catch_up { cut { collection: 'a' through: 9 } after: 6 }")
                        .getFailure()
                        .getMessage())
                .contains("only at revision 6");
    }

    private CatchUpResponse page(String cut, long after) {
        var answer = scene.call("catch_up { cut { collection: 'a' " + cut + " } after: " + after + " }");
        assertThat(answer.getFailure().getMessage()).isEmpty();
        return answer.getCatchUp();
    }

    private static List<String> shown(CatchUpResponse page) {
        return page.getEntriesList().stream()
                .map((Entry entry) -> entry.getKey() + "=" + entry.getInt() + "@" + entry.getRevision())
                .toList();
    }
}
