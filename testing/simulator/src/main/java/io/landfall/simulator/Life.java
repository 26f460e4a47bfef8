package io.landfall.simulator;

import io.landfall.simulator.world.World;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What befalls one seed's cluster besides the faults of its [Plan].
///
/// @param turnover how many founders at a time the operator replaces until none is left, or 0. The faults then
///     begin a second time
/// @param disaster what ends its life, if anything
/// @param lateWaking the chance that a loop waits for milliseconds before it gets a core
record Life(int turnover, Disaster.@Nullable Kind disaster, double lateWaking) {
    private static final int MOST_FOUNDERS_REPLACED = 10;

    static Life draw(World world, Plan plan, double chanceOfDisaster) {
        return new Life(
                plan.nodes() <= MOST_FOUNDERS_REPLACED && world.chance(0.12) ? world.pick(List.of(2, 5, 5)) : 0,
                world.chance(chanceOfDisaster) ? world.pick(List.of(Disaster.Kind.values())) : null,
                world.pick(List.of(0.01, 0.01, 0.2)));
    }
}
