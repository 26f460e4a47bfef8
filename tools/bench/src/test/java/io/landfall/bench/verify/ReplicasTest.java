package io.landfall.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.api.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReplicasTest {
    private static final Write COUNT = Write.newBuilder().setKey("n").setInt(0).build();
    private static final Write ORDER = Write.newBuilder()
            .setKey("o")
            .setBytes(ByteString.copyFromUtf8("x"))
            .build();
    private static final Change CHANGE = Change.newBuilder()
            .setRevision(1)
            .setTransaction("a")
            .addWrites(COUNT)
            .addWrites(ORDER)
            .build();
    private static final Entry KEY = Entry.newBuilder()
            .setKey("n")
            .setRevision(1)
            .setTransaction("a")
            .setInt(0)
            .build();
    private static final Copy SOUND = new Copy(List.of(CHANGE), List.of(KEY));

    record Copy(List<Change> changes, List<Entry> keys) implements CollectionSource {
        @Override
        public long revision(String collection) {
            return changes.size();
        }

        @Override
        public void forEachChange(String collection, long after, Consumer<Change> visitor) {
            changes.forEach(visitor);
        }

        @Override
        public void forEachKey(String collection, String prefix, Consumer<Entry> visitor) {
            keys.forEach(visitor);
        }
    }

    private final Problems problems = new Problems();

    static Stream<Copy> wrongCopies() {
        return Stream.concat(
                Stream.of(
                                List.of(
                                        CHANGE,
                                        CHANGE.toBuilder().setRevision(2).build()),
                                List.of(CHANGE.toBuilder().setTransaction("b").build()),
                                List.of(CHANGE.toBuilder().removeWrites(1).build()),
                                List.of(CHANGE.toBuilder()
                                        .setWrites(0, COUNT.toBuilder().setInt(1))
                                        .build()),
                                List.of(CHANGE.toBuilder()
                                        .setWrites(0, COUNT.toBuilder().setDeleted(true))
                                        .build()),
                                List.of(CHANGE.toBuilder()
                                        .setWrites(1, ORDER.toBuilder().setBytes(ByteString.EMPTY))
                                        .build()))
                        .map(changes -> new Copy(changes, SOUND.keys)),
                Stream.of(
                                List.<Entry>of(),
                                List.of(KEY.toBuilder().setKey("m").build()),
                                List.of(KEY.toBuilder().setInt(1).build()),
                                List.of(KEY.toBuilder().setRevision(2).build()),
                                List.of(KEY.toBuilder().setTransaction("b").build()))
                        .map(keys -> new Copy(SOUND.changes, keys)));
    }

    @ParameterizedTest
    @MethodSource("wrongCopies")
    void aReplicaThatDiffersIsWrong(Copy copy) {
        assertThat(compareBesideASoundOne(copy)).isEqualTo(2);
        assertThat(problems.examples()).singleElement().asString().contains("the replica at other");
    }

    @Test
    void oneThatStaysBehindIsOnlyLeftOut() {
        assertThat(compareBesideASoundOne(new Copy(List.of(), List.of()))).isEqualTo(1);
        assertThat(problems.count()).isZero();
    }

    private long compareBesideASoundOne(Copy other) {
        Digest leaders = new Digest(0);
        leaders.add(CHANGE);
        leaders.add(KEY);
        Replicas replicas = new Replicas(
                Map.of("c", List.of("other", "sound")),
                node -> node.equals("sound") ? SOUND : other,
                new FollowedChanges(_ -> {}),
                Duration.ZERO);
        replicas.compare("c", 0, leaders, problems);
        return replicas.compared();
    }
}
