package io.landfall.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** A TLS library reads PEM by lines, and skips a certificate whose marks do not have lines of their own. */
final class CaFile {
    private static final Pattern BLOCK =
            Pattern.compile("-----BEGIN ([A-Z0-9 ]{1,40})-----([A-Za-z0-9+/=\\s]*+)-----END \\1-----");

    /** What is left of a mark. Other text between blocks is a comment, as OpenSSL writes them. */
    private static final Pattern FRAGMENT = Pattern.compile("-----[BE]|-\\z|(BEGIN|END) [A-Z0-9 ]{0,40}CERTIFICATE");

    private CaFile() {}

    /** Gives every block on lines of its own, or throws. Content that is not PEM is left as it is. */
    static byte[] blocksOf(byte[] content, Path file) {
        String text = new String(content, ISO_8859_1);
        if (!text.contains("-----BEGIN")) {
            return content;
        }
        if (FRAGMENT.matcher(BLOCK.matcher(text).replaceAll("\n")).find()) {
            throw new IllegalArgumentException(file + " has a certificate that is cut short or damaged: copy it again");
        }
        return BLOCK.matcher(text)
                .results()
                .map(block -> "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
                        .formatted(block.group(1), block.group(2).strip().replaceAll("\\s+", "\n")))
                .collect(joining())
                .getBytes(ISO_8859_1);
    }
}
