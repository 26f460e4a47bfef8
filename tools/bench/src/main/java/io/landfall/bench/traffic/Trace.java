package io.landfall.bench.traffic;

import static java.util.Objects.requireNonNull;

import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.TraceParser.Fields;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/// A trace file, read once and as it is needed.
public final class Trace implements Workload {
    /// A trace does not say which collections are hot, so this many lines are read ahead to find out.
    private static final int SAMPLE_LINES = 5_000;

    private final TraceParser parser;
    private final Fields header;
    private final Set<String> collections;
    private final Queue<Fields> readAhead = new ArrayDeque<>();
    private final Set<String> hot = new HashSet<>();
    private boolean pastLoads;

    public Trace(Path file) throws IOException {
        InputStream in = Files.newInputStream(file);
        parser = new TraceParser(
                file.toString(), file.toString().endsWith(".gz") ? new GZIPInputStream(in, 1 << 16) : in);
        Fields first = parser.next();
        if (first == null || first.version != 1) {
            throw parser.malformed("a trace must begin with {\"trace\": 1, ...}");
        }
        header = first;
        collections = new HashSet<>(header.collections);
    }

    @Override
    public void forEachLoad(Consumer<Load> loader) {
        Fields line = read();
        for (; line != null && !line.load.isEmpty(); line = read()) {
            loader.accept(new Load(declared(line.load), requireNonNull(line.key), line.isInteger, line.amount));
        }
        while (line != null) {
            readAhead.add(line);
            line = readAhead.size() < SAMPLE_LINES ? read() : null;
        }
        findHot();
    }

    /// The busiest 1% of collections are hot, if they have at least four times their even share.
    private void findHot() {
        Map<String, Integer> parts = new HashMap<>();
        readAhead.forEach(line -> line.parts.forEach(part -> parts.merge(part.collection(), 1, Integer::sum)));
        double even = parts.values().stream().mapToInt(n -> n).sum() / (double) collections.size();
        parts.entrySet().stream()
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .limit(Math.max(1, Math.round(collections.size() * 0.01)))
                .filter(entry -> entry.getValue() >= 4 * even)
                .forEach(entry -> hot.add(entry.getKey()));
    }

    @Override
    public @Nullable Line next() {
        Fields line = readAhead.isEmpty() ? read() : readAhead.remove();
        if (line == null) {
            return null;
        }
        if (!line.get.isEmpty()) {
            return new Line.Get(line.at, line.get);
        }
        boolean isHot = false;
        for (Line.Part part : line.parts) {
            isHot |= hot.contains(part.collection());
        }
        return new Booking(line.at, line.id, line.parts, isHot);
    }

    private @Nullable Fields read() {
        try {
            Fields line = parser.next();
            if (line != null) {
                validate(line);
            }
            return line;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void validate(Fields line) {
        if (!line.load.isEmpty()) {
            if (pastLoads) {
                throw parser.malformed("loads must come before the bookings");
            }
            if (line.key == null || line.values != 1 || !line.parts.isEmpty() || !line.get.isEmpty()) {
                throw parser.malformed("a load needs \"key\" and either \"int\" or \"bytes\", on a line of its own");
            }
            return;
        }
        pastLoads = true;
        boolean books = !line.parts.isEmpty();
        if (Double.isNaN(line.at) || books != line.get.isEmpty() || (books && line.id.isEmpty())) {
            throw parser.malformed("a line needs \"at\", and either \"get\" or \"id\" and \"parts\"");
        }
        line.parts.forEach(part -> declared(part.collection()));
        line.get.keySet().forEach(this::declared);
    }

    private String declared(String collection) {
        if (!collections.contains(collection)) {
            throw parser.malformed("the header does not list the collection " + collection);
        }
        return collection;
    }

    @Override
    public String name() {
        return header.name;
    }

    @Override
    public List<String> collections() {
        return header.collections;
    }

    @Override
    public boolean mayRepeatIds() {
        return true;
    }

    @Override
    public void close() {
        try {
            parser.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
