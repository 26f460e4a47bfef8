package io.landfall.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.message.AppendEntriesSuccessResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// The leader of term 4 has committed an entry of term 2, and the member's state has saved it. The member then crashed
/// before its log had that entry or that term. The leader of term 3 has another entry in that place.
class StateAheadOfLogTest {
    private final ScriptedGroup group = ScriptedGroup.born();

    @BeforeEach
    void crash() {
        group.savedState = new LogEnd(2, 1);
        group.restart();
    }

    @Test
    void aDeposedLeaderIsNeitherFollowedNorTakenForAFork() {
        group.tellEntries(3, LogEnd.EMPTY, 0, ValueCodec.EMPTY);

        assertThat(group.count(RaftEvent.FORKS_FOUND)).isZero();
        assertThat(group.status().catchingUp()).isFalse();
        assertThat(group.sent(AppendEntriesSuccessResponse.class)).isEmpty();
    }

    @Test
    void aLeaderThatHasCommittedTheOtherEntryIsAFork() {
        group.tellEntries(3, LogEnd.EMPTY, 1, ValueCodec.EMPTY);

        assertThat(group.count(RaftEvent.FORKS_FOUND)).isOne();
    }
}
