package io.landfall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.JsonFormat;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import io.landfall.api.Entry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What `import` makes of files as people save them.
@SuppressWarnings("NullAway.Init")
class RowFilesTest {
    private static final String CLEAN = "id,city,owed\n1,Köln,1200\n2,\"Porto, Norte\",-5\n";
    private static final String[] OWED = {"--key", "owed/{id}/{city}", "--int", "owed"};

    @TempDir
    Path temp;

    @Test
    void everyWayOfSavingGivesTheSameKeys() throws IOException {
        for (String saved : List.of(
                CLEAN,
                "\uFEFF" + CLEAN.replace("\n", "\r\n"),
                CLEAN.replace('\n', '\r').strip(),
                CLEAN.replace("\n", ",,\n") + ",,,,\n\n",
                "sep=;\nShippers, 2027\n\n ID ;City;Owed\n1; Köln ;1200,00\n;;\n2;Porto, Norte;-5,00\n",
                "id, \"city\" , owed\n1, \"Köln\", 1200\n \"2\" ,\t\"Porto, Norte\" , -5\n",
                "id\tcity\tnote\towed\n1\t \"Köln\"\t\t\"1200\"\n2\t\"Porto, Norte\" \t\t-5\n",
                "owed\tid\tcity\n1200.0\t1\tKöln\n-5\t2\tPorto, Norte\n",
                "\"id\";\"city\";\"owed\"\n\"1\";\"Köln\";\"1200\"\n\"2\";\"Porto, Norte\";\"-5\"\n",
                "\uFEFF{\"id\":1,\"city\":\"Köln\",\"owed\":1200}\r\n\r\n{\"ID\":\"2\",\"city\":\"Porto, Norte\",\"owed\":\"-5\"}",
                "[\n{\"id\":1,\n\"city\":\"Köln\",\"owed\":1200},{\"id\":2,\"city\":\"Porto, Norte\",\"owed\":-5}]")) {
            assertThat(dryRun(saved, OWED))
                    .as(saved)
                    .containsExactly(
                            "{\"key\":\"c/owed/1/Köln\",\"int\":\"1200\"}",
                            "{\"key\":\"c/owed/2/Porto, Norte\",\"int\":\"-5\"}");
        }
    }

    @Test
    void anotherEncodingIsNamedOrRefused() throws IOException {
        for (String encoding : List.of("windows-1252", "UTF-16")) {
            byte[] saved = CLEAN.getBytes(Charset.forName(encoding));
            assertThat(dryRun(saved, "--key", "id"))
                    .singleElement()
                    .asString()
                    .contains("not text in UTF-8", "--encoding");
            assertThat(dryRun(saved, "--key", "id", "--encoding", encoding))
                    .isEqualTo(dryRun(CLEAN, "--key", "id"))
                    .hasSize(2);
        }
        byte[] late = ("id,city\n1," + "x".repeat(99_999) + "\n".repeat(30) + "2,Köln")
                .getBytes(Charset.forName("windows-1252"));
        assertThat(dryRun(late, "--key", "id")).singleElement().asString().contains("not text in UTF-8");
    }

    @Test
    void aValueIsItsWholeRowUnlessThatIsOnlyAKeyAndAValue() throws IOException {
        assertThat(textOf("key,zip,note\nk,01067,\" a \"\"b\"\"\nc\"\n"))
                .isEqualTo("{\"key\":\"k\",\"zip\":\"01067\",\"note\":\" a \\\"b\\\"\\nc\"}");
        String exact = "{\"key\":\"k\",\"text\":\"t\",\"n\":[0.10,12345678901234567890.5]}";
        assertThat(textOf(exact)).isEqualTo(exact);
        assertThat(textOf("Key,Value\nk,007\n")).isEqualTo("007");
        assertThat(
                        dryRun(
                                "{\"key\":\"a\",\"revision\":\"3\",\"int\":\"7\",\"transaction\":\"t\"}\n{\"key\":\"b\",\"bytes\":\"AP8=\"}"))
                .containsExactly("{\"key\":\"c/a\",\"int\":\"7\"}", "{\"key\":\"c/b\",\"bytes\":\"AP8=\"}");
    }

