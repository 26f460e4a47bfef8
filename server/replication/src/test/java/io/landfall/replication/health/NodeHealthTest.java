package io.landfall.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// The node is the last of five.
class NodeHealthTest {
    private final NodeHealth health = new NodeHealth(4, () -> {});
    private final Map<Integer, PeerHealth> peers = new HashMap<>();
    private final Map<Integer, Symptom> shunnedPeers = new HashMap<>();
    private boolean isGathered;
    private long now;

    @Test
    void oneThatIsLateInAnOverloadKeepsItsLeadersUntilTheOthersHaveRoom() {
        pass(100, Symptom.LATE, 0.8, 0.8f);
        assertThat(health.shunned()).isNull();
        pass(1, Symptom.LATE, 0.8, 0.4f);
        assertThat(health.shunned()).isEqualTo(Symptom.LATE);
    }

    @Test
    void aGatheredLeaderThatIsLateIsSickUnlessItIsFull() {
        isGathered = true;
        pass(100, Symptom.LATE, 0.95, 0.1f);
        assertThat(health.shunned()).isNull();
        pass(1, Symptom.LATE, 0.8, 0.1f);
        assertThat(health.shunned()).isEqualTo(Symptom.LATE);
    }

    @Test
    void aSickNodeTakesThePlaceOfAnEarlierBuildThatIsShunnedForStealWhateverTheLoad() {
        shunnedPeers.putAll(Map.of(0, Symptom.STEAL, 1, Symptom.STEAL));
        pass(1, Symptom.LOSSY, 0.9, 0.9f);
        assertThat(health.shunned()).isEqualTo(Symptom.LOSSY);
        pass(100, Symptom.LOSSY, 0.9, 0.9f);
        assertThat(health.shunned()).isEqualTo(Symptom.LOSSY);
    }

    /// Three of its peers make the accusation.
    private void pass(int ticks, @Nullable Symptom accusation, double strain, float strainOfPeers) {
        for (long end = now + ticks; now < end; now++) {
            for (int node = 0; node < 4; node++) {
                PeerHealth peer = peers.computeIfAbsent(node, _ -> new PeerHealth());
                var report = new Probe.Report(true, shunnedPeers.get(node), false, DiskHealth.IDLE, List.of());
                peer.heard(new Probe.Ping(new Probe.Stamp(1, now, 0), report, node < 3 ? accusation : null, 0));
                peer.heard(new MachineLoad(strainOfPeers, 0));
            }
            health.review(now, false, strain, isGathered, peers);
        }
    }
}
