package io.landfall.replication.member;

import static io.landfall.replication.member.ScriptedGroup.FOUNDERS;
import static io.landfall.replication.member.ScriptedGroup.OTHERS_RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.Groups;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/// The birth names no run of the member, so only the runs that its peers have seen can show that it lost a disk.
class UnnamedFounderTest {
    private static final Groups.Birth BIRTH = new Groups.Birth(
            FOUNDERS, List.of(NodeIncarnation.NONE, OTHERS_RUN, OTHERS_RUN, OTHERS_RUN, OTHERS_RUN), true);

    private final ScriptedGroup group = new ScriptedGroup(_ -> BIRTH);

    @Test
    void itHasLostDataIfAnEarlierDiskHadTheSameNumber() {
        assertThat(hasLostDataAfterARebootIfPeersSaw(group.run() ^ 1)).isTrue();
    }

    @Test
    void itHasLostNothingByARebootAlone() {
        assertThat(hasLostDataAfterARebootIfPeersSaw(group.run())).isFalse();
    }

    private boolean hasLostDataAfterARebootIfPeersSaw(long earlierRun) {
        group.runFor(Duration.ofSeconds(1));
        group.restartAfterAPowerCut();
        group.runFor(Duration.ofSeconds(1));
        Fences seen = Fences.NONE.withRun(0, earlierRun).withRun(0, group.run());
        group.tell(1, OTHERS_RUN, new ControlMessage.Ask(1, 0, true, BIRTH, LogEnd.EMPTY), seen);
        return group.lastSent(ControlMessage.Answer.class).lostData();
    }
}
