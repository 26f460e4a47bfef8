package io.landfall.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/// The programs that the Node.js and Python clients need. Without one a test is skipped, except under `.ci/run`.
final class ClientTools {
    /// A Python with the client's dependencies and tools, which need not be the one on the path.
    static final String PYTHON = Objects.requireNonNullElse(System.getenv("LANDFALL_PYTHON"), "python3");

    static final Map<String, String> PYTHON_CLIENT = Map.of("PYTHONPATH", Command.ROOT + "/clients/python/src");

    private static final List<String> NODE_SOURCES = List.of("api/src/main/protobuf", "clients/node");

    private ClientTools() {}

    static void requirePython(String... modules) {
        String imports = String.join(", ", modules);
        require(
                "\"$0\" -c 'import sys, " + imports + "; sys.exit(sys.version_info < (3, 10))'",
                "this needs Python 3.10 with " + imports + ", as python3 or in LANDFALL_PYTHON");
    }

    static void requireNode() {
        require("node -e 'process.exit(+(parseInt(process.versions.node) < 20))'", "the Node.js client needs Node 20");
    }

    private static void require(String check, String message) {
        boolean isThere = Command.run(Map.of(), "sh", "-c", check, PYTHON).exit() == 0;
        assumeTrue(isThere || System.getenv("CI") != null, message + ", which .ci/run installs");
    }

    /// Builds it only if its sources have changed, and under a lock, since other JVMs may be running it.
    static synchronized void buildNodeClient() {
        requireNode();
        Path stamp = Command.ROOT.resolve("clients/node/dist/sources.sha256");
        try (var lock = FileChannel.open(Path.of("target", "node-client.lock"), CREATE, WRITE);
                var _ = lock.lock()) {
            String sources = hashOfNodeSources();
            if (!Files.exists(stamp) || !Files.readString(stamp).equals(sources)) {
                String build = "npm ci --ignore-scripts --no-audit --no-fund --prefer-offline && npm run build";
                Command.run(Map.of(), "sh", "-c", "cd clients/node && " + build).succeeded();
                Files.writeString(stamp, sources);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String hashOfNodeSources() throws IOException {
        Hasher hash = Hashing.sha256().newHasher();
        for (String folder : NODE_SOURCES) {
            Path root = Command.ROOT.resolve(folder);
            try (Stream<Path> files = Files.walk(root, 3)) {
                for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                    if (!root.relativize(file).toString().matches("(node_modules|dist|src/gen)/.*")) {
                        hash.putBytes(Files.readAllBytes(file));
                    }
                }
            }
        }
        return hash.hash().toString();
    }
}
