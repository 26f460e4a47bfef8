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
final class CopySender {
    private static final Logger LOG = LoggerFactory.getLogger(CopySender.class);

    private final Member member;
    private final Host host;
    private final Map<Long, Copy> copies = new TreeMap<>();
    private boolean lastWasOutrun;

    CopySender(Member member) {
        this.member = member;
        host = member.host();
    }

    void requested(int from, Note.PageRequest request) {
        Copy copy = copies.get(request.copy());
        if (copy == null && request.number() == 0 && member.isRunning()) {
            copy = new Copy(request.copy(), from);
            copies.put(copy.id, copy);
            copy.open();
        }
        if (copy == null) {
            member.send(from, new Note.CopyGone(request.copy()));
        } else {
            copy.requested(request.number());
        }
    }

    void tick() {
        if (!copies.isEmpty()) {
            List.copyOf(copies.values()).forEach(Copy::tick);
        }
    }

    /// The position from which the shared log must be kept.
    long pin() {
        return copies.values().stream().mapToLong(Copy::pin).min().orElse(Long.MAX_VALUE);
    }

    void close() {
        List.copyOf(copies.values()).forEach(Copy::end);
    }

    private final class Copy {
        final long id;
        final int receiver;
        long askedAt = host.now();
        long pinnedAfter = member.log().committed();
        private StateStore.@Nullable Export export;
        private Note.@Nullable Page latest;
        private boolean busy = true;
        private boolean ended;

        Copy(long id, int receiver) {
            this.id = id;
            this.receiver = receiver;
        }

        long pin() {
            return member.log().index().positionAfter(pinnedAfter);
        }

        void tick() {
            if (host.now() - askedAt > Ticks.COPY_TIMEOUT) {
                end();
            } else if (pinnedBytes() > host.pinnableLogBytes()) {
                host.count(Event.COPIES_OUTRUN);
                if (latest == null || latest.bytes().length > 0) {
                    lastWasOutrun = true;
                    LOG.warn(
                            "The log grew by more than can be pinned while group {} was copied to node {}. The copy will"
                                    + " begin again, and ignore --copy-rate. If this recurs, raise --pinned-log and the heap.",
                            member.group(),
                            receiver);
                }
                end();
            }
        }

        private long pinnedBytes() {
            return host.sharedLog().end() - pin();
        }

        private void whenPaced(int bytes, Runnable task) {
            if (lastWasOutrun || pinnedBytes() > host.pinnableLogBytes() / 2) {
                task.run();
            } else {
                host.throttleCopy(bytes, task);
            }
        }

        void open() {
            member.machine().save(() -> host.await(host.store().export(member.group()), this::opened));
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
            askedAt = host.now();
            if (busy || latest == null) {
                return;
            }
            if (number == latest.number()) {
                member.send(receiver, latest);
            } else if (number == latest.number() + 1 && export != null) {
                readPage(export, number, latest.point());
            }
        }

        private void readPage(StateStore.Export from, int number, Point point) {
            busy = true;
            host.await(
                    from.nextPage(),
                    bytes -> whenPaced(bytes.length, () -> {
                        busy = false;
                        latest = new Note.Page(
                                id, number, member.log().hardState().term(), point, bytes);
                        if (ended || bytes.length == 0) {
                            closeExport();
                        }
                        if (!ended) {
                            lastWasOutrun &= bytes.length > 0;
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
