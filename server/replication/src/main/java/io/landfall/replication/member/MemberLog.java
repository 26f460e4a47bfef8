package io.landfall.replication.member;

import io.microraft.model.log.LogEntry;
import java.util.List;
import java.util.stream.Stream;

/// One member's share of the shared log. A write shows here at once, and is durable later: see [#whenDurable].
///
/// Invariant: the durable state has reached the base, and the shared log keeps every entry after it.
final class MemberLog {
    private final int group;
    private final LogWriter writer;
    private final LogIndex index;
    private final LogTail tail;
    private final LogTail.LocationVisitor indexEntry = this::indexEntry;
    private HardState hardState;
    private SnapshotMetadata base;
    private long committed;
    /// The newest configuration that a restart is sure to find committed.
    private Configuration recorded;
    /// The entry that records it, and the configuration that other disks may show until that entry is committed.
    /// It is never beyond the log's end, or a quiet group would wait for it for ever.
    private long recordedAt;

    private Configuration recordedBefore;

    private int resets;
    private LogBlock lastWrite = LogBlock.durableAt(0);
    /// The last write that confirmed the member, or that began while the log was below its floor.
    private LogBlock lastCatchingUp = lastWrite;

    /// A member without entries.
    MemberLog(int group, LogWriter writer, HardState hardState) {
        this(group, writer, hardState, new LogIndex(), SnapshotMetadata.beginning(hardState.founders()), 0);
        reset(hardState, base);
    }

    MemberLog(int group, LogWriter writer, HardState hardState, LogIndex index, SnapshotMetadata base, long committed) {
        this.group = group;
        this.writer = writer;
        this.hardState = hardState;
        this.index = index;
        tail = new LogTail(group, writer);
        this.base = base;
        this.committed = committed;
        recorded = index.covers(committed) && index.last() > 0 ? index.membersAt(committed) : base.members();
        recordedBefore = recorded;
    }

    HardState hardState() {
        return hardState;
    }

    /// With the tail's entries.
    LogIndex index() {
        indexTail();
        return index;
    }

    /// The same as the index's, but leaves the tail unindexed.
    long last() {
        return tail.hasUnindexed() ? tail.last() : index.last();
    }

    LogTail tail() {
        return tail;
    }

    /// Accounts for the entries that the tail has written since the last call. Every answer that they bear on calls it.
    void indexTail() {
        if (tail.hasUnindexed()) {
            boolean wasBelowFloor = index.end().isBelow(hardState.floor());
            tail.index(indexEntry);
            noteAppended(wasBelowFloor, tail.committed());
        }
    }

    private void indexEntry(long entry, int term, LogBlock block, int offset, int size) {
        index.add(entry, term, block, offset, size);
        if (entry == tail.last()) {
            lastWrite = block;
        }
    }

    SnapshotMetadata base() {
        return base;
    }

    /// The last entry that is known to be committed.
    long committed() {
        return committed;
    }

    /// Changes whenever the log is replaced, which makes any point taken from it before unusable.
    int resets() {
        return resets;
    }

    Configuration committedMembers() {
        Configuration logged = index().membersAt(committed);
        HardState.Removal removal = hardState.removal();
        return removal != null && removal.by().index() > logged.index() ? removal.by() : logged;
    }

    Configuration latestMembers() {
        return index().latestMembers();
    }

    /// Whether the disk shows that the latest configuration is committed.
    boolean hasRecordedMembers() {
        long latest = latestMembers().index();
        return recorded.index() >= latest;
    }

    /// The latest voters, and any other members that are leaving but that a cold start would still wait for.
    List<Integer> awaitedVoters(List<Integer> staying) {
        Configuration latest = latestMembers();
        Configuration shown = committed >= recordedAt ? recorded : recordedBefore;
        Stream<Integer> leaving = Stream.concat(shown.all().stream(), latest.all().stream())
                .filter(node -> shown.voters().contains(node) || !staying.contains(node));
        return Stream.concat(latest.voters().stream(), leaving).distinct().toList();
    }

    boolean isBelowFloor() {
        return index().end().isBelow(hardState.floor());
    }

    /// Whether a crash could still leave the member unconfirmed, or its log below its floor. Until then, a member that
    /// has lost data is one of the bad disks that its group can survive.
    boolean isCatchingUp() {
        return isBelowFloor() || !lastCatchingUp.isDurable();
    }

