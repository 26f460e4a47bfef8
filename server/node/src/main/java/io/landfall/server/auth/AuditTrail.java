package io.landfall.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import com.google.protobuf.util.Timestamps;
import io.landfall.api.AdminCall;
import io.landfall.api.AuditResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The admin calls that this node has taken, as lines of JSON in two files of its folder. They are in no group's log,
/// since the calls that matter most are made when no group has a majority. No call waits for this disk either.
public final class AuditTrail {
    /// Keeps nothing.
    public static final AuditTrail NONE = new AuditTrail(null, 0);

    private static final Logger LOG = LoggerFactory.getLogger(AuditTrail.class);

    /// Both files then fit in one answer.
    private static final long USUAL_FULL_BYTES = 1 << 20;

    private final @Nullable Path folder;
    private final long fullBytes;
    private final Executor disk = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("audit").daemon().factory());

    /// Since this process began. Only the disk's thread uses it.
    private int unwritten;

    public AuditTrail(Path folder) {
        this(folder, USUAL_FULL_BYTES);
    }

    AuditTrail(@Nullable Path folder, long fullBytes) {
        this.folder = folder;
        this.fullBytes = fullBytes;
    }

    /// Any thread may call.
    public void add(AdminCall.Builder call) {
        if (folder instanceof Path into) {
            AdminCall dated = call.setTime(Timestamps.fromMillis(System.currentTimeMillis()))
                    .build();
            disk.execute(() -> append(into, dated));
        }
    }

    /// A line begins with its newline, so that one which a crash has cut short spoils no other.
    private void append(Path into, AdminCall call) {
        try {
            if (Files.exists(newer(into)) && Files.size(newer(into)) >= fullBytes) {
                Files.move(newer(into), older(into), REPLACE_EXISTING);
            }
            String line = JsonFormat.printer().omittingInsignificantWhitespace().print(call);
            Files.writeString(newer(into), "\n" + line, CREATE, APPEND, DSYNC);
        } catch (IOException e) {
            unwritten++;
            LOG.warn("The admin call {} is missing from the audit trail: {}", call.getMethod(), e.toString());
        }
    }

    /// It has every call that was added before.
    public CompletableFuture<AuditResponse> read() {
        return folder instanceof Path from
                ? CompletableFuture.supplyAsync(() -> read(from), disk)
                : CompletableFuture.completedFuture(AuditResponse.getDefaultInstance());
    }

    private AuditResponse read(Path from) {
        AuditResponse.Builder all =
                AuditResponse.newBuilder().setMissing(unwritten).setTrimmed(Files.exists(older(from)));
        for (Path file : List.of(older(from), newer(from))) {
            try {
                if (Files.exists(file)) {
                    new String(Files.readAllBytes(file), UTF_8)
                            .lines()
                            .filter(line -> !line.isEmpty())
                            .forEach(line -> parse(line, all));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return all.build();
    }

    private static void parse(String line, AuditResponse.Builder all) {
        try {
            AdminCall.Builder call = AdminCall.newBuilder();
            JsonFormat.parser().ignoringUnknownFields().merge(line, call);
            all.addCalls(call);
        } catch (InvalidProtocolBufferException _) {
            all.setMissing(all.getMissing() + 1);
        }
    }

    private static Path newer(Path folder) {
        return folder.resolve("audit.jsonl");
    }

    private static Path older(Path folder) {
        return folder.resolve("audit.jsonl.1");
    }
}
