package io.landfall.simulator;

import io.landfall.api.PreferLeadersRequest;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.List;

/// An operator who keeps changing where leaders should live.
record ZonePreferrer(World world, SimulatedCluster cluster, Diary diary) {
    private static final List<List<String>> CHOICES =
            List.of(List.of(), List.of("z0"), List.of("z1"), List.of("z2"), List.of("z1", "z2"));

    void start(SimulatedWorkload workload) {
        world.after(world.nanosBetween(Duration.ofMillis(200), Duration.ofSeconds(4)), () -> {
            if (!workload.hasStopped()) {
                if (!cluster.running().isEmpty()) {
                    prefer(world.pick(cluster.running()), world.pick(CHOICES));
                }
                start(workload);
            }
        });
    }

    private void prefer(Host host, List<String> zones) {
        diary.note("leaders prefer " + zones);
        host.machine.process().after(0, () -> {
            var _ = host.nodeService()
                    .preferLeaders(
                            PreferLeadersRequest.newBuilder().addAllZones(zones).build());
        });
    }
}
