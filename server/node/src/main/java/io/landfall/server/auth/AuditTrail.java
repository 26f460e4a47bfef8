package io.landfall.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import com.google.protobuf.util.Timestamps;
import io.landfall.api.AdminCall;
import io.landfall.api.AuditResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The admin calls that this node has taken, as lines of JSON in three files of its folder. They are in no group's
/// log, since the calls that matter most are made when no group has a majority. No call waits for this disk either.
///
/// The two newer files have every call. The oldest has a [FairSample] of all earlier ones.
public final class AuditTrail {
    /// Keeps nothing.
    public static final AuditTrail NONE = new AuditTrail(null, 0);

    private static final Logger LOG = LoggerFactory.getLogger(AuditTrail.class);
    /// All the files then fit in one answer.
    private static final long USUAL_FULL_BYTES = 1 << 20;
    /// For the disk. No token may have more of them than it leaves free, so a flood loses only its own.
    /// The first call of each kind waits regardless. Kinds are bounded by the methods and by real collections.
    static final int MOST_WAITING = 4_096;

    private final @Nullable Path folder;
    private final long fullBytes;
    private final Executor disk;

    private final List<AdminCall> waiting = new ArrayList<>();
    private final Multiset<String> waitingByToken = HashMultiset.create();
    private final Set<List<String>> waitingKinds = new HashSet<>();
    private final long startNanos = System.nanoTime();

    /// Those that no line tells of yet.
    private TrailGap unwritten = TrailGap.NONE;

    private volatile LongSupplier clock = System::currentTimeMillis;

    public AuditTrail(Path folder) {
        this(folder, USUAL_FULL_BYTES);
    }

    AuditTrail(@Nullable Path folder, long fullBytes) {
        this(
                folder,
                fullBytes,
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("audit").daemon().factory()));
    }

    /// @param disk runs its tasks one by one, in order
    AuditTrail(@Nullable Path folder, long fullBytes, Executor disk) {
        this.folder = folder;
        this.fullBytes = fullBytes;
        this.disk = disk;
    }

    /// An audit chooses calls by their times, so no one node's clock should date them.
    public void dateBy(LongSupplier agreedMillis) {
        clock = agreedMillis;
    }

    /// Any thread may call.
    public synchronized void add(AdminCall.Builder call) {
        if (!(folder instanceof Path into)) {
            return;
        }
        AdminCall dated = call.setTime(Timestamps.fromMillis(clock.getAsLong())).build();
        boolean isRepeat = !waitingKinds.add(FairSample.kindOf(call));
        if (isRepeat && waitingByToken.count(call.getBy()) >= MOST_WAITING - waiting.size()) {
            lose(dated);
            return;
        }
        waitingByToken.add(call.getBy());
        waiting.add(dated);
        if (waiting.size() == 1) {
            disk.execute(() -> append(into, takeWaiting()));
        }
    }

    private synchronized void lose(AdminCall line) {
        unwritten = unwritten.and(TrailGap.without(line));
    }

    private synchronized TrailGap unwritten() {
        return unwritten;
    }

    private synchronized List<AdminCall> takeWaiting() {
        List<AdminCall> taken = new ArrayList<>(waiting);
        if (unwritten.calls() > 0) {
            taken.add(unwritten.line());
            unwritten = TrailGap.NONE;
        }
        waiting.clear();
        waitingByToken.clear();
        waitingKinds.clear();
        return taken;
    }

    /// All that go into one file share a sync.
    private void append(Path into, List<AdminCall> calls) {
        int written = 0;
        try {
            while (written < calls.size()) {
                if (sizeOf(newer(into)) >= fullBytes) {
                    rotate(into);
                }
                long room = fullBytes - sizeOf(newer(into));
                StringBuilder lines = new StringBuilder();
                int next = written;
                while (next < calls.size() && lines.length() < room) {
                    lines.append(lineOf(calls.get(next++)));
                }
                Files.writeString(newer(into), lines, CREATE, APPEND, DSYNC);
                written = next;
            }
        } catch (IOException e) {
            calls.subList(written, calls.size()).forEach(this::lose);
            LOG.warn("{} admin calls are missing from the audit trail: {}", calls.size() - written, e.toString());
        }
    }

    /// A crash between the two moves lists some calls twice, and loses none.
    private void rotate(Path in) throws IOException {
        if (Files.exists(older(in))) {
            AuditResponse.Builder earlier = AuditResponse.newBuilder();
            readInto(earlier, sample(in));
            readInto(earlier, older(in));
            String lines = FairSample.of(
                            earlier.getCallsList(), call -> lineOf(call).length(), fullBytes / 2)
                    .stream()
                    .map(AuditTrail::lineOf)
                    .collect(joining());
            Path next = in.resolve("audit.jsonl.new");
            Files.writeString(next, lines, CREATE, TRUNCATE_EXISTING, DSYNC);
            Files.move(next, sample(in), ATOMIC_MOVE);
        }
        Files.move(newer(in), older(in), ATOMIC_MOVE);
    }

    /// A line begins with its newline, so that one which a crash has cut short spoils no other.
    private static String lineOf(AdminCall call) {
        try {
            return "\n" + JsonFormat.printer().omittingInsignificantWhitespace().print(call);
        } catch (InvalidProtocolBufferException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    private static long sizeOf(Path file) throws IOException {
        return Files.exists(file) ? Files.size(file) : 0;
    }

    /// It has every call that was added before.
    public CompletableFuture<AuditResponse> read() {
        return folder instanceof Path from
                ? CompletableFuture.supplyAsync(() -> read(from), disk)
                : CompletableFuture.completedFuture(AuditResponse.getDefaultInstance());
    }

    private AuditResponse read(Path from) {
        AuditResponse.Builder all = AuditResponse.newBuilder().setTrimmed(Files.exists(older(from)));
        unwritten().addTo(all);
        try {
            readInto(all, sample(from));
            all.setSampled(all.getCallsCount());
            readInto(all, older(from));
            readInto(all, newer(from));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return all.build();
    }

    /// A line that cannot be read was written between its neighbours. One that this process has cut short is among
    /// its own gaps, so the others are older than this process.
    private void readInto(AuditResponse.Builder all, Path file) throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        long startMillis = clock.getAsLong() - NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        long beforeMillis = 0;
        int torn = 0;
        for (String text : new String(Files.readAllBytes(file), UTF_8).lines().toList()) {
            if (parse(text) instanceof AdminCall line) {
                long millis = Timestamps.toMillis(line.getTime());
                TrailGap.between(torn, beforeMillis, Math.min(millis, startMillis))
                        .addTo(all);
                torn = 0;
                beforeMillis = TrailGap.without(line).firstMillis();
                TrailGap.toldBy(line).ifPresentOrElse(gap -> gap.addTo(all), () -> all.addCalls(line));
            } else if (!text.isEmpty()) {
                torn++;
            }
        }
        TrailGap.between(torn, beforeMillis, startMillis).addTo(all);
    }

    private static @Nullable AdminCall parse(String line) {
        try {
            AdminCall.Builder call = AdminCall.newBuilder();
            JsonFormat.parser().ignoringUnknownFields().merge(line, call);
            return call.build();
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    private static Path newer(Path folder) {
        return folder.resolve("audit.jsonl");
    }

    private static Path older(Path folder) {
        return folder.resolve("audit.jsonl.1");
    }

    private static Path sample(Path folder) {
        return folder.resolve("audit.jsonl.2");
    }
}
