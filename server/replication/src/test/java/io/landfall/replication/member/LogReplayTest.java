package io.landfall.replication.member;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.replication.Groups;
import io.landfall.replication.loop.Halt;
import io.microraft.model.log.LogEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogReplayTest {
    private static final int GROUP = 7;
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2);

    private final ByteBuf records = Unpooled.buffer();

    @Test
    void aLogTrimmedAmongEntriesThatACheckpointWroteAgainIsWhole() {
        entries(1, 44, 45);
        base(40);
        entries(1, 41, 45);
        LogReplay.Found found = replay();
        assertThat(found.isWhole()).isTrue();
        assertThat(found.entries).extracting(LogEntry::getIndex).containsExactly(41L, 42L, 43L, 44L, 45L);
    }

    @Test
    void aLogThatLacksEntriesAfterItsBaseIsNotWhole() {
        entries(1, 44, 45);
        base(40);
        assertThat(replay().isWhole()).isFalse();
    }

    @Test
    void anEntryReplacesAllFromItsIndexOn() {
        base(40);
        entries(1, 41, 45);
        entries(2, 43, 43);
        LogReplay.Found found = replay();
        assertThat(found.index.end()).isEqualTo(new LogEnd(2, 43));
        assertThat(found.entries).extracting(LogEntry::getTerm).containsExactly(1, 1, 2);
    }

    @Test
    void theFirstEntriesOfAGroupCanBeReplacedAlsoIfItsFirstBaseIsTrimmed() {
        entries(1, 1, 3);
        entries(2, 2, 2);
        entries(3, 1, 2);
        base(0);
        LogReplay.Found found = replay();
        assertThat(found.isWhole()).isTrue();
        assertThat(found.index.end()).isEqualTo(new LogEnd(3, 2));
        assertThat(found.index.latestMembers().voters()).isEqualTo(FOUNDERS);
    }

    @Test
    void aLogThatTheHeapCannotHoldIsRefusedInWords() {
        LogReplay replay = new LogReplay(100_000);
        Halt.throwing(_ -> {}, () -> {
            for (long last = 100; last <= 3_000; last += 100) {
                entries(1, last - 99, last);
                base(last);
                replay.read(last, records);
            }
            assertThatThrownBy(() -> {
                        for (long last = 3_100; last <= 5_000; last += 100) {
                            entries(1, last - 99, last);
                            replay.read(last, records);
                        }
                        entries(1, 5_001, 8_000);
                        replay.read(8_000, records);
                    })
                    .as("the entries after the base take far more than their index")
                    .hasMessageContaining("heap is too small for the log");
        });
    }

    private void entries(int term, long first, long last) {
        for (long index = first; index <= last; index++) {
            ValueCodec.writeLong(RecordKind.ENTRY.begin(records, GROUP), index);
            ValueCodec.writeLong(records, index);
            ValueCodec.writeEntry(
                    records,
                    RaftMessageCodec.MODELS
                            .createLogEntryBuilder()
                            .setIndex(index)
                            .setTerm(term)
                            .setOperation(ValueCodec.EMPTY)
                            .build());
        }
    }

    private void base(long index) {
        HardState.blank(new Groups.Birth(FOUNDERS, List.of(1L, 1L, 1L), true))
                .write(RecordKind.HARD_STATE.begin(records, GROUP));
        ValueCodec.writePoint(
                RecordKind.BASE.begin(records, GROUP),
                new SnapshotMetadata(index, 1, Configuration.founding(FOUNDERS)));
    }

    private LogReplay.Found replay() {
        LogReplay replay = new LogReplay();
        replay.read(0, records);
        return requireNonNull(replay.groups().get(GROUP));
    }
}
