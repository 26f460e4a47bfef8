package io.landfall.local;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/// The ahead-of-time cache of a node, which holds the profiles of a [NodeTraining].
///
/// A JVM compiles only the branches that it has seen, and throws that code away when another is taken. Without the
/// cache a node's first failure therefore makes it compile its busiest code again, just when it has most to do.
/// Only `landfall train` makes the cache, since a node's start may be in an outage. See `journal/trained-nodes.md`.
public final class NodeCache {
    /// The launcher sets this. A node that is started in any other way has no cache.
    private static final String FILE = "LANDFALL_TRAINED";

    /// The rest of the environment could give the training's nodes a real node's folder, keys, ports or agents.
    private static final Set<String> PASSED_ON = Set.of("CLASSPATH", "PATH", "LANG", "LC_ALL");

    private NodeCache() {}

    private static Optional<Path> file() {
        return Optional.ofNullable(System.getenv(FILE)).map(Path::of).map(Path::toAbsolutePath);
    }

    /// The JVM checks the file's checksums, and starts without a cache that is damaged or does not fit its flags.
    static List<String> flags() {
        return file().filter(file -> file.toFile().length() > 0)
                .map(file -> List.of("-XX:AOTCache=" + file, "-XX:+VerifySharedSpaces", "-Xlog:aot*=off"))
                .orElse(List.of());
    }

    /// Has the node compile what the training compiled as soon as its classes are in use, and not at the first call.
    static List<String> eagerFlags() {
        return file().filter(file -> file.toFile().length() > 0)
                .map(file -> List.of(
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:+AOTCompileEagerly",
                        "-XX:+UnlockDiagnosticVMOptions",
                        "-XX:+SkipTier2IfPossible"))
                .orElse(List.of());
    }

    /// Makes the cache unless it exists, and returns its file.
    public static Path make() throws IOException, InterruptedException {
        Path file = file().orElseThrow(() -> new IOException("only the landfall script can name the cache"));
        AotCache cache = new AotCache(file, NodeTraining.recordedFlags(), PASSED_ON::contains);
        if (file.toFile().length() == 0) {
            Files.deleteIfExists(file);
        }
        cache.makeOnce(
                "landfall: training this build, which takes about a minute.", recording -> train(cache, recording));
        return file;
    }

    private static void train(AotCache cache, Path recording) throws IOException, InterruptedException {
        Path log = requireNonNull(recording.getParent()).resolve("training.log");
        ProcessBuilder builder = new AotCache(cache.file(), NodeTraining.SMALL_JVM, cache.passesOn())
                .java(List.of(NodeTraining.class.getName(), recording.toString()))
                .redirectOutput(Redirect.to(log.toFile()))
                .redirectErrorStream(true);
        // Whichever of the two processes is killed, the other ends the training's nodes.
        builder.command(Stream.concat(NodeProcesses.inASessionOfItsOwn().stream(), builder.command().stream())
                .toList());
        if (builder.start().waitFor() != 0) {
            NodeTraining.destroyLeftovers(recording);
            throw new IOException("the training failed; see " + log);
        }
    }
}
