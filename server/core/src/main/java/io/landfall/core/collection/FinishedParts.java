package io.landfall.core.collection;

import io.landfall.core.model.PartState;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.Watermark;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A leader's record of how each finished part ended, until a watermark covers it.
///
/// A busy node holds tens of thousands, each for over a second. Nearly all say "committed at this revision", and only
/// a repeated request looks for one. So those are only appended to an array. They are indexed when somebody asks, and
/// the ones that a watermark covers are dropped when the array is full.
final class FinishedParts {
    /// @param inherited whether it finished under an earlier leader
    record Receipt(PartState partState, boolean inherited) {}

    /// A commit is its ticket's shard and term, its sequence, and its revision, which is inverted if it is inherited.
    private static final int WIDTH = 3;

    private static final int LEAST_COMMITS = 8;
    private static final long[] NO_COMMITS = {};
    private static final int[] NO_INDEX = {};

    private final Watermarks watermarks;
    private long[] commits = NO_COMMITS;
    private int end;
    private boolean mayHoldForgotten;

    /// Open addressing, at most half full, for the commits before [#indexed]. A slot is one's offset plus one, or 0.
    private int[] index = NO_INDEX;

    private int indexed;

    /// The parts that were refused or dropped, by shard.
    private final Map<Integer, Map<Ticket, Receipt>> others = new HashMap<>();

    /// The bodies of the parts that this leader has dropped. Its replica has, and counts, those of earlier leaders.
    private long bodyBytes;

    FinishedParts(Watermarks watermarks) {
        this.watermarks = watermarks;
    }

    long bodyBytes() {
        return bodyBytes;
    }

    @Nullable
    Receipt get(Ticket ticket) {
        int at = find(ticket);
        if (at < 0 || watermarks.cover(ticket)) {
            return others.getOrDefault(ticket.shard(), Map.of()).get(ticket);
        }
        long revision = commits[at + 2];
        return new Receipt(new PartState.Committed(revision < 0 ? ~revision : revision), revision < 0);
    }

    /// A part finishes once. No watermark can cover one that has yet to commit, since its ticket is still open.
    void add(Ticket ticket, PartState partState, boolean inherited) {
        if (partState instanceof PartState.Committed(long revision)) {
            if (end == commits.length) {
                dropForgotten();
                resize(Math.max(WIDTH * LEAST_COMMITS, 2 * end));
            }
            commits[end] = shardAndTerm(ticket);
            commits[end + 1] = ticket.sequence();
            commits[end + 2] = inherited ? ~revision : revision;
            end += WIDTH;
        } else {
            others.computeIfAbsent(ticket.shard(), _ -> new HashMap<>()).put(ticket, new Receipt(partState, inherited));
            bodyBytes += inherited ? 0 : partState.bodyBytes();
        }
    }

    /// Call once the watermark has been raised.
    void forget(Watermark watermark) {
        mayHoldForgotten = true;
        Map<Ticket, Receipt> ofShard = others.get(watermark.floor().shard());
        if (ofShard != null) {
            ofShard.forEach((ticket, receipt) ->
                    bodyBytes -= !receipt.inherited && watermark.covers(ticket) ? receipt.partState.bodyBytes() : 0);
            ofShard.keySet().removeIf(watermark::covers);
            if (ofShard.isEmpty()) {
                others.remove(watermark.floor().shard());
            }
        }
    }

    void shrink() {
        if (mayHoldForgotten) {
            dropForgotten();
            resize(2 * end);
        }
    }

    private void dropForgotten() {
        if (!mayHoldForgotten) {
            return;
        }
        int kept = 0;
        for (int at = 0; at < end; at += WIDTH) {
            if (!watermarks.cover((int) (commits[at] >> Integer.SIZE), (int) commits[at], commits[at + 1])) {
                commits[kept++] = commits[at];
                commits[kept++] = commits[at + 1];
                commits[kept++] = commits[at + 2];
            }
        }
        end = kept;
        mayHoldForgotten = false;
        index = NO_INDEX;
    }

    /// An array that is up to twice as long will do.
    private void resize(int length) {
        if (commits.length < length || commits.length > 2 * length) {
            commits = Arrays.copyOf(commits, length);
            index = NO_INDEX;
        }
    }

    /// The offset of the ticket's commit, or -1.
    private int find(Ticket ticket) {
        if (end == 0) {
            return -1;
        }
        if (index.length == 0) {
            index = new int[4 * Integer.highestOneBit(commits.length / WIDTH)];
            indexed = 0;
        }
        for (; indexed < end; indexed += WIDTH) {
            index[slotOf(commits[indexed], commits[indexed + 1])] = indexed + 1;
        }
        return index[slotOf(shardAndTerm(ticket), ticket.sequence())] - 1;
    }

    /// The ticket's slot, or the free one where it belongs.
    private int slotOf(long shardAndTerm, long sequence) {
        long hash = (shardAndTerm * 0x9E3779B97F4A7C15L + sequence) * 0x9E3779B97F4A7C15L;
        for (int slot = (int) (hash >>> Integer.SIZE); ; slot++) {
            int at = index[slot & (index.length - 1)] - 1;
            if (at < 0 || (commits[at] == shardAndTerm && commits[at + 1] == sequence)) {
                return slot & (index.length - 1);
            }
        }
    }

    private static long shardAndTerm(Ticket ticket) {
        return (long) ticket.shard() << Integer.SIZE | ticket.term();
    }
}
