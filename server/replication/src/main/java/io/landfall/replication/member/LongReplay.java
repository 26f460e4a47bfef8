package io.landfall.replication.member;

import io.microraft.model.log.LogEntry;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/// Reads again the committed entries for which a [LogReplay] had no room, and has their members apply them.
///
/// A loop's members take turns, and save after each piece, so the heap holds one piece however long the log is.
final class LongReplay {
    private static final int PIECE_BYTES = 1 << 20;

    private record Task(RaftMember member, long through, Consumer<LogEntry> apply, Runnable done) {}

    private final Queue<Task> tasks = new ArrayDeque<>();

    /// Calls back once the member's state has reached that index.
    void bringUpTo(RaftMember member, long through, Consumer<LogEntry> apply, Runnable done) {
        tasks.add(new Task(member, through, apply, done));
        if (tasks.size() == 1) {
            applyPiece(tasks.element());
        }
    }

    private void applyPiece(Task task) {
        List<CompletableFuture<LogEntry>> piece = readPiece(task.member, task.through);
        task.member.worker().await(CompletableFuture.allOf(piece.toArray(CompletableFuture<?>[]::new)), _ -> {
            piece.forEach(entry -> task.apply.accept(entry.join()));
            task.member.machine().save(() -> goOn(task));
        });
    }

    private void goOn(Task task) {
        boolean isDone = task.member.machine().appliedIndex() >= task.through;
        if (isDone) {
            tasks.remove();
        }
        if (!tasks.isEmpty()) {
            applyPiece(tasks.element());
        }
        if (isDone) {
            task.done.run();
        }
    }

    private static List<CompletableFuture<LogEntry>> readPiece(RaftMember member, long through) {
        List<CompletableFuture<LogEntry>> piece = new ArrayList<>();
        CompletableFuture<byte[]> block = null;
        long position = LogBlock.NOT_YET;
        long bytes = 0;
        for (long next = member.machine().appliedIndex() + 1; next <= through && bytes < PIECE_BYTES; next++) {
            long index = next;
            LogIndex.Location at = member.log().index().locate(index);
            if (block == null || at.block() != position) {
                position = at.block();
                block = member.worker().sharedLog().read(position);
            }
            piece.add(block.thenApply(
                    read -> ValueCodec.readEntry(Unpooled.wrappedBuffer(read, at.offset(), at.size()), index)));
            bytes += at.size();
        }
        return piece;
    }
}
