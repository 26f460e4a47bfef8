package io.landfall.system;

import static java.util.Objects.requireNonNull;

import io.landfall.local.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/// A PostgreSQL server of a test's own, on loopback.
final class Postgres implements AutoCloseable {
    private static final Path DEBIAN = Path.of("/usr/lib/postgresql");

    private final Path programs;
    private final Path folder;
    private final int port = FreePorts.base();

    Postgres() throws IOException {
        programs = findPrograms();
        // The server refuses to run as root, and another user must be able to reach its folder.
        folder = isRoot()
                ? Files.createTempDirectory(Path.of("/tmp"), "landfall-postgres-")
                : Files.createTempDirectory("landfall-postgres-");
        if (isRoot()) {
            Files.setOwner(
                    folder,
                    folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        }
        run("initdb", "--username=test", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync")
                .succeeded();
        start();
    }

    String url() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=test";
    }

    /// The first column of each row, or nothing if the server or the table is not there.
    Optional<List<String>> query(String statement) {
        try (Connection sql = DriverManager.getConnection(url());
                Statement query = sql.createStatement();
                ResultSet rows = query.executeQuery(statement)) {
            List<String> found = new ArrayList<>();
            while (rows.next()) {
                found.add(rows.getString(1));
            }
            return Optional.of(found);
        } catch (SQLException _) {
            return Optional.empty();
        }
    }

    void start() {
        run(
                        "pg_ctl",
                        "start",
                        "--wait",
                        "--timeout=300",
                        "--log=" + folder.resolve("log"),
                        "--options=-p " + port + " -h 127.0.0.1 -k ''")
                .succeeded();
    }

    /// As a crash does.
    void kill() {
        var _ = run("pg_ctl", "stop", "--wait", "--timeout=300", "--mode=immediate");
    }

    @Override
    public void close() {
        kill();
        Command.run(Map.of(), "rm", "-rf", folder.toString()).succeeded();
    }

    private Command.Result run(String program, String... options) {
        List<String> words = new ArrayList<>(isRoot() ? List.of("setpriv", "--reuid=nobody") : List.of());
        words.addAll(List.of(programs.resolve(program).toString(), "--pgdata=" + folder.resolve("data")));
        words.addAll(List.of(options));
        return Command.run(Map.of(), words.toArray(String[]::new));
    }

    private static boolean isRoot() {
        return "root".equals(System.getProperty("user.name"));
    }

    private static Path findPrograms() throws IOException {
        try (Stream<Path> versions = Files.isDirectory(DEBIAN) ? Files.list(DEBIAN) : Stream.empty()) {
            return requireNonNull(versions.map(version -> version.resolve("bin/initdb"))
                    .filter(Files::isExecutable)
                    .findFirst()
                    .orElseGet(() -> Command.installed("initdb"))
                    .getParent());
        }
    }
}
