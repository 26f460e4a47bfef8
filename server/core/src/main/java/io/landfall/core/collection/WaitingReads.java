package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.LockedKey;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProposalBatcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/// The reads, scans and pages of changes that wait for [AtomicParts]. They keep no writer waiting.
final class WaitingReads {
    /// Beyond any call's deadline. It ends a wait whose gateway has gone without a word.
    private static final long ABANDONED_NANOS = MINUTES.toNanos(6);

    private final class Read {
        final ReplyAddress from;
        final LongFunction<@Nullable LockRequest> awaited;
        final Runnable serve;
        final Runnable release;
        final long moment = atomics.now();
        final long sinceNanos = context.nanoTime();
        LockRequest write;
        long nextExplanationNanos = sinceNanos;

        Read(
                ReplyAddress from,
                LongFunction<@Nullable LockRequest> awaited,
                Runnable serve,
                Runnable release,
                LockRequest write) {
            this.from = from;
            this.awaited = awaited;
            this.serve = serve;
            this.release = release;
            this.write = write;
        }
    }

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final AtomicParts atomics;
    private Map<LivePart, Set<Read>> byPart = new LinkedHashMap<>();
    private Map<ReplyAddress, Read> byAddress = new HashMap<>();
    private final List<LivePart> finished = new ArrayList<>();

    WaitingReads(GroupContext context, ProposalBatcher proposals, AtomicParts atomics) {
        this.context = context;
        this.proposals = proposals;
        this.atomics = atomics;
    }

    /// Serves a read once none of the writes that it must see is still staged, which may be at once.
    ///
    /// @param awaited finds such a write, of those that were staged by a given moment
    /// @param release runs instead if nobody waits for the answer any longer
    void add(ReplyAddress from, LongFunction<@Nullable LockRequest> awaited, Runnable serve, Runnable release) {
        if (awaited.apply(atomics.now()) instanceof LockRequest write) {
            context.mark(Metric.READ_AWAITED_ATOMIC);
            Read read = new Read(from, awaited, serve, release, write);
            byAddress.put(from, read);
            park(read);
        } else {
            serve.run();
        }
    }

    private void park(Read read) {
        LivePart part = read.write.part;
        byPart.computeIfAbsent(part, _ -> new LinkedHashSet<>()).add(read);
        requireNonNull(part.staging).whenFinal = () -> {
            finished.add(part);
            proposals.request();
        };
    }

    /// Call before each round, so that a read shares the round of the commit that it waited for.
    void serveDue() {
        for (int i = 0; i < finished.size(); i++) {
            if (byPart.remove(finished.get(i)) instanceof Set<Read> reads) {
                reads.forEach(this::serveOrPark);
            }
        }
        finished.clear();
    }

    private void serveOrPark(Read read) {
        if (read.awaited.apply(read.moment) instanceof LockRequest write) {
            read.write = write;
            park(read);
        } else {
            byAddress.remove(read.from, read);
            read.serve.run();
        }
    }

    void cancel(ReplyAddress from) {
        if (byAddress.get(from) instanceof Read read) {
            drop(read);
        }
    }

    private void drop(Read read) {
        byAddress.remove(read.from, read);
        byPart.computeIfPresent(read.write.part, (_, reads) -> reads.remove(read) && reads.isEmpty() ? null : reads);
        read.release.run();
        context.reply(read.from, ToGateway.Declined.NO_ROOM);
    }

    /// Tells gateways what their reads wait for, less often as the wait grows. Says whether any still wait.
    boolean tick() {
        if (byPart.isEmpty()) {
            return false;
        }
        long now = context.nanoTime();
        for (Read read : byPart.values().stream().flatMap(Set::stream).toList()) {
            if (now - read.sinceNanos >= ABANDONED_NANOS) {
                drop(read);
            } else if (now - read.nextExplanationNanos >= 0 && atomics.explain(read.write) instanceof LockedKey lock) {
                read.nextExplanationNanos = now + Math.max(AtomicParts.EXPLAIN_NANOS, (now - read.sinceNanos) / 4);
                context.reply(read.from, new ToGateway.Locked(lock));
            }
        }
        return true;
    }

    void shrink() {
        if (byPart.isEmpty()) {
            byPart = new LinkedHashMap<>();
            byAddress = new HashMap<>();
        }
    }
}
