package io.landfall.core.runtime;

import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.Roster;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// What a group remembers of each convoy that it has joined, until every group of that one has its end.
final class ConvoyRecords {
    /// Apart from the marks, since it is long and seldom changes.
    private static final Bytes ROSTERS_ROW = Bytes.of("convoy rosters");

    private static final Bytes MARKS_ROW = Bytes.of("convoys");

    static final class Record {
        final Roster roster;

        /// Every block through this one counts. It never falls.
        private long mark;

        /// Whether the mark is the end.
        private boolean ended;

        /// The groups that it does without; see [io.landfall.core.model.ConvoyEnd].
        private List<Integer> without = List.of();

        private Record(Roster roster) {
            this.roster = roster;
        }

        long mark() {
            return mark;
        }

        Set<Integer> without() {
            return Set.copyOf(without);
        }

        boolean hasEnded() {
            return ended;
        }
    }

    private final List<Record> records = new ArrayList<>(0);

    /// That of the last JOIN, until its end. Shares and marks belong to it.
    private @Nullable Record current;

    private boolean rostersChanged;
    private boolean marksChanged;

    ConvoyRecords(GroupRows.View saved) {
        byte[] rosters = saved.get(GroupRows.Table.STATE, ROSTERS_ROW.array());
        byte[] marks = rosters == null ? null : saved.get(GroupRows.Table.STATE, MARKS_ROW.array());
        if (rosters == null || marks == null) {
            return;
        }
        Decoder in = new Decoder(marks);
        for (Roster roster : new Decoder(rosters).list(Roster::read)) {
            Record record = new Record(roster);
            record.mark = in.number();
            record.ended = in.flag();
            record.without = in.integers();
            records.add(record);
        }
        current = in.flag() ? records.getLast() : null;
    }

    @Nullable
    Record current() {
        return current;
    }

    @Nullable
    Record find(ConvoyId convoy) {
        for (Record record : records) {
            if (record.roster.id().equals(convoy)) {
                return record;
            }
        }
        return null;
    }

    List<Roster> rosters() {
        return records.isEmpty()
                ? List.of()
                : records.stream().map(record -> record.roster).toList();
    }

    void join(Roster roster) {
        current = new Record(roster);
        records.add(current);
        rostersChanged = true;
        marksChanged = true;
    }

    /// Says whether that was news.
    boolean raiseMark(Record record, long settled) {
        if (record.ended || settled <= record.mark) {
            return false;
        }
        record.mark = settled;
        marksChanged = true;
        return true;
    }

    /// An end that contradicts this member means that committed entries were lost, so the member must not go on.
    void end(Record record, long lastBlock) {
        if (record.ended ? lastBlock != record.mark : lastBlock < record.mark) {
            throw new IllegalStateException("convoy " + record.roster.id() + " is said to end at block " + lastBlock
                    + ", but this member has applied it through " + record.mark);
        }
        record.mark = lastBlock;
        record.ended = true;
        current = record.equals(current) ? null : current;
        marksChanged = true;
    }

    void doWithout(Record record, List<Integer> groups) {
        record.without = groups;
        marksChanged = true;
    }

    void forget(Record record) {
        if (!record.ended) {
            throw new IllegalStateException("convoy " + record.roster.id() + " is forgotten before its end");
        }
        records.remove(record);
        rostersChanged = true;
        marksChanged = true;
    }

    boolean hasUnsaved() {
        return marksChanged;
    }

    Consumer<GroupRows.Writer> takeUnsaved() {
        Consumer<GroupRows.Writer> writes = _ -> {};
        if (rostersChanged) {
            writes = writes.andThen(save(ROSTERS_ROW, new Encoder().list(rosters(), Roster::write)));
        }
        if (marksChanged) {
            Encoder marks = new Encoder();
            records.forEach(
                    record -> marks.number(record.mark).flag(record.ended).integers(record.without));
            writes = writes.andThen(save(MARKS_ROW, marks.flag(current != null)));
        }
        rostersChanged = false;
        marksChanged = false;
        return writes;
    }

    private Consumer<GroupRows.Writer> save(Bytes row, Encoder value) {
        return records.isEmpty()
                ? rows -> rows.delete(GroupRows.Table.STATE, row.array())
                : rows -> rows.put(GroupRows.Table.STATE, row.array(), value);
    }
}
