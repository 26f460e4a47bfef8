package io.landfall.replication.member;

import io.landfall.replication.Room;
import io.landfall.replication.StateStore;
import org.jspecify.annotations.Nullable;

/// Fetches a copy of the state for a member that is behind all of its leader's entries, a page at a time.
///
/// The member goes on voting meanwhile. Its log moves to the copy's point only once the copy is durable. A copy
/// for which the disk has no [Room] does not begin, and the leader goes on offering it.
final class SnapshotReceiver {
    private final RaftMember member;
    private final RaftWorker worker;
    private @Nullable Copy copy;
    private @Nullable Copy installing;
    private boolean flushing;
    private long installBegunAt;
    private long lastInstallTicks;

    SnapshotReceiver(RaftMember member) {
        this.member = member;
        worker = member.worker();
    }

    boolean isActive() {
        return copy != null || flushing;
    }

    void offered(int source, ControlMessage.CopyOffer offer) {
        SnapshotMetadata oldest = offer.oldest();
        if (copy != null && copy.source == source) {
            // The page may be waiting for its sender's rate. Starting again would only put it at the back of the line.
            copy.movedAt = worker.now();
        } else if (copy != null && copy.idleTicks() > 2 * TimeoutTicks.RESEND) {
            abandon();
        }
        if (isActive() || !needs(oldest)) {
            return;
        }
        if (member.machine().appliedIndex() >= oldest.index()) {
            if (member.pausesToKeepACopy(oldest.term(), "its log is replaced")) {
                member.recovery().warnIfUnmatched(member.uncommitted());
            } else {
                useOwnState(oldest, offer.term());
            }
        } else if (worker.copySlots().take()) {
            if (worker.store().room().claim(member.group(), offer.bytes()).orElse(null) instanceof Room.Claim claim) {
                copy = new Copy(source, claim);
                copy.ask();
            } else {
                worker.copySlots().release();
            }
        }
    }

    void received(ControlMessage.Page page) {
        if (copy != null && copy.id == page.copy()) {
            copy.received(page);
        }
    }

    void gone(long id) {
        if (copy != null && copy.id == id) {
            abandon();
        }
    }

    void tick() {
        if (copy == null || copy.adding) {
            return;
        }
        if (copy.idleTicks() > TimeoutTicks.COPY_TIMEOUT) {
            abandon();
        } else if (worker.now() - copy.askedAt >= TimeoutTicks.RESEND) {
            copy.ask();
        }
    }

    /// Raft does not run during an install. So a request for the page after the last is what tells the sender
    /// that its writers still have someone to wait for. They do not wait for a sick disk.
    ///
    /// An install that hangs looks like one that takes long, so they wait only as long as for any other write.
    /// In case the log then outruns the copy, the next install gets twice the time that this one took.
    void tickWhileReplacingState() {
        boolean sick = worker.isStalled() || worker.writer().isSlow();
        boolean overdue = worker.now() - installBegunAt > Math.max(TimeoutTicks.DISK_TIMEOUT, 2 * lastInstallTicks);
        if (installing != null && !sick && !overdue && worker.now() - installing.askedAt >= TimeoutTicks.RESEND) {
            installing.ask();
        }
    }

    void abandon() {
        Copy abandoned = copy;
        copy = null;
        if (abandoned != null && !abandoned.adding) {
            abandoned.discard();
        }
    }

    private boolean needs(SnapshotMetadata point) {
        return member.isRunning() && !member.log().reaches(point);
    }

    /// The state is ahead of the log, as after damage to the log, so it only has to be made durable.
    private void useOwnState(SnapshotMetadata point, int term) {
        flushing = true;
        int resets = member.log().resets();
        member.machine()
                .save(() -> worker.await(worker.store().flush(), _ -> {
                    flushing = false;
                    if (needs(point) && member.log().resets() == resets) {
                        worker.count(RaftEvent.CATCH_UPS_BY_OWN_STATE);
                        member.skipTo(point, term);
                    }
                }));
    }

    private final class Copy {
        final long id = worker.random().nextLong();
        final int source;
        long askedAt;
        long movedAt = worker.now();
        boolean adding;
        private final StateStore.Import pages = worker.store().startImport(member.group());
        private final Room.Claim claim;
        private @Nullable SnapshotMetadata point;
        private int next;

        Copy(int source, Room.Claim claim) {
            this.claim = claim;
            this.source = source;
        }

        long idleTicks() {
            return adding ? 0 : worker.now() - movedAt;
        }

        void ask() {
            askedAt = worker.now();
            member.send(source, new ControlMessage.PageRequest(id, next));
        }

        void received(ControlMessage.Page page) {
            if (adding || page.number() != next) {
                return;
            }
            boolean sameState = point == null || point.equals(page.point());
            point = page.point();
            if (!sameState || !needs(point) || point.index() <= member.machine().appliedIndex()) {
                abandon();
            } else if (page.bytes().length == 0) {
                copy = null;
                worker.count(RaftEvent.CATCH_UPS_BY_COPY);
                installing = this;
                installBegunAt = worker.now();
                next++;
                member.install(pages, point, page.term(), () -> {
                    installing = null;
                    lastInstallTicks = worker.now() - installBegunAt;
                    worker.copySlots().release();
                    claim.release();
                });
            } else if (!claim.admits(page.bytes().length)) {
                abandon();
            } else {
                adding = true;
                worker.await(pages.add(page.bytes()), _ -> added());
            }
        }

        private void added() {
            adding = false;
            movedAt = worker.now();
            next++;
            if (equals(copy)) {
                ask();
            } else {
                discard();
            }
        }

        void discard() {
            worker.count(RaftEvent.COPIES_ABANDONED);
            pages.abandon();
            claim.release();
            worker.copySlots().release();
        }
    }
}
