package io.landfall.server.disk;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.replication.Room;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Lets a copy of a group begin only if it fits beside the others, and go on only while it does. Any thread may call.
final class CopyClaims {
    private static final Logger LOG = LoggerFactory.getLogger(CopyClaims.class);

    /// A leader offers its copy at every other heartbeat, for as long as it is needed.
    private static final long WANTED_NANOS = SECONDS.toNanos(5);

    private static final long REMEMBERED_NANOS = MINUTES.toNanos(10);

    /// @param leastBytes what an abandoned copy has shown the group to take, whatever its offers say
    private record Refusal(long bytes, long leastBytes, long nanos) {}

    private final Supplier<DiskBudget> budget;
    private final IntToLongFunction ownBytes;
    private final LongSupplier nanoTime;
    private final Set<Claim> open = new HashSet<>();
    private final Map<Integer, Refusal> refusals = new TreeMap<>();

    CopyClaims(Supplier<DiskBudget> budget, IntToLongFunction ownBytes, LongSupplier nanoTime) {
        this.budget = budget;
        this.ownBytes = ownBytes;
        this.nanoTime = nanoTime;
    }

    synchronized Optional<Room.Claim> claim(int group, long offeredBytes) {
        long leastBytes = refusals.get(group) instanceof Refusal earlier ? earlier.leastBytes : 0;
        long bytes = Math.max(offeredBytes, leastBytes);
        if (!fits(group, bytes)) {
            refuse(group, bytes, leastBytes);
            return Optional.empty();
        }
        if (!fits(group, bytes + open.stream().mapToLong(Claim::bytesToCome).sum())) {
            return Optional.empty();
        }
        refusals.remove(group);
        Claim claim = new Claim(group, bytes);
        open.add(claim);
        return Optional.of(claim);
    }

    /// The groups that would not fit even alone. They are remembered after they have left, so that the directory does
    /// not send them again.
    synchronized List<Integer> unfit() {
        refusals.values().removeIf(refusal -> nanoTime.getAsLong() - refusal.nanos > REMEMBERED_NANOS);
        return refusals.entrySet().stream()
                .filter(refusal -> !fits(refusal.getKey(), refusal.getValue().bytes))
                .map(Map.Entry::getKey)
                .toList();
    }

    /// How many of those are still on offer.
    synchronized int waiting() {
        return (int) refusals.values().stream()
                .filter(refusal -> nanoTime.getAsLong() - refusal.nanos <= WANTED_NANOS)
                .count();
    }

    private boolean fits(int group, long bytes) {
        return budget.get().fitsACopy(bytes, ownBytes.applyAsLong(group));
    }

    private void refuse(int group, long bytes, long leastBytes) {
        if (refusals.put(group, new Refusal(bytes, leastBytes, nanoTime.getAsLong())) == null) {
            LOG.warn(
                    "This node needs a copy of group {}, about {} MiB, and its disk has no room for that. The copy"
                            + " begins by itself once there is room, unless another node can take the group.",
                    group,
                    Math.max(1, Math.ceilDiv(bytes, 1 << 20)));
        }
    }

    private final class Claim implements Room.Claim {
        private final int group;
        private final long expectedBytes;
        private long storedBytes;

        Claim(int group, long expectedBytes) {
            this.group = group;
            this.expectedBytes = expectedBytes;
        }

        long bytesToCome() {
            return Math.max(0, expectedBytes - storedBytes);
        }

        @Override
        public boolean admits(int pageBytes) {
            synchronized (CopyClaims.this) {
                DiskBudget now = budget.get();
                storedBytes += pageBytes;
                if (pageBytes <= now.spareBytes() - now.fullBytes()) {
                    return true;
                }
                // Its next try must have much more room than this one had, or it would fill the disk again and again.
                long leastBytes = Math.max(expectedBytes, storedBytes + storedBytes / 2);
                refuse(group, leastBytes, leastBytes);
                return false;
            }
        }

        @Override
        public void release() {
            synchronized (CopyClaims.this) {
                open.remove(this);
            }
        }
    }
}
