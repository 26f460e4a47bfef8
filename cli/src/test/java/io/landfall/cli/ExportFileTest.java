package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.util.Durations;
import io.landfall.api.Entry;
import io.landfall.api.ExpiryAdd;
import io.landfall.api.Put;
import io.landfall.client.Draft;
import io.landfall.core.model.Ticket;
import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.UnderWay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init")
class ExportFileTest {
    private static final ExportFile.Origin ORIGIN = new ExportFile.Origin("tide", "orders", 3, 120, 57);
    private static final List<Entry> ENTRIES = List.of(
            Entry.newBuilder()
                    .setKey("a")
                    .setRevision(1)
                    .setInt(0)
                    .setTransaction("one")
                    .build(),
            Entry.newBuilder()
                    .setKey("b")
                    .setRevision(57)
                    .setText("Zürich\n")
                    .setTransaction("two")
                    .build());

    private static final List<ExportedKey> KEYS = List.of(
            new ExportedKey(ENTRIES.get(0)),
            new ExportedKey(
                    ENTRIES.get(1),
                    Put.newBuilder()
                            .setTtl(Durations.fromMillis(1500))
                            .addOnExpiry(ExpiryAdd.newBuilder()
                                    .setCollection("c")
                                    .setKey(",\"ttl\":\"")
                                    .setDelta(2))
                            .build()));
    private static final Ticket TICKET = new Ticket(1, 2, 3);
    private static final UnderWay.Group SHARD = new UnderWay.Group(1, 2, 9);
    private static final List<UnderWay> UNDER_WAY = List.of(
            new UnderWay.Group(7, 3, 120),
            new UnderWay.Staged(
                    TICKET,
                    "three",
                    true,
                    false,
                    new Draft().put("orders", "c", 1).build("three").getParts(0)),
            new UnderWay.Begun(TICKET, SHARD, List.of(7, 8)),
            new UnderWay.Ended(TICKET, SHARD, new TreeMap<>(Map.of(7, 58L))),
            new UnderWay.Unknown(TICKET, SHARD),
            new UnderWay.Receipt(TICKET, true));

