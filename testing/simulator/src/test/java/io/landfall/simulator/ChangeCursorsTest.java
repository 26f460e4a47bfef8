package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Change;
import io.landfall.api.ChangesResponse;
import io.landfall.api.ScanResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A place in a collection's changes is good only in the collection and the cluster that gave it.
class ChangeCursorsTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    private ChangesResponse first = ChangesResponse.getDefaultInstance();

    @BeforeEach
    void commitThree() {
        String start = scene.call("scan { collection: 'a' }").getScan().getCursor();
        for (int i = 0; i < 3; i++) {
            scene.commit(part("a", put("k" + i, 1, "")) + part("b", put("k", 1, "")));
        }
        first = from("a", start).getChanges();
    }

    @Test
    void aChangeAPageAndAScanEachSayWhereToGoOn() {
        assertThat(from("a", first.getChanges(0).getCursor()).getChanges().getChangesList())
                .map(Change::getRevision)
                .containsExactly(2L, 3L);
        assertThat(from("a", first.getCursor()).getChanges().getCursor()).isEqualTo(first.getCursor());

        ScanResponse page = scene.call("scan { collection: 'a' limit: 1 }").getScan();
        assertThat(page.getCursor()).isEqualTo(first.getCursor());
        assertThat(scene.call("scan { collection: 'a' page_token: '" + page.getNextPageToken() + "' }")
                        .getScan()
                        .getCursor())
                .as("a later page's, from which a copy would miss changes to the earlier pages")
                .isEmpty();
    }

    @Test
    void aBareRevisionIsRefusedWithTheCursorThatItHasHere() {
        for (String local : new String[] {"", "local: true"}) {
            assertRefused(
                    scene.call("changes { collection: 'a' after: 1 cluster: '' " + local + " }"),
                    Status.Code.INVALID_ARGUMENT,
                    first.getChanges(0).getCursor());
        }
        assertThat(from("a", "a:1@" + first.getCluster()).getChanges().getChangesCount())
                .isEqualTo(2);
    }

    @Test
    void aCursorOfAnotherClusterOrCollectionIsRefused() {
        String saved = first.getChanges(0).getCursor();

        assertRefused(from("a", saved + "0"), Status.Code.OUT_OF_RANGE, "another cluster");
        assertRefused(from("b", saved), Status.Code.INVALID_ARGUMENT, "another collection");
        assertRefused(from("a", "1"), Status.Code.INVALID_ARGUMENT, "a revision alone");
        assertRefused(
                scene.call("changes { collection: 'a' after: 2 cursor: '" + saved + "' }"),
                Status.Code.INVALID_ARGUMENT,
                "not both");
    }

    @Test
    void aCursorOfADroppedCollectionIsRefusedByItsNamesake() {
        assertThat(scene.call("drop_collection { name: 'a' }").hasFailure()).isFalse();
        assertThat(scene.call("create_collection { name: 'a' }").hasFailure()).isFalse();
        for (int i = 0; i < 5; i++) {
            scene.commit(part("a", put("new", i, "")));
        }

        assertRefused(from("a", first.getCursor()), Status.Code.OUT_OF_RANGE, "");
    }

    @Test
    void soIsOneFromBeforeItsFirstChangeButNotTheNamesakesOwn() {
        assertThat(scene.call("drop_collection { name: 'a' }").hasFailure()).isFalse();
        assertThat(scene.call("create_collection { name: 'a' }").hasFailure()).isFalse();
        String ofPage = from("a", "").getChanges().getCursor();
        String ofScan = scene.call("scan { collection: 'a' }").getScan().getCursor();
        scene.commit(part("a", put("new", 1, "")));

        assertRefused(from("a", "a:0@" + first.getCluster()), Status.Code.OUT_OF_RANGE, "current cursor");
        assertThat(from("a", ofPage).getChanges().getChangesCount()).isEqualTo(1);
        assertThat(from("a", ofScan).getChanges().getChangesCount()).isEqualTo(1);
    }

    @Test
    void aCursorOfPartialsThatNamesNoClusterIsRefused() {
        assertRefused(scene.call("partial_feed { cursor: 'AQ' }"), Status.Code.INVALID_ARGUMENT, "which cluster");
    }

    private Answer from(String collection, String cursor) {
        return scene.call("changes { collection: '" + collection + "' cursor: '" + cursor + "' }");
    }

    private static void assertRefused(Answer answer, Status.Code code, String words) {
        assertThat(answer.getFailure().getCode()).as("%s", answer).isEqualTo(code.value());
        assertThat(answer.getFailure().getMessage()).contains(words);
    }
}
