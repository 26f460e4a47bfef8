package io.landfall.server.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/// Which program this is, as Maven noted it.
///
/// @param commit ends in `-dirty` if the tree had changes, and is `unknown` if it was no Git checkout
public record Build(String version, String commit) {
    public static final Build THIS = read();

    private static Build read() {
        try {
            List<String> lines = Resources.readLines(Resources.getResource(Build.class, "/landfall-build"), UTF_8);
            return new Build(lines.get(0), lines.get(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String toString() {
        return version + " (" + commit + ")";
    }
}
