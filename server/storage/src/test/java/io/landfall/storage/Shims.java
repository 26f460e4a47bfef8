package io.landfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Path;

/// Libraries for `LD_PRELOAD`. Without a C compiler the test is skipped, except under `.ci/run`.
final class Shims {
    private Shims() {}

    static Path compile(String source, Path folder) throws IOException, InterruptedException {
        Path library = folder.resolve("shim.so");
        try {
            Process compiler = new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library.toString(), source)
                    .redirectErrorStream(true)
                    .start();
            String said = String.join("\n", compiler.inputReader().readAllLines());
            assertThat(compiler.waitFor()).as(said).isZero();
        } catch (IOException noCompiler) {
            if (System.getenv("CI") != null) {
                throw noCompiler;
            }
            abort("cc is not installed");
        }
        return library;
    }
}
