package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Change;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ScanRequest;
import io.landfall.api.SnapshotScan;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Another cluster comes to answer at the client's address. Each has five revisions, and gives one to a page. */
class ReplacedClusterTest {
    private volatile String cluster = "old";
    private final AtomicInteger listings = new AtomicInteger();
    private final ScriptedNode node = new ScriptedNode(this::answer);
    private final Landfall landfall = Landfall.connect(node.address());

    @AfterEach
    void close() {
        landfall.close();
        node.close();
    }

    @Test
    void aBareRevisionIsRefusedHoweverOftenItIsGivenAndWhateverElseIsRead() {
        Iterator<Change> open = landfall.changes("c", 2).iterator();
        open.next();
        cluster = "new";

        for (int i = 0; i < 2; i++) {
            assertRefused(() -> landfall.followChanges("c", 2));
        }
        assertThat(landfall.changes("c", 0)).hasSize(5);
        assertRefused(() -> landfall.followChanges("c", 2));
        assertRefused(() -> open.forEachRemaining(change -> {}));
        assertThat(landfall.changes("c", 2, "new")).hasSize(3);
    }

    @Test
    void aRefusedFollowerGoesOnFromItsScanAndNoOtherDoes() {
        ScanRequest scan = ScanRequest.newBuilder().setCollection("c").build();
        assertThat(landfall.changes("c", 2)).hasSize(3);
        landfall.scan(scan);
        assertRefused(() -> landfall.followChanges("c", 3));

        long scanned = landfall.scan(scan).getRevision();
        assertRefused(() -> landfall.followChanges("c", 2));
        assertThat(landfall.changes("c", scanned)).hasSize(2);
        assertThat(landfall.followChanges("c", 5).findFirst().map(Change::getRevision))
                .contains(6L);
        for (long stale : List.of(2L, 3L, 4L)) {
            assertRefused(() -> landfall.followChanges("c", stale));
        }

        cluster = "third";
        assertRefused(() -> landfall.followChanges("c", 6));
        assertThat(landfall.changes("c", landfall.read("c", List.of()).getRevision()))
                .hasSize(2);
    }

    @Test
    void aSnapshotIsOfOneCluster() {
        List<SnapshotScan> all =
                List.of(SnapshotScan.newBuilder().setCollection("c").build());

        assertRefused(() -> landfall.snapshotToFollow(all).close());
        try (Snapshot again = landfall.snapshotToFollow(all)) {
            assertThat(again.cursor()).isEqualTo("new");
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
        String pinned = call.getScan().getCluster() + call.getCut().getCluster();
        if (!pinned.isEmpty() && !pinned.equals(cluster)) {
            return ScriptedNode.failure(Status.Code.OUT_OF_RANGE);
        } else if (call.hasListCollections()) {
            listings.incrementAndGet();
            answer.getCollectionsBuilder().setCluster(cluster);
        } else if (call.hasScan()) {
            answer.getScanBuilder().setRevision(3).setCluster(call.getScan().hasCluster() ? cluster : "");
            cluster = "new";
        } else if (call.hasRead()) {
            answer.getReadBuilder().setRevision(3);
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
