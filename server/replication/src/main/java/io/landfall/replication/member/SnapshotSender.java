package io.landfall.replication.member;

import io.landfall.replication.StateStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Serves pages of this member's state to members that ask for a copy, whoever leads meanwhile.
///
/// A copy pins the entries that follow it until well after its last page, so it is of use however long it takes.
/// Only if that would fill this node's disk is it ended, and then its receiver starts again. At the same rate it would
/// only be outrun again, so the rate for copies gives way first: once half of the log that may be pinned is used, and
/// from the start of a copy that follows one which was outrun.
///
/// From then on the writers give way too, by a [WritePause] whenever the log is ahead of its [PinnedLogBudget]. They do
/// not for a receiver that has stopped asking, has stalled or has a slow log, or while this node has stalled.
final class SnapshotSender {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);

    private record Outrun(long lastedTicks, long at) {}

    private final RaftMember member;
    private final RaftWorker worker;
    private final Map<Long, Copy> copies = new TreeMap<>();
    /// By receiver, if its last copy was outrun a moment ago.
    private final Map<Integer, Outrun> outrun = new TreeMap<>();

    /// By receiver, when it last counted as stalled.
    private final Map<Integer, Long> stalledAt = new TreeMap<>();

    SnapshotSender(RaftMember member) {
        this.member = member;
        worker = member.worker();
    }

    void requested(int from, ControlMessage.PageRequest request) {
        Copy copy = copies.get(request.copy());
        if (copy == null && request.number() == 0 && member.isRunning()) {
            copy = new Copy(request.copy(), from);
            Outrun last = outrun.remove(from);
            if (last != null && worker.now() - last.at <= TimeoutTicks.COPY_TIMEOUT) {
                copy.ration = new PinnedLogBudget(worker.now(), last.lastedTicks, 1);
            }
            copies.put(copy.id, copy);
            copy.open();
        }
        if (copy == null) {
            member.send(from, new ControlMessage.CopyGone(request.copy()));
        } else {
            copy.requested(request.number());
        }
    }

    void tick() {
        if (!copies.isEmpty()) {
            List.copyOf(copies.values()).forEach(Copy::tick);
        }
    }

    boolean isActive() {
        return !copies.isEmpty();
    }

    /// The position from which the shared log must be kept.
    long pin() {
        return copies.values().stream()
                .filter(Copy::needsTheLog)
                .mapToLong(Copy::pin)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void close() {
        List.copyOf(copies.values()).forEach(Copy::end);
    }

    /// A slow log shows only while it has work, and a member that waits for a copy gives it little.
    private boolean hasStalledLately(int receiver) {
        if (member.leadsAStalledFollower(receiver)) {
            stalledAt.put(receiver, worker.now());
        }
        Long at = stalledAt.get(receiver);
        return at != null && worker.now() - at <= TimeoutTicks.DISK_TIMEOUT;
    }

    private final class Copy {
        final long id;
        final int receiver;
        final long begunAt = worker.now();
        long askedAt = worker.now();
        /// When the latest page was first sent, or the receiver last said that it is installing the copy.
        long movedAt = worker.now();

        @Nullable
        PinnedLogBudget ration;

        long pinnedAfter = member.log().committed();
        private StateStore.@Nullable Export export;
        private ControlMessage.@Nullable Page latest;
        private boolean busy = true;
        private boolean ended;
        private boolean warned;

        Copy(long id, int receiver) {
            this.id = id;
            this.receiver = receiver;
        }

        long pin() {
            return member.log().index().positionAfter(pinnedAfter);
        }

        /// A copy is remembered for long after its last page, in case that was lost. But once the receiver follows,
        /// its leader keeps what it needs, and an erasure must not wait.
        boolean needsTheLog() {
            long next = Math.min(pinnedAfter + 1, member.log().index().last());
            return hasPagesLeft() || member.leadsAFollowerWithout(receiver, next);
        }

        void tick() {
            if (worker.now() - askedAt > TimeoutTicks.COPY_TIMEOUT) {
                end();
            } else if (pinnedBytes() > worker.pinnableLogBytes()) {
                worker.count(RaftEvent.COPIES_OUTRUN);
                if (hasPagesLeft()) {
                    outrun.put(receiver, new Outrun(ageTicks(), worker.now()));
                    LOG.warn(
                            "The log grew by more than can be pinned while group {} was copied to node {}. The copy will"
                                    + " begin again, and slow the writes from its start. If this recurs, raise --pinned-log and the heap.",
                            member.group(),
                            receiver);
                }
                end();
            } else {
                rationTheLog();
            }
        }

        private void rationTheLog() {
            double free = 1 - (double) Math.max(0, pinnedBytes()) / worker.pinnableLogBytes();
            if (ration == null && free < 0.5) {
                ration = new PinnedLogBudget(worker.now(), ageTicks(), free);
            }
            boolean sick = hasStalledLately(receiver);
            long ticks = ration == null ? 0 : ration.ticksAhead(free, worker.now());
            if (ticks > 0 && isMoving() && !sick && !worker.isStalled()) {
                worker.pauseWrites((int) Math.min(ticks, TimeoutTicks.LONGEST_PAUSE) + 1);
                if (!warned) {
                    warned = true;
                    LOG.warn(
                            "This node's groups write more slowly until group {} has been copied to node {}, or the log would"
                                    + " outrun that copy. To avoid that, raise --pinned-log and the heap.",
                            member.group(),
                            receiver);
                }
            }
        }

        /// A receiver repeats its request while it waits for this node. After the last page it needs the pinned
        /// log until it has begun to take entries. It says so while it installs the copy, and then it answers
        /// its leader.
        private boolean isMoving() {
            return hasPagesLeft()
                    ? worker.now() - (busy ? askedAt : movedAt) <= 2 * TimeoutTicks.RESEND
                    : member.leadsAFollowerWithout(receiver, pinnedAfter + 1)
                            && (worker.now() - movedAt <= 2 * TimeoutTicks.RESEND
                                    || member.leadsAFollowerThatAnswers(receiver));
        }

        private boolean hasPagesLeft() {
            return latest == null || latest.bytes().length > 0;
        }

        private long ageTicks() {
            return Math.max(1, worker.now() - begunAt);
        }

        private long pinnedBytes() {
            return worker.sharedLog().end() - pin();
        }

        /// The rate protects the groups that serve. One that has no majority without this copy does not wait for it.
        private void whenPaced(int bytes, Runnable task) {
            if (ration != null
                    || pinnedBytes() > worker.pinnableLogBytes() / 2
                    || member.leadsAndAwaitsAVoter(receiver, pinnedAfter)) {
                task.run();
            } else {
                worker.throttleCopy(bytes, task);
            }
        }

        void open() {
            member.machine().save(() -> worker.await(worker.store().export(member.group()), this::opened));
        }

        private void opened(StateStore.Export opened) {
            export = opened;
            MemberLog log = member.log();
            long at = opened.appliedIndex();
            // A state can be ahead of its log, which then cannot say what the term and the members are there.
            // A leader's can: it holds every committed entry, and may need this copy before it can commit again.
            if (ended
                    || (at > log.committed() && !member.leads())
                    || !log.index().covers(at)) {
                busy = false;
                end();
            } else {
                pinnedAfter = at;
                readPage(opened, 0, log.index().pointAt(at));
            }
        }

        void requested(int number) {
            if (latest != null && !hasPagesLeft() && number > latest.number()) {
                movedAt = worker.now();
                return;
            }
            askedAt = worker.now();
            if (busy || latest == null) {
                return;
            }
            if (number == latest.number()) {
                member.send(receiver, latest);
            } else if (number == latest.number() + 1 && export != null) {
                readPage(export, number, latest.point());
            }
        }

        private void readPage(StateStore.Export from, int number, SnapshotMetadata point) {
            busy = true;
            worker.await(
                    from.nextPage(),
                    bytes -> whenPaced(bytes.length, () -> {
                        busy = false;
                        latest = new ControlMessage.Page(
                                id, number, member.log().hardState().term(), point, bytes);
                        if (ended || bytes.length == 0) {
                            closeExport();
                        }
                        if (!ended) {
                            movedAt = worker.now();
                            member.send(receiver, latest);
                        }
                    }));
        }

        void end() {
            ended = true;
            copies.remove(id, this);
            if (!busy) {
                closeExport();
            }
        }

        private void closeExport() {
            if (export != null) {
                export.close();
                export = null;
            }
        }
    }
}
