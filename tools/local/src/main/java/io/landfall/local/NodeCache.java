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
/// See `journal/trained-nodes.md`.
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

    /// Has the node compile all that the training compiled, from its start. That costs some seconds of a core.
    static List<String> eagerFlags() {
        return file().filter(file -> file.toFile().length() > 0)
                .map(file -> List.of(
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:+AOTCompileEagerly",
                        "-XX:+UnlockDiagnosticVMOptions",
                        "-XX:+SkipTier2IfPossible",
                        "-Dlandfall.trained-classes=" + classesBeside(file)))
                .orElse(List.of());
    }

    /// The list of the classes that the training used.
    static Path classesBeside(Path file) {
        return file.resolveSibling("classes");
    }

    /// Whether a start should wait for [#prepare].
    public static boolean isDue() {
        return !"off".equals(System.getenv("LANDFALL_TRAINING"))
                && file().filter(file -> !Files.exists(file)).isPresent();
    }

    /// Makes the cache if it is due. A node is right without one, so a failure is only reported.
    public static void prepare() throws InterruptedException {
        try {
            if (isDue()) {
                var _ = make();
            }
        } catch (IOException e) {
            System.err.println(
                    "landfall: nodes will be slower in their first failure, since they could not be trained (" + e
                            + "). LANDFALL_CACHE names another folder for the result.");
        }
    }

    /// Makes the cache unless it exists, and returns its file.
    public static Path make() throws IOException, InterruptedException {
        Path file = file().orElseThrow(() -> new IOException("only the landfall script can name the cache"));
        AotCache cache = new AotCache(file, NodeTraining.recordedFlags(), PASSED_ON::contains);
        cache.makeOnce(
                "landfall: training this build for failures. This is done once, and takes about a minute.",
                recording -> train(cache, recording));
        if (Files.size(file) == 0) {
            throw new IOException("an earlier training failed; delete " + file + " to try again");
        }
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
            Files.createFile(cache.file());
            throw new IOException("see " + log + ", and delete " + cache.file() + " to try again");
        }
    }
}