    @Test
    void everyBadRowIsNamedByItsLine() throws IOException {
        String rows = "id,city,owed\n1,\"a\nb\",1.200\n\n,b,1\n3,c\n4,d,1,200\nid,city,owed\n1.2E+11,e,1\n5,"
                + "x".repeat(1024) + ",1\n6,f,1\n";
        assertThat(dryRun(rows, OWED))
                .zipSatisfy(
                        List.of(
                                "line 2: 'owed' is '1.200'",
                                "line 5: 'id' is empty",
                                "line 6: it has 2 cells",
                                "line 7: it has 4 cells",
                                "line 8: it repeats the header",
                                "line 9: 'id' is 1.2E+11",
                                "line 10: its key has 1031 bytes",
                                "7 rows are bad, so nothing was loaded"),
                        (line, part) -> assertThat(line).contains(part));
    }

    @Test
    void noValueMovesIntoAnEmptyLastColumn() throws IOException {
        assertThat(textOf("key,name,city\n2, \"Smith, Bob\",\n"))
                .isEqualTo("{\"key\":\"2\",\"name\":\"Smith, Bob\",\"city\":\"\"}");
        for (String name : List.of("Smith, Bob", "“Smith, Bob”", "'Smith, Bob'", "\u00a0\"Smith, Bob\"")) {
            assertThat(dryRun("key,name,city\n2," + name + ",\n").getFirst())
                    .contains("line 2: it has 4 cells, and the header has 3", "quotes");
        }
    }

    @Test
    void quotesThatHoldNoCellTogetherAreNamedAlthoughTheRowHasTheRightLength() throws IOException {
        for (String name : List.of("“Smith, Bob”", " „Smith, Bob“", "”Smith, Bob”", "«Smith, Bob»", "“Smith, Bob\"")) {
            assertThat(dryRun("key,name,city\n1,Ann,Oslo\n2," + name + "\n3,Eve,Rome\n"))
                    .hasSize(2)
                    .first(STRING)
                    .contains("line 3", "cell 2 opens with the curly quote");
        }
        for (String cells : List.of("\u00a0\"Smith, Bob\"", "\u202f\"Smith\",Oslo")) {
            assertThat(dryRun("key,name,city\n2," + cells + "\n").getFirst()).contains("line 2", "no-break");
        }
        assertThat(dryRun("key\n“two\nlines”\n").getFirst()).contains("line 2", "curly quote");
    }

    @Test
    void curlyQuotesThatSplitNothingAreText() throws IOException {
        assertThat(textOf("key,a,b,c,d\n2,“Hi” there,\"“Smith\",\"Bob”\",12” pipe\n"))
                .isEqualTo("{\"key\":\"2\",\"a\":\"“Hi” there\",\"b\":\"“Smith\",\"c\":\"Bob”\",\"d\":\"12” pipe\"}");
    }

    @Test
    void aQuoteThatNoLaterCellClosesIsText() throws IOException {
        for (String text : List.of("« Previous", "» Read more", "”", "“We were going to", "“12\" pipe”")) {
            assertThat(textOf("key,text,lang\n2," + text + ",“en”\n")).contains(text.replace("\"", "\\\""));
        }
    }

