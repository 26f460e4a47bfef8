package io.landfall.system;

import io.landfall.local.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// A SeaweedFS of a test's own, on loopback, with the bucket `backups`.
final class ObjectStore implements AutoCloseable {
    static final String SECRET = "test-secret";
    static final Map<String, String> CREDENTIALS =
            Map.of("AWS_ACCESS_KEY_ID", "test-id", "AWS_SECRET_ACCESS_KEY", SECRET);

    private final Path folder;
    private final int port = FreePorts.base();
    private Command server;

    ObjectStore(Path folder) {
        var _ = Command.installed("weed");
        this.folder = folder;
        server = launch();
        Await.until("the store makes a bucket", () -> curl("", "-X", "PUT").exit() == 0);
    }

    private Command launch() {
        return new Command(
                Map.of(), List.of(Command.ROOT.resolve("tools/object-store").toString(), folder.toString(), "" + port));
    }

    String endpoint() {
        return "http://127.0.0.1:" + port;
    }

    /// @param name an object's, as in a URL
    Command.Result curl(String name, String... options) {
        Stream<String> signed = Stream.of(
                "curl",
                "-fsS",
                "--max-time",
                "60",
                "--aws-sigv4",
                "aws:amz:us-east-1:s3",
                "-u",
                "test-id:" + SECRET,
                "-H",
                "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                endpoint() + "/backups" + (name.isEmpty() ? "" : "/" + name));
        return Command.run(Map.of(), Stream.concat(signed, Stream.of(options)).toArray(String[]::new));
    }

    void kill() {
        server.process().destroyForcibly().onExit().join();
        server.close();
    }

    /// Does not wait for it.
    void restart() {
        server = launch();
    }

    void signal(String name) {
        Command.run(
                        Map.of(),
                        "sh",
                        "-c",
                        "kill -" + name + " " + server.process().pid())
                .succeeded();
    }

    /// It leaves a socket in /tmp for each of its gRPC ports.
    @Override
    public void close() throws IOException {
        kill();
        int grpcPort = port + 1;
        for (String part : List.of("s3", "master", "volume", "filer")) {
            Files.deleteIfExists(Path.of("/tmp/seaweedfs-" + part + "-grpc-" + grpcPort + ".sock"));
            grpcPort += 2;
        }
    }
}
