package io.landfall.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Line.Part;
import io.landfall.bench.traffic.Tidewell.Heat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrafficTest {
    @Test
    void tidewellHasTheShapeOfTheJob() {
        List<Booking> bookings = tidewell(new Heat.Fixed());
        assertThat(bookings.getLast().at()).isCloseTo(50, within(1.0));
        for (int size = 2; size <= 6; size++) {
            int wanted = size;
            assertThat(share(bookings, booking -> booking.parts().size() == wanted))
                    .isCloseTo(0.2, within(0.01));
        }
        assertThat(share(bookings, booking -> touches(booking, "capacity-00[012]")))
                .isCloseTo(0.4, within(0.01));
        assertThat(bookings)
                .allMatch(booking -> booking.hot() == touches(booking, "capacity-00[012]"))
                .allMatch(booking -> booking.parts().stream()
                                .map(Part::collection)
                                .distinct()
                                .count()
                        == booking.parts().size());
        // 1 / (the sum of k ^ -0.6 for k up to 20,000)
        assertThat(share(
                        bookings,
                        booking -> booking.parts().get(1).ops().getFirst().key().equals("lane/0")))
                .isCloseTo(0.0077, within(0.0015));
    }

    @Test
    void hotPartsPutsTwoFifthsOfAllPartsOnThreeCollections() {
        List<Part> parts = tidewell(new Heat.ThreeCollections()).stream()
                .flatMap(booking -> booking.parts().stream())
                .toList();
        assertThat(share(parts, part -> part.collection().matches("(orders|capacity|invoices)-000")))
                .isCloseTo(0.4, within(0.01));
    }

    @Test
    void oneBookingInTenReservesItsFirstLaneInAnotherMarketplace() {
        Marketplaces traffic = new Marketplaces(new Arrivals(1_000, 1), 4, 1_200, Op.Kind.RMW);
        List<Booking> bookings = Stream.generate(traffic::next).limit(50_000).toList();

        assertThat(traffic.collections()).hasSize(1_200).doesNotHaveDuplicates();
        assertThat(share(bookings, booking -> touches(booking, "m2-orders-.*"))).isCloseTo(0.25, within(0.01));
        assertThat(share(bookings, booking -> touches(booking, "m.-capacity-00[012]")))
                .isCloseTo(0.4, within(0.01));
        assertThat(share(bookings, booking -> !marketOf(booking, 1).equals(marketOf(booking, 0))))
                .isCloseTo(0.1, within(0.01));
        assertThat(bookings)
                .allMatch(booking -> IntStream.range(2, booking.parts().size())
                        .allMatch(part -> marketOf(booking, part).equals(marketOf(booking, 0))));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Marketplaces(new Arrivals(1_000, 1), 7, 300, Op.Kind.RMW))
                .withMessageContaining("a multiple of --marketplaces");
    }

    private static String marketOf(Booking booking, int part) {
        return booking.parts().get(part).collection().substring(0, 2);
    }

    @Test
    void theHotSetMoves() {
        List<Booking> later = tidewell(new Heat.Moving(10)).stream()
                .filter(booking -> booking.at() > 10 && booking.at() < 20)
                .toList();
        assertThat(share(later, booking -> touches(booking, "capacity-00[345]")))
                .isCloseTo(0.4, within(0.02));
    }

    @Test
    void readsEveryKindOfLineFromAGzippedTrace(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("t.jsonl.gz");
        try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write("""
                {"trace": 1, "name": "example", "collections": ["c"], "later": {"x": [1]}}
                {"load": "c", "key": "n", "int": 5}
                {"load": "c", "key": "b", "bytes": 120}
                {"parts": {"c": [{"key": "n", "op": "add", "delta": -2, "min": 0}, {"op": "insert", "key": "o", "bytes": 9}]}, "id": "b-1", "at": 1}
                {"at": 1.5, "get": {"c": ["o"]}}
                """.getBytes(UTF_8));
        }
        try (Trace trace = new Trace(file)) {
            List<Workload.Load> loads = new ArrayList<>();
            trace.forEachLoad(loads::add);
            assertThat(loads)
                    .containsExactly(new Workload.Load("c", "n", true, 5), new Workload.Load("c", "b", false, 120));
            Part part = new Part("c", List.of(Op.take(Op.Kind.ADD, "n", 2), Op.insert("o", 9)));
            assertThat(trace.next()).isEqualTo(new Booking(1, "b-1", List.of(part), false));
            assertThat(trace.next()).isEqualTo(new Line.Get(1.5, Map.of("c", List.of("o"))));
            assertThat(trace.next()).isNull();
        }
    }

    @Test
    void aMalformedTraceSaysWhichLine(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("t.jsonl"), """
            {"trace": 1, "collections": ["c"]}
            {"at": 0, "id": "b", "parts": {"c": [{"op": "swap", "key": "k"}]}}
            """);
        try (Trace trace = new Trace(file)) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> trace.forEachLoad(_ -> {}))
                    .withMessageContainingAll("line 2", "swap");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        "op": "add", "key": "k", "delta": -2.9                    | whole number
        "op": "add", "key": "k", "delta": 1, "max": 9.5           | whole number
        "op": "add", "key": "k", "delta": 1e30                    | whole number
        "op": "add", "key": "k", "delta": -20, "Min": 0           | no field "Min"
        "op": "add", "key": "k", "amount": -2                     | no field "amount"
        "op": "rmw", "key": "k", "delta": null                    | need "delta"
        "op": "add", "key": "k", "delta": 1, "delta": 2           | Duplicate
        "op": "put", "key": "k", "bytes": 8, "min": 0             | only they take
        "op": "put", "key": "k"                                   | need "bytes"
        "op": "put", "key": "k", "bytes": -1                      | -1 bytes
        "op": "put", "key": "k", "bytes": 1.5                     | whole number
        "op": "check", "key": "k", "bytes": 1                     | only they take
        "op": "delete", "key": true                               | must be a string
        """)
    void anOperationIsNeverReplayedAsSomethingElse(String operation, String why, @TempDir Path dir) throws IOException {
        assertRefused("{\"at\": 0, \"id\": \"b\", \"parts\": {\"c\": [{" + operation + "}]}}", why, dir);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        {"load": "c", "key": "k", "int": 2.5}                                                      | whole number
        {"load": "c", "key": "k", "Int": 2}                                                        | a load needs
        {"load": "c", "key": "k", "int": 2, "bytes": 2}                                            | a load needs
        {"load": "c", "Key": "k", "int": 2}                                                        | a load needs
        {"load": "c", "key": "k", "bytes": 4294967297}                                             | cannot have
        {"at": -1, "get": {"c": ["k"]}}                                                            | seconds
        {"at": 1e999, "get": {"c": ["k"]}}                                                         | seconds
        {"at": 0, "get": {"c": ["k"], "c": ["l"]}}                                                 | Duplicate
        {"at": 0, "id": null, "parts": {"c": [{"op": "check", "key": "k"}]}}                       | a line needs
        {"at": 0, "id": "b", "parts": {"c": [{"op": "check", "key": "k"}]}, "get": {"c": ["k"]}}   | a line needs
        """)
    void norIsALine(String line, String why, @TempDir Path dir) throws IOException {
        assertRefused(line, why, dir);
    }

    @Test
    void aTraceMayBeSavedByAnEditorOrATable(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("t.jsonl"), "\uFEFF" + """
            {"trace": 1, "collections": ["c"]}

            {"at": 0, "id": 7, "get": null, "parts": {"c": [{"op": "add", "key": "k", "delta": -2.0, "min": 0e0, "max": null, "bytes": null}]}}
            """.replace("\n", "\r\n"));
        try (Trace trace = new Trace(file)) {
            Part part = new Part("c", List.of(Op.take(Op.Kind.ADD, "k", 2)));
            assertThat(trace.next()).isEqualTo(new Booking(0, "7", List.of(part), false));
        }
    }

    private static void assertRefused(String line, String why, Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("t.jsonl"), "{\"trace\": 1, \"collections\": [\"c\"]}\n" + line);
        try (Trace trace = new Trace(file)) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> trace.forEachLoad(_ -> {}))
                    .withMessageContainingAll("line 2", why);
        }
    }

    private static List<Booking> tidewell(Heat heat) {
        Tidewell tidewell = new Tidewell(new Arrivals(1_000, 1), 300, heat, Op.Kind.RMW);
        return Stream.generate(tidewell::next).limit(50_000).toList();
    }

    private static boolean touches(Booking booking, String collections) {
        return booking.parts().stream().anyMatch(part -> part.collection().matches(collections));
    }

    private static <T> double share(List<T> all, Predicate<T> some) {
        return all.stream().filter(some).count() / (double) all.size();
    }

    @Test
    void tenTimesTheCollectionsMakeTheBusiestShipperNoBusier() {
        assertThat(busiestBalance(3_000, 1_000_000)).isCloseTo(busiestBalance(300, 100_000), within(50L));
    }

    private static long busiestBalance(int collections, int bookings) {
        Tidewell tidewell = new Tidewell(new Arrivals(1_000, 0, 1), collections, new Heat.Fixed(), Op.Kind.RMW);
        return Collections.max(Stream.generate(tidewell::next)
                .limit(bookings)
                .filter(booking -> booking.parts().size() > 2)
                .collect(Collectors.groupingBy(
                        booking -> booking.parts().get(2).ops().getLast().key(), Collectors.counting()))
                .values());
    }
}
