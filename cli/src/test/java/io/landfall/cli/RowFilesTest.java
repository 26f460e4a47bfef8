package io.landfall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    void aBrokenFileSaysWhereAndWhy() throws IOException {
        assertThat(dryRun("key,value\na,1\nb,2\na,3\n").getFirst())
                .matches(".*line 4: the key 'a' is also in .*line 2");
        assertThat(dryRun("key,value\na,1\n\nb,\"2\nc,3\n").getFirst())
                .contains("line 4: a quoted cell is never closed");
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
    void keysThatASpreadsheetMadeAreRefusedUnlessTheyAreMeant() throws IOException {
        String points = "key,int\n17.0,1\n23.0,2\n";
        String total = "key,int\n17,1\n23,2\nTotal,3\n";

        assertThat(dryRun(points).getFirst()).contains("'23.0'", "line 3", "--as-written");
        assertThat(dryRun(total).getFirst()).contains("line 4 looks like a row of totals");
        assertThat(dryRun(points, "--as-written")).hasSize(2);
        assertThat(dryRun(total, "--as-written")).hasSize(3);
        assertThat(dryRun("key,int\nTotal,1\n1.1,2\n2.0,3\n")).hasSize(3);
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