    /// Whether the log leads to this committed point.
    boolean reaches(SnapshotMetadata point) {
        return point.index() <= committed
                || (index().covers(point.index()) && index().termAt(point.index()) == point.term());
    }

    /// Whether this member has a committed entry at that index, from another term.
    boolean contradicts(long entry, int term) {
        return entry <= committed && index().covers(entry) && index().termAt(entry) != term;
    }

    void commit(long entry) {
        committed = entry;
    }

    boolean isDurable() {
        indexTail();
        return lastWrite.isDurable();
    }

    /// Runs the task once all that this member has written so far is durable, which may be at once.
    void whenDurable(Runnable task) {
        indexTail();
        lastWrite.whenDurable(task);
    }

    void write(HardState next) {
        if (!next.equals(hardState)) {
            beginWrite();
            if (isBelowFloor() || next.confirmedIn() != hardState.confirmedIn()) {
                lastCatchingUp = lastWrite;
            }
            hardState = next;
            next.write(RecordKind.HARD_STATE.begin(writer.bytes(), group));
        }
    }

    /// @param knownCommitted lets a restart apply entries without waiting for a leader
    void append(List<LogEntry> entries, long knownCommitted) {
        for (LogEntry entry : entries) {
            // The fences are written first, so that no crash leaves the entry without them.
            if (entry.getOperation() instanceof Fences fences) {
                write(hardState.withFences(hardState.fences().merge(fences)));
            }
        }
        beginWrite();
        boolean wasBelowFloor = isBelowFloor();
        for (LogEntry entry : entries) {
            RowBuffer out = RecordKind.beginEntry(writer.rows(), group, entry.getIndex(), knownCommitted);
            int offset = out.size();
            if (entry.getOperation() instanceof byte[] bytes) {
                ValueCodec.writeEntry(out, entry.getTerm(), bytes, 0, bytes.length);
            } else {
                ValueCodec.writeEntry(writer.bytes(), entry);
            }
            index.add(entry, lastWrite, offset, writer.rows().size() - offset);
        }
        noteAppended(wasBelowFloor, knownCommitted);
    }

    /// Any other write may change what the tail was opened on: the term, the fences or the log's end.
    private void beginWrite() {
        tail.close();
        indexTail();
        lastWrite = writer.begin();
    }

    private void noteAppended(boolean wasBelowFloor, long knownCommitted) {
        if (wasBelowFloor) {
            lastCatchingUp = lastWrite;
        }
        recordedAt = Math.min(recordedAt, index().last());
        if (!hasRecordedMembers() && knownCommitted >= index().origin()) {
            Configuration known = index().membersAt(Math.min(knownCommitted, index().last()));
            long at = index().last();
            whenDurable(() -> record(known, at));
        }
    }

    private void record(Configuration members, long at) {
        if (members.index() != recorded.index()) {
            recordedBefore = recorded;
            recordedAt = Math.min(at, index().last());
        }
        recorded = members;
    }

    /// Replaces the log with a point that the durable state has reached.
    void reset(HardState next, SnapshotMetadata point) {
        hardState = next;
        boolean wasBelowFloor = isBelowFloor();
        index().reset(point);
        committed = point.index();
        recordedAt = Math.min(recordedAt, committed);
        resets++;
        writeBase(RecordKind.RESET, point);
        if (wasBelowFloor) {
            lastCatchingUp = lastWrite;
        }
        whenDurable(() -> record(point.members(), 0));
    }

    /// Writes again all that a restart needs, apart from the entries after the point.
    void rebase(SnapshotMetadata point) {
        writeBase(RecordKind.BASE, point);
    }

    private void writeBase(RecordKind kind, SnapshotMetadata point) {
        base = point;
        beginWrite();
        hardState.write(RecordKind.HARD_STATE.begin(writer.bytes(), group));
        ValueCodec.writePoint(kind.begin(writer.bytes(), group), point);
    }

    /// Stops tracking entries that were trimmed from the shared log.
    void forgetBelow(long position) {
        long gone = Math.min(index().lastBelow(position), base.index());
        if (gone > index().origin()) {
            index().moveOrigin(index().pointAt(gone));
        }
    }
}
