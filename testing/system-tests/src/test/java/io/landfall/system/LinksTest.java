package io.landfall.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/// A reader who follows a pointer finds something there.
class LinksTest {
    private static final Pattern LINK = Pattern.compile("]\\(([\\w./-]*)(?:#([\\w-]+))?\\)");
    private static final Pattern MENTION = Pattern.compile("\\bdocs/[a-z/-]+\\.(md|yml)");

    @Test
    void everyLinkInADocumentLeadsToItsFileAndHeading() throws IOException {
        List<String> broken = new ArrayList<>();
        for (Path document : files(".*\\.md")) {
            for (Matcher link = LINK.matcher(Files.readString(document)); link.find(); ) {
                Path target = link.group(1).isEmpty() ? document : document.resolveSibling(link.group(1));
                if (!Files.exists(target)
                        || (link.group(2) != null && !anchors(target).contains(link.group(2)))) {
                    broken.add(Command.ROOT.relativize(document) + ": " + link.group());
                }
            }
        }
        assertThat(broken).isEmpty();
    }

    @Test
    void everyDocumentThatTheCodeNamesExists() throws IOException {
        List<String> broken = new ArrayList<>();
        for (Path source : files(".*\\.(java|proto|ts|sh|py|service)")) {
            for (Matcher mention = MENTION.matcher(Files.readString(source, ISO_8859_1)); mention.find(); ) {
                if (!Files.exists(Command.ROOT.resolve(mention.group()))) {
                    broken.add(Command.ROOT.relativize(source) + ": " + mention.group());
                }
            }
        }
        assertThat(broken).isEmpty();
    }

    private static List<String> anchors(Path document) throws IOException {
        return Files.readAllLines(document).stream()
                .filter(line -> line.matches("#+ .*"))
                .map(line -> line.replaceFirst("#+ ", "")
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static List<Path> files(String name) throws IOException {
        List<Path> found = new ArrayList<>();
        Files.walkFileTree(Command.ROOT, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
                boolean built = folder.getFileName().toString().matches("\\..*|target|node_modules|dist|generated");
                return built && !folder.equals(Command.ROOT) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (file.getFileName().toString().matches(name)) {
                    found.add(file);
                }
                return FileVisitResult.CONTINUE;
            }
        });
        assertThat(found).isNotEmpty();
        return found;
    }
}
