package io.landfall.transact;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.landfall.api.LockedKey;
import io.landfall.api.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/// What one call of `transact` remembers from run to run. Its client carries it, as `state`.
///
/// It is untrusted input. Its checksum only catches mistakes, such as the state of another name. A forged one
/// gains nothing, since a plain submit may choose its ID and its age too. The fields are protobuf's, and unknown
/// ones are skipped, so that a call can move between the builds of a cluster that is being upgraded.
final class CallState {
    private static final int MOST_BYTES = 4 << 10;
    private static final int MOST_FAILED_CHECKS = 64;
    private static final int MOST_TURN_CHARS = 512;
    private static final int MOST_COUNT = 1_000_000_000;

    private static final int NUMBER = 1;
    private static final int SINCE = 2;
    private static final int LOSSES = 3;
    private static final int TORN_RUNS = 4;
    private static final int FAILED_CHECK = 5;
    private static final int LOCKED = 6;
    private static final int DECLINING = 15;
    private static final int VISITS = 7;
    private static final int LEASE = 8;
    private static final int QUEUES = 9;
    private static final int RUN_BEGAN = 10;
    private static final int TURN_IN = 11;
    private static final int LINE = 12;
    private static final int STRAYS = 13;

    /// Of the attempt that a run is submitted as.
    int number = 1;

    /// The latest attempt that a request of this call may have sent a decline or an unheard submit as, or 0.
    int declining;

    /// When the call began, or 0 if no node has dated it yet.
    long sinceMicros;

    /// How many attempts this call has lost, without those of earlier calls that it only walked through.
    int losses;

    /// How often the function gave up, threw, had an add refused or lost again on reads that were not confirmed.
    int tornRuns;

    /// What kept its latest attempt from a key, in case time runs out.
    @Nullable
    LockedKey locked;

    /// How often it has been to the waiting room.
    int visits;

    /// How long the pass from its last visit lasts, or 0 if the run has none.
    int leaseMillis;

    /// Whether the call queues at its keys, because the room was of no help.
    boolean queuesAtKeys;

    /// How often a run with a pass was turned away from a key that the pass did not cover.
    int strays;

    /// How long after the call the run began.
    int runBeganMillis;

    /// The collections in which turns were taken for the run. Those that do not fit run out by themselves.
    final Set<String> turnsIn = new LinkedHashSet<>();

    /// Only in the reads that take those turns.
    TurnPolicy.Line line = TurnPolicy.Line.UNKNOWN;

    /// Digests, oldest first. One that is forgotten costs another run.
    private final List<Long> failedChecks = new ArrayList<>();

    /// Throws a [BadRun].
    static CallState of(Run run) {
        CallState state = new CallState();
        ByteString given = run.getState();
        if (given.isEmpty()) {
            return state;
        }
        int length = given.size() - Integer.BYTES;
        if (length < 0
                || length > MOST_BYTES
                || !given.substring(length).equals(checksum(run.getName(), given.substring(0, length)))) {
            throw notOurs();
        }
        try {
            state.read(given.substring(0, length).newCodedInput());
        } catch (IOException _) {
            throw notOurs();
        }
        if (state.number < 1 || state.sinceMicros < 0) {
            throw notOurs();
        }
        return state;
    }

    private void read(CodedInputStream in) throws IOException {
        for (int tag; (tag = in.readTag()) != 0; ) {
            switch (tag) {
                case NUMBER << 3 -> number = count(in);
                case DECLINING << 3 -> declining = count(in);
                case SINCE << 3 -> sinceMicros = in.readInt64();
                case LOSSES << 3 -> losses = count(in);
                case TORN_RUNS << 3 -> tornRuns = count(in);
                case FAILED_CHECK << 3 | WIRETYPE_FIXED64 -> failsFirstTime(in.readFixed64());
                case LOCKED << 3 | WIRETYPE_LENGTH_DELIMITED -> locked = LockedKey.parseFrom(in.readBytes());
                case VISITS << 3 -> visits = count(in);
                case LEASE << 3 -> leaseMillis = Math.min(count(in), RoomVisit.LONGEST_LEASE_MILLIS);
                case QUEUES << 3 -> queuesAtKeys = in.readBool();
                case RUN_BEGAN << 3 -> runBeganMillis = count(in);
                case TURN_IN << 3 | WIRETYPE_LENGTH_DELIMITED -> noteTurnIn(in.readString());
                case LINE << 3 -> line = in.readBool() ? TurnPolicy.Line.SOME : TurnPolicy.Line.NONE;
                case STRAYS << 3 -> strays = count(in);
                default -> in.skipField(tag);
            }
        }
    }