    @Test
    void aBrokenFileSaysWhereAndWhy() throws IOException {
        assertThat(dryRun("key,value\na,1\nb,2\na,3\n").getFirst())
                .matches(".*line 4: the key 'a' is also in .*line 2");
        assertThat(dryRun("key,value\na,1\n\nb,\"2\nc,3\n").getFirst())
                .contains("line 4: a quoted cell is never closed");
        assertThat(dryRun("key,value\na,\"1\"x\nb,2\n").getFirst()).contains("line 2: a quoted cell");
        assertThat(dryRun("a,1\nb,2\n").getFirst()).contains("no header with the columns [key]");
        assertThat(dryRun("key,a,A\nb,2,3\n").getFirst()).contains("line 1: two columns have the same name");
        assertThat(dryRun("{\"key\":\"a\"}\n{\"key\":\"b\"\n{\"key\":\"c\"}").getFirst())
                .contains("line 2: malformed JSON");
        assertThat(dryRun("{\"key\":\"a\"}\n{\"key\":null}").getFirst()).contains("line 2: it has no 'key'");
        assertThat(dryRun("{\"key\":\"a\"}\nnull").getFirst()).contains("line 2: it is not a JSON object");
        assertThat(dryRun("{\"key\":\"a\",\"note\":\"\\ud800\"}").getFirst())
                .contains("line 1: its value has half a surrogate");
        assertThat(dryRun("\n").getFirst()).contains("is empty");
    }

    @Test
    void aDataRowIsNeverTakenForTheHeader() throws IOException {
        assertThat(dryRun("key,value\nacme,lane\ncargo,lane|key|price\necho,a|b|c\n"))
                .containsExactly(
                        "{\"key\":\"c/acme\",\"text\":\"lane\"}",
                        "{\"key\":\"c/cargo\",\"text\":\"lane|key|price\"}",
                        "{\"key\":\"c/echo\",\"text\":\"a|b|c\"}");
    }

    @Test
    void aTitleThatCouldBeTheHeaderIsRefused() throws IOException {
        assertThat(dryRun("Shipper\nshipper;city\nacme;Porto\n", "--key", "shipper"))
                .singleElement()
                .asString()
                .contains("line 1", "line 2 could be the header");
    }

    @Test
    void onlyAScansRevisionAndTransactionAreLeftOut() throws IOException {
        assertThat(textOf("key,transaction,revision,text\nk,TX-9,3,950\n"))
                .isEqualTo("{\"key\":\"k\",\"transaction\":\"TX-9\",\"revision\":\"3\",\"text\":\"950\"}");
        for (String own : List.of(
                "{\"key\":\"k\",\"transaction\":\"TX-9\",\"text\":\"t\"}",
                "{\"key\":\"k\",\"revision\":3,\"text\":\"t\"}",
                "{\"key\":\"k\",\"revision\":\"B\",\"text\":\"t\"}",
                "{\"key\":\"k\",\"revision\":\"3\",\"value\":\"t\"}")) {
            assertThat(textOf(own)).isEqualTo(own);
        }
    }

    @Test
    void aScannedKeyThatExpiresIsRefusedUnlessItsValueIsNamed() throws IOException {
        String key = "{\"key\":\"k\",\"revision\":\"3\",\"int\":\"7\",\"transaction\":\"t\",";
        for (String row : List.of(key + "\"expiry\":{\"ttl\":\"60s\"}}", key + "\"ttl\":\"60s\",\"onExpiry\":[]}")) {
            assertThat(dryRun(row).getFirst()).contains("line 1: its key expires");
            assertThat(dryRun(row, "--int", "int")).containsExactly("{\"key\":\"c/k\",\"int\":\"7\"}");
        }
    }

    @Test
    void numbersKeepTheirSpelling() throws IOException {
        String row = "{\"key\":1e3,\"rate\":0.00000012,\"all\":[-0,-0.0,{\"n\":1E2},true,null]}";
        assertThat(dryRun(row, "--text", "rate")).containsExactly("{\"key\":\"c/1e3\",\"text\":\"0.00000012\"}");
        assertThat(textOf(row)).isEqualTo(row);
        assertThat(dryRun("{\"key\":1,\"key\":2}").getFirst()).contains("line 1: malformed JSON");
    }

