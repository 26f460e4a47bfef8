package io.landfall.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Entry;
import io.landfall.api.Transaction;
import io.landfall.client.Credentials;
import io.landfall.local.Hosts;
import io.landfall.security.Authority;
import io.landfall.security.NodeKeys;
import io.landfall.server.api.Json;
import io.landfall.server.process.ExportedKey;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/// Notepad writes a byte order mark and CRLF, and those are read. PowerShell's `>` writes UTF-16, and that is named.
@SuppressWarnings("NullAway.Init")
class WindowsFilesTest {
    private interface Reader {
        Object read() throws Exception;
    }

    private static final Duration DAY = Duration.ofDays(1);

    @TempDir
    Path temp;

    @Test
    void aTransaction() throws Exception {
        Path file = Files.writeString(temp.resolve("t.json"), "{\n\"id\": \"K\u00f6ln\"\n}\n");
        assertSameOrNamed(file, () -> {
            Transaction.Builder transaction = Transaction.newBuilder();
            Json.merge(Files.readAllBytes(file), transaction);
            return transaction.build();
        });
    }

    @Test
    void hosts() throws Exception {
        String text = "a east 2\n# K\u00f6ln\nb west\n";
        Path file = Files.writeString(temp.resolve("hosts"), text);
        Hosts plain = Hosts.read(file);
        assertSameOrNamed(file, () -> Hosts.read(file));

        Files.writeString(file, text, Charset.forName("windows-1252"));
        assertThat(Hosts.read(file)).isEqualTo(plain);
    }

    @Test
    void anExport() throws Exception {
        Path file = temp.resolve("orders.jsonl");
        Entry entry = Entry.newBuilder().setKey("k").setText("K\u00f6ln").build();
        ExportFile.write(
                file,
                new ExportFile.Origin("tide", "orders", 1, 1, 1),
                List.of(),
                each -> each.accept(new ExportedKey(entry)),
                _ -> {});
        assertSameOrNamed(file, () -> ExportFile.read(file, _ -> {}));
    }

    @Test
    void keysAndCertificates() throws Exception {
        Authority authority = Authority.openOrCreate(temp, DAY);
        Path node = authority.certify(List.of("a.example"), DAY);
        for (String name : List.of("node.crt", "node.key", "ca.crt", "tokens.pub")) {
            assertSameOrNamed(node.resolve(name), () -> new NodeKeys(node).chain());
        }
        assertSameOrNamed(authority.caCertificate(), () -> {
            Credentials.of(authority.caCertificate(), () -> "token")
                    .channelTo("127.0.0.1:1")
                    .build()
                    .shutdownNow();
            return "trusted";
        });
    }

    @Test
    void aListOfNodes() {
        ClusterOption option = CommandLine.populateCommand(new ClusterOption(), "--cluster", "a:7400, b:7400\r");

        assertThat(option.addresses()).containsExactly("a:7400", "b:7400");
    }

    private static void assertSameOrNamed(Path file, Reader reader) throws Exception {
        String text = Files.readString(file);
        Object plain = reader.read();

        Files.writeString(file, "\uFEFF" + text.replace("\n", "\r\n"), UTF_8);
        assertThat(reader.read()).isEqualTo(plain);

        Files.writeString(file, text, UTF_16);
        assertThatThrownBy(reader::read).hasMessageContaining("UTF-8");

        Files.writeString(file, text);
    }
}
