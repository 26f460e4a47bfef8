package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Change;
import io.landfall.api.ChangesRequest;
import io.landfall.api.SnapshotScan;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Another cluster comes to answer at the client's address. Each has five revisions, and gives one to a page. */
class ReplacedClusterTest {
    private volatile String cluster = "old#1";
    private final AtomicInteger listings = new AtomicInteger();
    private final ScriptedNode node = new ScriptedNode(this::answer);
    private final Landfall landfall = Landfall.connect(node.address());

    @AfterEach
    void close() {
        landfall.close();
        node.close();
    }

    @Test
    void anOldCursorIsRefusedThoughAnotherFollowerBeginsAnewAtTheSameRevision() {
        Iterator<Change> open = landfall.changes("c", "c:2@old.1").iterator();
        String saved = open.next().getCursor();
        cluster = "new#2";

        String anew = landfall.currentCursor("c");
        assertThat(List.of(saved, anew)).containsExactly("c:3@old.1", "c:3@new.2");
        assertThat(landfall.changes("c", anew)).map(Change::getCursor).containsExactly("c:4@new.2", "c:5@new.2");
        assertRefused(() -> landfall.followChanges("c", saved));
        assertThat(landfall.changes("c", "")).hasSize(5);
        assertRefused(() -> landfall.followChanges("c", saved));
        assertRefused(() -> open.forEachRemaining(change -> {}));
        assertThat(landfall.changes("c", 2, "new#2")).hasSize(3);
    }

    @Test
    void aStreamFromTheStartStaysWithItsFirstCluster() {
        Iterator<Change> open = landfall.followChanges("c", "").iterator();
        open.next();
        cluster = "new#2";

        assertRefused(() ->
                open.forEachRemaining(change -> assertThat(change.getCursor()).endsWith("old.1")));
    }

    @Test
    void aSnapshotIsOfOneCluster() {
        List<SnapshotScan> all =
                List.of(SnapshotScan.newBuilder().setCollection("c").build());

        assertRefused(() -> landfall.snapshotToFollow(all).close());
        try (Snapshot again = landfall.snapshotToFollow(all)) {
            assertThat(again.cursor()).isEqualTo("new#2");
        }
        assertThat(listings).as("calls that need the directory").hasValue(0);
    }

    private static void assertRefused(ThrowingCallable call) {
        assertThatExceptionOfType(LandfallException.class)
                .isThrownBy(call)
                .matches(e -> e.code() == Status.Code.OUT_OF_RANGE);
    }

    private Answer.Builder answer(Call call) {
        Answer.Builder answer = Answer.newBuilder();
        ChangesRequest changes = call.getChanges();
        String pinned = call.getScan().getCluster()
                + call.getCut().getCluster()
                + call.getCatchUp().getCluster();
        if (!pinned.isEmpty() && !pinned.equals(cluster)) {
            return ScriptedNode.failure(Status.Code.OUT_OF_RANGE);
        } else if (call.hasListCollections()) {
            listings.incrementAndGet();
            answer.getCollectionsBuilder().setCluster(cluster);
        } else if (call.hasScan()) {
            answer.getScanBuilder().setRevision(3).setCluster(call.getScan().hasCluster() ? cluster : "");
            cluster = "new#2";
        } else if (call.getCatchUp().getCluster().equals(cluster)) {
            answer.getCatchUpBuilder().setDone(true);
        } else if (call.hasCut()) {
            answer.getCutBuilder()
                    .setCursor(cluster)
                    .addCollectionsBuilder()
                    .setCollection("c")
                    .setThrough(5);
        } else if (changes.getCluster().isEmpty() || changes.getCluster().equals(cluster)) {
            answer.getChangesBuilder()
                    .setCluster(cluster)
                    .setRevision(5)
                    .addChangesBuilder()
                    .setRevision(changes.getAfter() + 1);
        } else {
            return ScriptedNode.failure(Status.Code.OUT_OF_RANGE);
        }
        return answer;
    }
}
