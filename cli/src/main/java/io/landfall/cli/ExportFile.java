package io.landfall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import io.landfall.server.common.ClusterIdentity;
import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.HeldBlock;
import io.landfall.server.process.OwnerOnly;
import io.landfall.server.process.StagedVerdicts;
import io.landfall.server.process.UnderWay;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// One collection's keys, as `export` writes them and `import` reads them: one JSON object to a line.
///
/// ```
/// {"landfallExport":5,"cluster":"…","collection":"orders","term":3,"index":120,"revision":57,"underWay":[…]}
/// {"key":"order/81","revision":"1","text":"2 pallets","transaction":"booking-81"}
/// {"group":17,"records":"AQpib29raW5nLTgx"}
/// {"keys":1,"sha256":"…"}
/// ```
///
/// The digest covers every earlier line with its newline. The same folder always gives the same file.
///
/// @param held the blocks of convoys that the copy holds, each on a line after the pages
/// @param landed those of them that the origin, the facts and [#readAgain] include
record ExportFile(
        Path path,
        int format,
        Origin origin,
        List<UnderWay> underWay,
        long keys,
        String sha256,
        List<HeldBlock> held,
        List<HeldBlock> landed) {
    static final int FORMAT = 5;

    /// The same with records of convoys. Only a file that has one says so, and the two go together in an import.
    private static final int WITH_CONVOYS = 6;

    /// No earlier one has all that settles outcomes.
    static final int FIRST_WITH_OUTCOMES = 4;

    /// In place of a collection's name, for the file that has the ledger and the catalog. No collection can have it.
    static final String LEDGER = "_ledger";

    /// The same, for the file that lists the dropped collections whose groups were removed, each as a target. A
    /// cluster may have had more of those than a command line has room for.
    static final String DROPPED = "_dropped";

    /// Raft's own rule for which of two logs is the more up to date. Of two that are level, each run takes the same.
    static final Comparator<ExportFile> BY_LOG_END = Comparator.comparing(
                    (ExportFile file) -> file.origin,
                    Comparator.comparingInt(Origin::term).thenComparingLong(Origin::index))
            .thenComparing(ExportFile::sha256);

    private static final String FIRST_LINE = "{\"landfallExport\":";
    private static final String LAST_LINE = "{\"keys\":";
    private static final ObjectMapper JSON = new ObjectMapper();

    /// Which collection the keys are from, and where the log of that copy ended.
    record Origin(String cluster, String collection, int term, long index, long revision) {
        /// Early builds gave only the cluster's ID, which a later cluster may have too.
        boolean namesOneCluster() {
            return !ClusterIdentity.nameIn(cluster).equals(cluster);
        }
    }

    private record Header(int format, Origin origin, List<UnderWay> underWay) {}

    /// The file gets its name only once it is whole and durable, and never replaces another.
    ///
    /// @param entries gives each key to the consumer that it is passed
    /// @param pages does the same for the pages of a collection's writers or of a shard's rows, each with its group
    static ExportFile write(
            Path path,
            Origin origin,
            List<UnderWay> underWay,
            Consumer<Consumer<ExportedKey>> entries,
            Consumer<ObjIntConsumer<byte[]>> pages)
            throws IOException {
        return write(path, origin, underWay, entries, pages, List::of);
    }

    /// @param release is called after the others
    static ExportFile write(
            Path path,
            Origin origin,
            List<UnderWay> underWay,
            Consumer<Consumer<ExportedKey>> entries,
            Consumer<ObjIntConsumer<byte[]>> pages,
            Supplier<List<HeldBlock>> release)
            throws IOException {
        boolean hasConvoys = underWay.stream().anyMatch(UnderWay.Convoy.class::isInstance);
        Path draft = path.resolveSibling(path.getFileName() + ".unfinished");
        ExportFile written;
        Files.deleteIfExists(draft);
        try (Writer out = Files.newBufferedWriter(Files.createFile(draft, OwnerOnly.FILE))) {
            Digest digest = new Digest();
            String header = JSON.createObjectNode()
                    .put("landfallExport", hasConvoys ? WITH_CONVOYS : FORMAT)
                    .put("cluster", origin.cluster)
                    .put("collection", origin.collection)
                    .put("term", origin.term)
                    .put("index", origin.index)
                    .put("revision", origin.revision)
                    .putRawValue("underWay", new RawValue(ExportLines.of(underWay)))
                    .toString();
            out.write(digest.add(header));
            Consumer<String> lines = line -> {
                try {
                    out.write(digest.add(line));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            };
            entries.accept(digest.counting(entry -> lines.accept(ExportLines.of(entry))));
            pages.accept((page, group) -> lines.accept(ExportLines.of(page, group)));
            List<HeldBlock> held = release.get();
            for (HeldBlock block : held) {
                lines.accept(ExportLines.of(block));
            }
            written = digest.finish(path, new Header(FORMAT, origin, underWay), held);
            out.write(written.lastLine() + "\n");
        }
        sync(draft);
        Files.move(draft, path);
        sync(path.toAbsolutePath().resolveSibling("."));
        return written;
    }

    /// Reads the whole file. The visitor sees keys before their digest is checked, so read a file once before
    /// acting on them.
    ///
    /// @throws IOException in words, unless the file is a whole and intact export
    static ExportFile read(Path path, Consumer<ExportedKey> visitor) throws IOException {
        return read(path, visitor, (_, _) -> {});
    }

    private static ExportFile read(Path path, Consumer<ExportedKey> keys, ObjIntConsumer<byte[]> pages)
            throws IOException {
        if (Files.exists(path) && !Files.isRegularFile(path)) {
            throw new IOException(path + " is not a file: name the files that `landfall export --to` wrote");
        }
        // Bytes that are no UTF-8 become other characters, which the digest then shows.
        try (var in = new BufferedReader(new InputStreamReader(Files.newInputStream(path), UTF_8))) {
            Digest digest = new Digest();
            String first = readHeader(path, in);
            Header header = parseHeader(path, first);
            var _ = digest.add(first);
            List<HeldBlock> held = new ArrayList<>();
            String line = in.readLine();
            for (String next = in.readLine(); next != null; line = next, next = in.readLine()) {
                String text = String.valueOf(line);
                var _ = digest.add(text);
                try {
                    ExportLines.read(text, digest.counting(keys), pages, held::add);
                } catch (IOException _) {
                    throw refusal(path, "is damaged in line " + digest.lines);
                }
            }
            if (line == null || !line.startsWith(LAST_LINE) || !line.endsWith("}")) {
                throw refusal(path, "is unfinished: it lacks the last line, which has its checksum");
            }
            ExportFile found = digest.finish(path, header, held);
            if (!found.lastLine().equals(line)) {
                throw refusal(path, "is damaged: its content does not match its checksum");
            }
            return found;
        }
    }

    void readAgain(Consumer<ExportedKey> entries, ObjIntConsumer<byte[]> pages) throws IOException {
        HeldWrites keysAfter = new HeldWrites(landed, entries);
        if (!read(path, keysAfter, pages).sha256.equals(sha256)) {
            throw new IOException(path + " was changed while it was being loaded");
        }
        keysAfter.finish();
        landed.forEach(block -> block.pages().forEach(page -> pages.accept(page, block.group())));
    }

    /// @param blocks for each group, the first few that it holds
    ExportFile landing(List<HeldBlock> blocks) {
        Origin reached = origin;
        List<UnderWay> facts = underWay;
        for (HeldBlock block : blocks) {
            reached = new Origin(origin.cluster, origin.collection, origin.term, origin.index, block.revision());
            Stream<UnderWay> kept = facts.stream().filter(fact -> isLedger() && !block.replacesInALedger(fact));
            facts = Stream.concat(kept, block.underWay().stream()).toList();
        }
        return new ExportFile(path, format, reached, facts, keys, sha256, held, blocks);
    }

    boolean isLedger() {
        return origin.collection.equals(LEDGER);
    }

    boolean listsDrops() {
        return origin.collection.equals(DROPPED);
    }

    int group() {
        return StagedVerdicts.groupOf(underWay);
    }

    <T extends UnderWay> Stream<T> facts(Class<T> kind) {
        return underWay.stream().filter(kind::isInstance).map(kind::cast);
    }

    private String lastLine() {
        return LAST_LINE + keys + ",\"sha256\":\"" + sha256 + "\"}";
    }

    /// Looks at the start before it reads a line, since some other file may have no newline for gigabytes.
    private static String readHeader(Path path, BufferedReader in) throws IOException {
        in.mark(1);
        if (in.read() != '\uFEFF') {
            in.reset();
        }
        char[] start = new char[FIRST_LINE.length()];
        String found = new String(start, 0, Math.max(0, in.read(start)));
        if (!FIRST_LINE.startsWith(found)) {
            throw new IOException(path
                    + " is not a file that `landfall export --to` wrote, or its start is damaged, or it is no longer in UTF-8."
                    + " For CSV or JSON Lines, name a collection with --into");
        }
        String rest = in.readLine();
        if (rest == null || !in.ready()) {
            throw refusal(path, "is unfinished: it ends in its first line");
        }
        return found + rest;
    }

    private static Header parseHeader(Path path, String line) throws IOException {
        try {
            JsonNode header = JSON.readTree(line);
            return new Header(
                    Math.min(header.path("landfallExport").asInt(), FORMAT),
                    origin(path, header),
                    ExportLines.underWay(header.path("underWay")));
        } catch (JacksonException | InvalidProtocolBufferException _) {
            throw refusal(path, "is damaged in line 1");
        }
    }

    private static Origin origin(Path path, JsonNode header) throws IOException {
        int format = header.path("landfallExport").asInt();
        if (format < 1 || format > WITH_CONVOYS) {
            throw new IOException(
                    "%s has format %d, and this version reads up to format %d: run the version that wrote it"
                            .formatted(path, format, WITH_CONVOYS));
        }
        return new Origin(
                header.path("cluster").asText(),
                header.path("collection").asText(),
                header.path("term").asInt(),
                header.path("index").asLong(),
                header.path("revision").asLong());
    }

    private static IOException refusal(Path path, String what) {
        return new IOException(path + " " + what + ". Copy or export it again");
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    private static final class Digest {
        private final Hasher hasher = Hashing.sha256().newHasher();
        private long lines;
        private long keys;

        Consumer<ExportedKey> counting(Consumer<ExportedKey> visitor) {
            return visitor.andThen(_ -> keys++);
        }

        /// Returns the line with its newline.
        String add(String line) {
            String whole = line + "\n";
            hasher.putString(whole, UTF_8);
            lines++;
            return whole;
        }

        ExportFile finish(Path path, Header header, List<HeldBlock> held) {
            return new ExportFile(
                    path,
                    header.format,
                    header.origin,
                    header.underWay,
                    keys,
                    hasher.hash().toString(),
                    held,
                    List.of());
        }
    }
}