    @Test
    void whateverAScanPrintsIsLoadedUnchanged() throws IOException {
        Random random = new Random(1);
        List<Entry> entries = new ArrayList<>();
        entries.add(Entry.newBuilder()
                .setKey("1.5E+10")
                .setBytes(ByteString.copyFrom(new byte[900_000]))
                .build());
        for (String key : oddKeys(random, 2000)) {
            Entry.Builder entry = Entry.newBuilder().setKey(key);
            switch (random.nextInt(3)) {
                case 0 -> entry.setText(oddText(random));
                case 1 -> entry.setInt(random.nextLong() >> random.nextInt(64));
                default -> entry.setBytes(ByteString.copyFromUtf8(oddText(random)));
            }
            entries.add(entry.build());
        }
        StringBuilder scan = new StringBuilder();
        for (Entry entry : entries) {
            JsonFormat.printer().appendTo(entry.toBuilder().setRevision(7).setTransaction("t"), scan);
        }

        assertThat(entriesOf(scan.toString())).isEqualTo(entries);
    }

    @Test
    void anyTableThatACsvWriterQuotesIsLoadedUnchanged() throws IOException {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            List<Entry> entries = new ArrayList<>();
            StringWriter table = new StringWriter();
            try (CsvWriter csv = CsvWriter.builder()
                    .fieldSeparator(",;\t|".charAt(seed % 4))
                    .quoteStrategy(QuoteStrategies.NON_EMPTY)
                    .build(table)) {
                csv.writeRecord("key", "value");
                for (String key : oddKeys(random, 30)) {
                    entries.add(Entry.newBuilder()
                            .setKey(key)
                            .setText(oddText(random))
                            .build());
                    csv.writeRecord(key, entries.getLast().getText());
                }
            }

            assertThat(entriesOf(table.toString())).as("seed %d", seed).isEqualTo(entries);
        }
    }

    private static List<String> oddKeys(Random random, int count) {
        return Stream.generate(() -> oddText(random))
                .filter(key -> !key.isEmpty())
                .distinct()
                .limit(count)
                .toList();
    }

    private static String oddText(Random random) {
        List<String> pieces = List.of(
                " ", "\t", "\n", "\r", "\u3000", "\uFEFF", "\0", ",", ";", "|", "\"", "\\", "{", "key", "07", "1e3",
                "ö", "🚚");
        return random.ints(random.nextInt(6), 0, pieces.size())
                .mapToObj(pieces::get)
                .collect(Collectors.joining());
    }

    private List<Entry> entriesOf(String file) throws IOException {
        List<Entry> entries = new ArrayList<>();
        for (String line : dryRun(file)) {
            assertThat(line).startsWith("{");
            Entry.Builder entry = Entry.newBuilder();
            JsonFormat.parser().merge(line, entry);
            entries.add(entry.setKey(entry.getKey().substring("c/".length())).build());
        }
        return entries;
    }

    private String textOf(String file) throws IOException {
        return new ObjectMapper().readTree(dryRun(file).getFirst()).path("text").asText();
    }

    private List<String> dryRun(String file, String... options) throws IOException {
        return dryRun(file.getBytes(UTF_8), options);
    }

    /// The lines of its results and its errors.
    private List<String> dryRun(byte[] file, String... options) throws IOException {
        List<String> words = new ArrayList<>(List.of(
                "import", Files.write(temp.resolve("rows"), file).toString(), "--into", "c", "--dry-run", "--json"));
        words.addAll(List.of(options));
        PrintStream out = System.out;
        PrintStream err = System.err;
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        try (PrintStream both = new PrintStream(printed, true, UTF_8)) {
            System.setOut(both);
            System.setErr(both);
            Main.commandLine().execute(words.toArray(String[]::new));
        } finally {
            System.setOut(out);
            System.setErr(err);
        }
        return printed.toString(UTF_8)
                .lines()
                .filter(line -> !line.startsWith("Checking"))
                .toList();
    }
}
