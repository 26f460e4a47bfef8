package io.landfall.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Change;
import io.landfall.api.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowedChangesTest {
    /// Keeps only its last change.
    private static final class Forgetful implements CollectionSource {
        Change last = Change.getDefaultInstance();

        @Override
        public long revision(String collection) {
            return last.getRevision();
        }

        @Override
        public void forEachChange(String collection, long after, Consumer<Change> visitor) {
            if (after < last.getRevision()) {
                visitor.accept(last);
            }
        }

        @Override
        public void forEachKey(String collection, String prefix, Consumer<Entry> visitor) {}
    }

    private final Forgetful source = new Forgetful();

    @Test
    void theCheckGetsTheLeadersChangesAsTheyWereGivenWithAnyGap() throws IOException {
        try (FollowedChanges followed = new FollowedChanges(_ -> {})) {
            Follower follower = followed.ofLeader(source, "c", 0);
            source.last = change(1, "a");
            follower.catchUp();
            follower.catchUp();
            source.last = change(3, "c");
            List<Change> replayed = new ArrayList<>();

            assertThat(followed.replay("c", 0, replayed::add)).isEqualTo(3);

            assertThat(replayed).containsExactly(change(1, "a"), change(3, "c"));
        }
    }

    @ParameterizedTest
    @CsvSource({"a, 0", "other, 1"})
    void aReplicaIsComparedByChangesThatItNoLongerHas(String first, int wrong) throws IOException {
        try (FollowedChanges followed = new FollowedChanges(_ -> {})) {
            source.last = change(1, first);
            followed.ofReplica("node", source, "c", 0).catchUp();
            source.last = change(2, "b");
            Digest leaders = new Digest(0);
            leaders.add(change(1, "a"));
            leaders.add(change(2, "b"));
            Problems problems = new Problems();

            new Replicas(Map.of("c", List.of("node")), _ -> source, followed, Duration.ZERO)
                    .compare("c", 0, leaders, problems);

            assertThat(problems.count()).isEqualTo(wrong);
        }
    }

    private static Change change(long revision, String transaction) {
        return Change.newBuilder()
                .setRevision(revision)
                .setTransaction(transaction)
                .build();
    }
}
