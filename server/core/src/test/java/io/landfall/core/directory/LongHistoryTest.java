package io.landfall.core.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Event;
import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.CatalogHistory.Position;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A cluster whose groups have been moving for years.
class LongHistoryTest {
    private static final List<Integer> NODES = List.of(0, 1, 2, 3, 4);

    @Test
    void aMillionMovesFitInASmallHeap() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String classes = System.getProperty("java.class.path");
        Process child = new ProcessBuilder(java, "-Xmx64m", "-XX:+UseSerialGC", "-cp", classes, Moves.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);
        assertThat(child.waitFor()).as(output).isZero();
    }

    static final class Moves {
        public static void main(String[] args) {
            Catalog founded = Catalog.founded(
                    NODES.stream()
                            .map(id -> new Catalog.Node(id, "api:" + id, "peer:" + id, "", "m" + id))
                            .toList(),
                    1);
            Random random = new Random(1);
            CatalogHistory history = new CatalogHistory(List.of());
            for (int i = 0; i < 1_000_000; i++) {
                history.add(List.of(move(2 + (i < 300 ? i : random.nextInt(300)), random.nextInt(5))));
            }
            assertThat(founded.with(history.from(0)).collections()).hasSize(300);
        }
    }

    @Test
    void everyPositionIsFoundAgain() {
        List<Event> events = IntStream.range(0, 3 * 2048)
                .<Event>mapToObj(i -> move(i, i % 5))
                .toList();
        CatalogHistory history = new CatalogHistory(List.of());
        List<Position> positions = new ArrayList<>(List.of(history.end()));
        for (Event event : events) {
            history.add(List.of(event));
            positions.add(history.end());
        }
        for (int version : List.of(0, 1, 1144, 2047, 2048, 2049, 4095, 4096, 6143, 6144)) {
            Position position = positions.get(version);
            List<Event> rest = events.subList(version, events.size());
            assertThat(position.version()).isEqualTo(version);
            assertThat(new ArrayList<>(history.from(version))).isEqualTo(rest);
            assertThat(history.after(position)).hasValue(rest.subList(0, Math.min(5000, rest.size())));
            assertThat(history.after(new Position(version, position.digest() + 1)))
                    .isEmpty();
        }
        assertThat(history.after(new Position(6145, 0))).isEmpty();
    }

    @Test
    void neitherACopyNorAListOfEventsSeesWhatIsAddedLater() {
        List<Event> events = IntStream.range(0, 5000)
                .<Event>mapToObj(i -> i % 700 == 0 ? new Catalog.Term(i) : move(i, 0))
                .toList();
        CatalogHistory history = new CatalogHistory(events.subList(0, 3000));
        CatalogHistory copy = history.copy();
        Collection<Event> listed = history.from(7);
        history.add(events.subList(3000, 5000));

        assertThat(new ArrayList<>(listed)).isEqualTo(events.subList(7, 3000));
        copy.add(history.after(copy.end()).orElseThrow());
        assertThat(copy.end()).isEqualTo(history.end());
    }

    /// Decoded, so that it shares no object with another, as when it comes from the network or the disk.
    private static Event move(int id, int home) {
        List<Long> runs = new Random(id / 50).longs(5).boxed().toList();
        Encoder encoded = new Encoder();
        new Group(id, "bookings-of-lane-" + id, new Catalog.Birth(NODES, runs, true), NODES, home, 0).write(encoded);
        return Event.read(new Decoder(encoded.toArray()));
    }
}
