package io.landfall.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;

/// A file of CSV or of JSON Lines. Its first character says which.
record RowFile(Path path, Charset encoding) {
    /// @param needed the columns by which a header is recognised
    void read(Set<String> needed, Consumer<Row> visitor) throws IOException {
        if (Files.exists(path) && !Files.isRegularFile(path)) {
            throw new IOException(path + " is not a file. An import reads its input twice, so save that first");
        }
        try {
            if (isJson()) {
                JsonRows.read(this, visitor);
            } else {
                CsvRows.read(this, needed, visitor);
            }
        } catch (CharacterCodingException e) {
            throw notText(e);
        } catch (UncheckedIOException e) {
            throw e.getCause() instanceof CharacterCodingException
                    ? notText(e)
                    : new IOException(path + ": " + e.getCause(), e);
        }
    }

    Reader open() throws IOException {
        BufferedReader text = Files.newBufferedReader(path, encoding);
        try {
            text.mark(1);
            if (text.read() != '\uFEFF') {
                text.reset();
            }
            return text;
        } catch (IOException e) {
            text.close();
            throw e;
        }
    }

    String place(long line) {
        return path + ", line " + line;
    }

    private boolean isJson() throws IOException {
        try (Reader text = open()) {
            int first = text.read();
            while (Character.isWhitespace(first) || first == '[') {
                first = text.read();
            }
            if (first < 0) {
                throw new IOException(path + " is empty");
            }
            return first == '{';
        }
    }

    private IOException notText(Exception cause) {
        return new IOException(
                path + " is not text in " + encoding
                        + ". Save it as CSV in UTF-8, or name its --encoding, such as windows-1252 or UTF-16",
                cause);
    }
}