    private static int count(CodedInputStream in) throws IOException {
        long count = in.readUInt64();
        if (count < 0 || count > MOST_COUNT) {
            throw notOurs();
        }
        return (int) count;
    }

    private static BadRun notOurs() {
        return new BadRun("the state is not one that a node gave for this name; send that of the last \"again\""
                + " unchanged, or none for a first run");
    }

    ByteString encode(String name) {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes, 64);
        try {
            out.writeUInt32(NUMBER, number);
            out.writeInt64(SINCE, sinceMicros);
            out.writeUInt32(LOSSES, losses);
            out.writeUInt32(TORN_RUNS, tornRuns);
            if (declining != 0) {
                out.writeUInt32(DECLINING, declining);
            }
            for (long digest : failedChecks) {
                out.writeFixed64(FAILED_CHECK, digest);
            }
            if (locked != null) {
                out.writeMessage(LOCKED, locked);
            }
            writeVisit(out);
            out.flush();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return bytes.toByteString().concat(checksum(name, bytes.toByteString()));
    }

    private void writeVisit(CodedOutputStream out) throws IOException {
        out.writeUInt32(VISITS, visits);
        out.writeUInt32(LEASE, leaseMillis);
        out.writeBool(QUEUES, queuesAtKeys);
        out.writeUInt32(RUN_BEGAN, runBeganMillis);
        out.writeUInt32(STRAYS, strays);
        for (String collection : turnsIn) {
            out.writeString(TURN_IN, collection);
        }
        if (line != TurnPolicy.Line.UNKNOWN) {
            out.writeBool(LINE, line == TurnPolicy.Line.SOME);
        }
    }

    void noteTurnIn(String collection) {
        if (collection.length() + turnsIn.stream().mapToInt(String::length).sum() <= MOST_TURN_CHARS) {
            turnsIn.add(collection);
        }
    }

    /// The next run has no pass.
    void leaveRoom() {
        leaseMillis = 0;
        turnsIn.clear();
    }

    void runBeginsAt(long millis) {
        runBeganMillis = Math.clamp(millis, 0, MOST_COUNT);
    }

    private static ByteString checksum(String name, ByteString fields) {
        CRC32C sum = new CRC32C();
        sum.update(name.getBytes(UTF_8));
        sum.update(fields.asReadOnlyByteBuffer());
        return ByteString.copyFrom(
                ByteBuffer.allocate(Integer.BYTES).putInt((int) sum.getValue()).array());
    }

    /// Notes that a check has failed, and says whether that is news.
    boolean failsFirstTime(long digest) {
        if (failedChecks.contains(digest)) {
            return false;
        }
        if (failedChecks.size() == MOST_FAILED_CHECKS) {
            failedChecks.removeFirst();
        }
        return failedChecks.add(digest);
    }

    /// Until its first answer, a call is dated by each node that it reaches. So no client needs the cluster's
    /// clock.
    long sinceMicros(Run run, long nowMicros) {
        long elapsed = run.getElapsedMicros() < 0 ? Long.MAX_VALUE : run.getElapsedMicros();
        return sinceMicros != 0 ? sinceMicros : Math.max(1, nowMicros - Math.min(elapsed, nowMicros));
    }

    String id(String name) {
        return number == 1 ? name : name + "~" + number;
    }
}
