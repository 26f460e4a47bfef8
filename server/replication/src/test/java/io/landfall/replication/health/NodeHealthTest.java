package io.landfall.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// The node is the last of five, which are all busy.
class NodeHealthTest {
    private static final MachineLoad BUSY = new MachineLoad(0.8f, 0.02f);

    private final NodeHealth health = new NodeHealth(4, () -> {});
    private final Map<Integer, PeerHealth> peers = new HashMap<>();
    private final Map<Integer, Symptom> shunnedPeers = new HashMap<>();
    private final Map<Integer, MachineLoad> loads = new HashMap<>();
    private double pressure = 0.8;
    private long now;

    @BeforeEach
    void warmUp() {
        pass(200, null, 0);
    }

    @Test
    void oneThatIsLateIsSickWhateverTheLoad() {
        pass(1, Symptom.LATE, 0);
        assertThat(health.shunned()).isEqualTo(Symptom.LATE);
    }

    @Test
    void oneThatAloneLosesMuchOfItsCpuStepsBackUntilItHasRested() {
        pass(100, null, 0.1);
        assertThat(health.shunned()).isNull();
        pass(30, null, 0.25);
        assertThat(health.shunned()).isEqualTo(Symptom.STEAL);
        pressure = 0;
        pass(1000, null, 0.25);
        pass(199, null, 0);
        assertThat(health.shunned()).isEqualTo(Symptom.STEAL);
        pass(1, null, 0);
        assertThat(health.shunned()).isNull();
    }

    @Test
    void theFirstOfAHostsNodesToNoticeALossWaitsForTheOthers() {
        pass(20, null, 0.5);
        IntStream.range(0, 4).forEach(node -> loads.put(node, new MachineLoad(0.8f, 0.5f)));
        pass(100, null, 0.5);
        assertThat(health.shunned()).isNull();
    }

    @Test
    void oneThatHasTimeToSpareMayLoseIt() {
        pressure = 0.45;
        pass(100, null, 0.5);
        assertThat(health.shunned()).isNull();
    }

    @Test
    void itGoesOnLeadingWhileAPeerLosesAsMuchOrLeadsNothing() {
        for (MachineLoad load : List.of(new MachineLoad(0.8f, 0.2f), new MachineLoad(0.1f, 0), MachineLoad.UNKNOWN)) {
            loads.put(2, load);
            pass(100, null, 0.3);
        }
        loads.clear();
        shunnedPeers.put(1, Symptom.STEAL);
        pass(100, null, 0.9);
        assertThat(health.shunned()).isNull();
    }

    @Test
    void aSickNodeTakesThePlaceOfOneThatIsShunnedForSteal() {
        shunnedPeers.putAll(Map.of(0, Symptom.STEAL, 1, Symptom.STEAL));
        pass(1, Symptom.LOSSY, 0);
        assertThat(health.shunned()).isEqualTo(Symptom.LOSSY);
        pass(100, Symptom.LOSSY, 0);
        assertThat(health.shunned()).isEqualTo(Symptom.LOSSY);
    }

    @Test
    void andThatOneGivesItUpAtOnce() {
        pass(30, null, 0.25);
        assertThat(health.shunned()).isEqualTo(Symptom.STEAL);
        shunnedPeers.putAll(Map.of(0, Symptom.LOSSY, 1, Symptom.LATE));
        pass(1, null, 0.25);
        assertThat(health.shunned()).isNull();
    }

    /// Three of its peers make the accusation.
    private void pass(int ticks, @Nullable Symptom accusation, double stolen) {
        for (long end = now + ticks; now < end; now++) {
            for (int node = 0; node < 4; node++) {
                PeerHealth peer = peers.computeIfAbsent(node, _ -> new PeerHealth());
                var report = new Probe.Report(true, shunnedPeers.get(node), false, DiskHealth.IDLE, List.of());
                peer.heard(new Probe.Ping(new Probe.Stamp(1, now), report, node < 3 ? accusation : null, 0));
                peer.tick();
                peer.heard(loads.getOrDefault(node, BUSY));
            }
            health.review(now, false, stolen, pressure, peers);
        }
    }
}
