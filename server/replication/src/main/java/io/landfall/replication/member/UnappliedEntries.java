package io.landfall.replication.member;

import io.microraft.model.log.LogEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/// Bounds the heap that is taken by the committed entries of members whose state is behind their log's base.
///
/// Those cannot be applied, and setting them aside or writing them again takes several times their size. So the node
/// holds only some, and the rest stay in the shared log, which keeps all after a base. Any loop may call.
public final class UnappliedEntries {
    private static final int HELD_SHARE = 8;
    private static final int PIECE_SHARE = 16;
    private static final long LARGEST_PIECE_BYTES = 64 << 20;

    private final long mostHeldBytes;
    private final long pieceBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    public UnappliedEntries(long mostReplayBytes, int loops) {
        mostHeldBytes = mostReplayBytes / HELD_SHARE;
        pieceBytes = Math.min(mostReplayBytes / PIECE_SHARE / loops, LARGEST_PIECE_BYTES);
    }

    /// What such a member keeps of its replay. The last entry always stays, and shows where those left out end.
    List<LogEntry> hold(Collection<LogEntry> replayed, MemberLog log) {
        long bytes = LogReplay.heapBytes(replayed);
        if (heldBytes.addAndGet(bytes) <= mostHeldBytes) {
            return List.copyOf(replayed);
        }
        heldBytes.addAndGet(-bytes);
        return replayed.stream()
                .filter(entry -> entry.getIndex() > log.committed() || entry.getIndex() == log.last())
                .toList();
    }

    /// Whether entries lie between the member's base and those that it holds, which its state does not have.
    static boolean areLeftOut(RaftMember member, List<LogEntry> held) {
        long base = member.log().base().index();
        return member.machine().appliedIndex() < base && !held.isEmpty() && lastBefore(held) > base;
    }

    /// Keeps the member's rows and the entries after them. Each piece of those that were left out makes a file.
    void setAside(RaftMember member, List<LogEntry> held, Runnable kept) {
        if (!areLeftOut(member, held)) {
            writeFile(member, held, kept);
            return;
        }
        long base = member.log().base().index();
        BiConsumer<List<LogEntry>, Runnable> write = (piece, next) ->
                writeFile(member, piece, lastBefore(piece) == base ? () -> dropRows(member, next) : next);
        readBack(member, held, write, kept);
    }

    /// The first file has them, and the member could never use them.
    private static void dropRows(RaftMember member, Runnable dropped) {
        member.machine().replaceState(member.worker().store().startImport(member.group()), () -> {
            member.machine().open();
            dropped.run();
        });
    }

    private static void writeFile(RaftMember member, List<LogEntry> entries, Runnable written) {
        RaftWorker worker = member.worker();
        worker.await(worker.store().setAside(member.group(), SetAsideEntries.encode(entries)), _ -> written.run());
    }

    /// Only then can they be written again: an entry replaces all after it, so a crash between pieces would lose some.
    boolean areOnePiece(RaftMember member, List<LogEntry> held) {
        long room = pieceBytes;
        for (long index = member.log().base().index() + 1; index <= lastBefore(held) && room >= 0; index++) {
            room -= LogReplay.HEAP_PER_ENTRY
                    + member.log().index().locate(index).size();
        }
        return room >= 0;
    }

    /// Gives all entries after the base in pieces, of which the last ends with those that are held.
    void readBack(RaftMember member, List<LogEntry> held, BiConsumer<List<LogEntry>, Runnable> use, Runnable done) {
        BiConsumer<List<LogEntry>, Runnable> withHeld = (piece, next) -> {
            List<LogEntry> entries = new ArrayList<>(piece);
            if (piece.getLast().getIndex() == lastBefore(held)) {
                entries.addAll(held);
            }
            use.accept(entries, next);
        };
        long base = member.log().base().index();
        member.worker().longReplay().read(member, base, lastBefore(held), pieceBytes, withHeld, done);
    }

    private static long lastBefore(List<LogEntry> entries) {
        return entries.getFirst().getIndex() - 1;
    }
}