    private Path path;
    private byte[] whole;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        path = folder.resolve("orders.jsonl");
        var _ = ExportFile.write(
                path, ORIGIN, UNDER_WAY, KEYS::forEach, pages -> pages.accept(new byte[] {1, 3, 'o', 'n', 'e'}, 7));
        whole = Files.readAllBytes(path);
    }

    /// An import's names come from the digest, so a change to these bytes needs a new format.
    @Test
    void theFormatIsPinned() throws IOException {
        assertThat(Files.readString(path)).startsWith("""
                {"landfallExport":5,"cluster":"tide","collection":"orders","term":3,"index":120,"revision":57,"underWay":[\
                {"kind":"group","group":7,"term":3,"index":120},\
                {"kind":"staged","ticket":{"shard":1,"term":2,"sequence":3},"id":"three","atomic":true,"revoked":false,"part":{"collection":"orders","actions":[{"put":{"key":"c","int":"1"}}]}},\
                {"kind":"begun","ticket":{"shard":1,"term":2,"sequence":3},"shard":{"kind":"group","group":1,"term":2,"index":9},"collections":[7,8]},\
                {"kind":"ended","ticket":{"shard":1,"term":2,"sequence":3},"shard":{"kind":"group","group":1,"term":2,"index":9},"revisions":{"7":58}},\
                {"kind":"unknown","ticket":{"shard":1,"term":2,"sequence":3},"shard":{"kind":"group","group":1,"term":2,"index":9}},\
                {"kind":"receipt","ticket":{"shard":1,"term":2,"sequence":3},"committed":true}]}
                {"key":"a","revision":"1","int":"0","transaction":"one"}
                {"key":"b","revision":"57","text":"Zürich\\n","transaction":"two","ttl":"1.500s","onExpiry":[{"collection":"c","key":",\\"ttl\\":\\"","delta":"2"}]}
                {"group":7,"records":"AQNvbmU="}
                {"keys":2,"sha256":""");
        List<ExportedKey> read = new ArrayList<>();
        assertThat(ExportFile.read(path, read::add).underWay()).isEqualTo(UNDER_WAY);
        assertThat(read).isEqualTo(KEYS);
    }

    /// A folder that this build cannot open is exported by the build that wrote it.
    @Test
    void theFirstFormatIsStillRead() throws IOException {
        Files.writeString(path, """
                {"landfallExport":1,"cluster":"tide","collection":"orders","term":3,"index":120,"revision":57}
                {"key":"a","revision":"1","int":"0","transaction":"one"}
                {"key":"b","revision":"57","text":"Zürich\\n","transaction":"two"}
                {"keys":2,"sha256":"d9e3c9a4bc2bf386acf12012d56ff76134b87e57c12398e1bf65f49657aff005"}
                """);
        List<Entry> read = new ArrayList<>();
        assertThat(ExportFile.read(path, key -> read.add(key.entry())).origin()).isEqualTo(ORIGIN);
        assertThat(read).isEqualTo(ENTRIES);
    }

    @Test
    void theSecondFormatIsStillRead() throws IOException {
        Files.writeString(path, """
                {"landfallExport":2,"cluster":"tide","collection":"orders","term":3,"index":120,"revision":57,"underWay":[\
                {"kind":"group","group":7,"term":3,"index":120},\
                {"kind":"staged","ticket":{"shard":1,"term":2,"sequence":3},"id":"three","atomic":true,"revoked":false,"part":{"collection":"orders","actions":[{"put":{"key":"c","int":"1"}}]}},\
                {"kind":"begun","ticket":{"shard":1,"term":2,"sequence":3},"shard":{"kind":"group","group":1,"term":2,"index":9},"collections":[7,8]},\
                {"kind":"ended","ticket":{"shard":1,"term":2,"sequence":3},"shard":{"kind":"group","group":1,"term":2,"index":9},"revisions":{"7":58}},\
                {"kind":"unknown","ticket":{"shard":1,"term":2,"sequence":3},"shard":{"kind":"group","group":1,"term":2,"index":9}},\
                {"kind":"receipt","ticket":{"shard":1,"term":2,"sequence":3},"committed":true}]}
                {"key":"a","revision":"1","int":"0","transaction":"one"}
                {"key":"b","revision":"57","text":"Zürich\\n","transaction":"two","ttl":"1.500s","onExpiry":[{"collection":"c","key":",\\"ttl\\":\\"","delta":"2"}]}
                {"keys":2,"sha256":"e7a65c5c2691a4cad5a2653cf5150fba9a8be5a4fb5ebbcaa7e2aeac7f08e5a1"}
                """);
        List<ExportedKey> read = new ArrayList<>();
        ExportFile file = ExportFile.read(path, read::add);
        assertThat(file.origin()).isEqualTo(ORIGIN);
        assertThat(file.underWay()).isEqualTo(UNDER_WAY);
        assertThat(file.sha256()).isEqualTo("e7a65c5c2691a4cad5a2653cf5150fba9a8be5a4fb5ebbcaa7e2aeac7f08e5a1");
        assertThat(read).isEqualTo(KEYS);
    }

    @Test
    void aFileThatEndsAnywhereBeforeItsChecksumIsUnfinished() throws IOException {
        for (int length = 0; length < whole.length - 1; length++) {
            assertRefused(Arrays.copyOf(whole, length), ".* is unfinished: .*");
        }
    }

    @Test
    void everyFlippedBitIsRefusedInWords() throws IOException {
        for (int bit = 0; bit < 8 * whole.length; bit++) {
            byte[] flipped = whole.clone();
            flipped[bit / 8] ^= (byte) (1 << (bit % 8));
            assertRefused(flipped, ".*(is damaged|is unfinished|has format).*");
        }
    }

    @Test
    void aListingOrAnotherFormatIsRefusedForWhatItIs() throws IOException {
        String text = Files.readString(path);
        Files.writeString(path, text.substring(text.indexOf('\n') + 1));
        assertRefused(Files.readAllBytes(path), ".* is not a file that `landfall export --to` wrote.*");
        Files.writeString(path, text.replace("Export\":5", "Export\":7"));
        assertRefused(Files.readAllBytes(path), ".* has format 7.* run the version that wrote it");
    }

    private void assertRefused(byte[] content, String pattern) throws IOException {
        Files.write(path, content);
        assertThatIOException().isThrownBy(() -> ExportFile.read(path, _ -> {})).withMessageMatching(pattern);
    }
}
