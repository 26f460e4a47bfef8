package io.landfall.replication.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.replication.log.FileSharedLog;
import io.landfall.replication.log.SharedLog;
import io.landfall.replication.loop.Halt;
import io.landfall.replication.member.NodeIncarnation;
import io.landfall.replication.solo.NoPeers;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A process that has logged something since its replay, before any peer has called it.
class LogRemindersTest {
    private static final int PEER = 3;

    private final LogReminders reminders = new LogReminders();
    private final SharedLog log;
    private final NodeIncarnation run;
    private final LogMark replayed;

    LogRemindersTest(@TempDir Path folder) throws IOException {
        Random random = new Random(1);
        log = FileSharedLog.openAlone(folder, 1 << 20);
        run = new NodeIncarnation(
                log,
                log.replay((_, _) -> {}),
                new NodeIncarnation.Saved(NodeIncarnation.NONE, List.of(), List.of()),
                NodeIncarnation.draw(random),
                new NoPeers(),
                random);
        reminders.judgeBy(run::requireNotBehind);
        replayed = run.mark();
        logMore();
    }

    @AfterEach
    void close() {
        log.close();
    }

    @Test
    void whatItHasLoggedSinceDoesNotMakeUpForAnEarlierProcess() {
        LogMark lost = new LogMark(replayed.run(), replayed.end() + 1);
        assertThat(run.mark().isBeyond(lost)).isTrue();

        assertThat(stopsAtHello(PEER, lost)).isTrue();
    }

    @Test
    void aMarkThatItHasToldItselfNeverStopsIt() {
        assertThat(stopsAtHello(PEER, replayed)).isFalse();
        assertThat(stopsAtHello(PEER, run.mark())).isFalse();

        assertThat(stopsAtHello(PEER + 1, null)).isFalse();
        assertThat(stopsAtHello(PEER + 1, run.mark())).isFalse();
    }

    @Test
    void itTellsAPeerNoMarkBeforeThatPeersFirstHello() {
        assertThat(reminders.mayTell(PEER)).isFalse();
        assertThat(stopsAtHello(PEER, null)).isFalse();

        assertThat(reminders.mayTell(PEER)).isTrue();
        assertThat(reminders.mayTell(PEER + 1)).isFalse();
    }

    @Test
    void aLaterHelloStopsItOnlyBeyondItsPresentEndInTheSameRun() {
        assertThat(stopsAtHello(PEER, new LogMark(replayed.run() - 1, Long.MAX_VALUE)))
                .isFalse();
        assertThat(stopsAtHello(PEER, new LogMark(replayed.run(), log.end() + 1)))
                .isTrue();
    }

    /// See "One machine that is restored from a snapshot of its memory" among the known issues.
    @Test
    void knownIssueAProcessThatWasRestoredAsItRanCanOutgrowItsMark() {
        assertThat(stopsAtHello(PEER, replayed)).isFalse();
        LogMark lost = new LogMark(replayed.run(), log.end() + 1);
        logMore();

        boolean stops = stopsAtHello(PEER, lost);

        assertThatThrownBy(() -> assertThat(stops).isTrue()).isInstanceOf(AssertionError.class);
    }

    private void logMore() {
        CompletableFuture<Long> durable = new CompletableFuture<>();
        log.append(Unpooled.wrappedBuffer(new byte[100]), durable::complete);
        var _ = durable.join();
    }

    private boolean stopsAtHello(int peer, @Nullable LogMark mark) {
        List<Halt.Halted> halts = new ArrayList<>();
        try {
            Halt.throwing(halts::add, () -> reminders.remindedBy(peer, mark));
        } catch (Halt.Halted halted) {
            assertThat(halted).hasMessageContaining("a peer remembers more of its log");
        }
        return !halts.isEmpty();
    }
}
