package io.landfall.server.auth;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.AdminCall;
import io.landfall.api.AuditResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditTrailTest {
    @Test
    void itKeepsTheLatestCallsWithoutAGapAndSaysThatOlderOnesAreGone(@TempDir Path folder) {
        AuditTrail trail = new AuditTrail(folder, 500);
        trail.add(call("0"));
        assertThat(trail.read().join().getTrimmed()).isFalse();
        IntStream.range(1, 100).forEach(i -> trail.add(call("" + i)));

        AuditResponse kept = trail.read().join();
        assertThat(kept.getTrimmed()).isTrue();
        assertThat(kept.getCallsCount()).isBetween(8, 30);
        assertThat(kept.getCallsList().stream().map(each -> Integer.valueOf(each.getRequest())))
                .isEqualTo(
                        IntStream.range(100 - kept.getCallsCount(), 100).boxed().toList());
    }

    @Test
    void aLineThatACrashCutShortIsCountedAndSpoilsNoOther(@TempDir Path folder) throws IOException {
        AuditTrail before = new AuditTrail(folder);
        before.add(call("a \"text\"\nof two lines"));
        var _ = before.read().join();
        Files.writeString(folder.resolve("audit.jsonl"), "\n{\"method\":\"Dr", APPEND);

        AuditTrail after = new AuditTrail(folder);
        after.add(call("next"));
        AuditResponse kept = after.read().join();
        assertThat(kept.getCallsList())
                .extracting(AdminCall::getRequest)
                .containsExactly("a \"text\"\nof two lines", "next");
        assertThat(kept.getMissing()).isEqualTo(1);
    }

    @Test
    void aCallThatCannotBeWrittenIsCounted(@TempDir Path folder) {
        AuditTrail trail = new AuditTrail(folder.resolve("gone"));
        trail.add(call("lost"));
        assertThat(trail.read().join().getMissing()).isEqualTo(1);
    }

    @Test
    void aLineThatWasCutShortIsDatedByItsNeighboursAndByTheRestart(@TempDir Path folder) throws IOException {
        AuditTrail before = new AuditTrail(folder, 1 << 20, Runnable::run);
        before.dateBy(() -> 1_000_000);
        before.add(call("first"));
        Files.writeString(folder.resolve("audit.jsonl"), "\n{\"method\":\"Dr", APPEND);
        AuditTrail after = new AuditTrail(folder, 1 << 20, Runnable::run);
        after.dateBy(() -> 9_000_000);
        assertThat(gapsOf(after)).singleElement().satisfies(gap -> {
            assertThat(gap.getFirst().getSeconds()).isEqualTo(1_000);
            assertThat(gap.getLast().getSeconds()).isBetween(8_000L, 9_000L);
        });

        after.add(call("next"));
        AuditTrail muchLater = new AuditTrail(folder, 1 << 20, Runnable::run);

        assertThat(gapsOf(muchLater))
                .extracting(gap -> gap.getLast().getSeconds())
                .containsExactly(9_000L);
    }

    @Test
    void callsThatCouldNotBeWrittenAreRememberedWithTheirTimesOnceTheDiskWorks(@TempDir Path parent)
            throws IOException {
        Path folder = parent.resolve("gone");
        AuditTrail trail = new AuditTrail(folder, 1 << 20, Runnable::run);
        for (long millis : new long[] {1_000_000, 2_000_000}) {
            trail.dateBy(() -> millis);
            trail.add(call("lost"));
        }
        Files.createDirectory(folder);
        trail.dateBy(() -> 3_000_000);
        trail.add(call("kept"));

        AuditResponse restarted = new AuditTrail(folder).read().join();

        assertThat(restarted.getCallsList()).extracting(AdminCall::getRequest).containsExactly("kept");
        assertThat(restarted.getGapsList())
                .map(gap -> gap.getCalls() + " from " + gap.getFirst().getSeconds() + " to "
                        + gap.getLast().getSeconds())
                .containsExactly("2 from 1000 to 2000");
    }

    /// See "A node can forget that it failed to record admin calls" among the known issues.
    @Test
    void knownIssueANodeThatStopsBeforeItsNextCallForgetsThem(@TempDir Path parent) throws IOException {
        Path folder = parent.resolve("gone");
        new AuditTrail(folder, 1 << 20, Runnable::run).add(call("lost"));
        Files.createDirectory(folder);

        assertThat(gapsOf(new AuditTrail(folder))).isEmpty();
    }

    private static List<AuditResponse.Gap> gapsOf(AuditTrail trail) {
        return trail.read().join().getGapsList();
    }

    @Test
    void noFloodPushesOutTheCallsOfOtherTokensOrTheOtherCallsOfItsOwn(@TempDir Path folder) {
        AuditTrail trail = new AuditTrail(folder, 4_000, Runnable::run);
        trail.add(call("").setBy("operator").setMethod("Revoke"));
        trail.add(call("").setBy("tenant").setMethod("DropCollection").setCollection("invoices"));
        for (int i = 0; i < 300; i++) {
            trail.add(call("").setBy("tenant").setMethod("Erase").setCollection("scratch"));
            trail.add(call("").setBy("other").setMethod("DropCollection").setCollection("c" + i));
        }

        AuditResponse kept = trail.read().join();
        assertThat(kept.getCallsCount()).isLessThan(150);
        assertThat(kept.getSampled()).isBetween(2, 30);
        assertThat(kept.getCalls(0).getMethod()).isEqualTo("Revoke");
        assertThat(kept.getCalls(1).getCollection()).isEqualTo("invoices");
    }

    @Test
    void whileTheDiskHangsAFloodIsCountedAndNotKeptAndOthersCallsStillAre(@TempDir Path folder) {
        List<Runnable> disk = new ArrayList<>();
        AuditTrail trail = new AuditTrail(folder, 1 << 20, disk::add);
        IntStream.range(0, 100_000).forEach(_ -> trail.add(call("").setBy("tenant")));
        trail.add(call("").setBy("operator"));
        var read = trail.read();

        assertThat(disk).hasSize(2);
        disk.forEach(Runnable::run);
        AuditResponse kept = read.join();
        assertThat(kept.getCallsCount()).isLessThan(AuditTrail.MOST_WAITING).isEqualTo(100_001 - kept.getMissing());
        assertThat(kept.getCallsList().getLast().getBy()).isEqualTo("operator");
    }

    @Test
    void repeatsOfOneDropDoNotHideAnotherOfTheSameToken(@TempDir Path folder) {
        List<Runnable> disk = new ArrayList<>();
        AuditTrail trail = new AuditTrail(folder, 1 << 20, disk::add);
        IntStream.range(0, 5_000)
                .forEach(_ -> trail.add(call("").setBy("tenant").setCollection("decoy")));
        trail.add(call("").setBy("tenant").setCollection("invoices"));
        var read = trail.read();

        disk.forEach(Runnable::run);
        assertThat(read.join().getCallsList().getLast().getCollection()).isEqualTo("invoices");
    }

    private static AdminCall.Builder call(String request) {
        return AdminCall.newBuilder().setMethod("Drain").setRequest(request);
    }
}
