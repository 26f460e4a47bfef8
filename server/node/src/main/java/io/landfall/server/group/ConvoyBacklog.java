package io.landfall.server.group;

import java.util.List;
import java.util.stream.Stream;

/// What convoys have left unfinished in some of a node's members, whether those lead or follow.
///
/// @param holding how many of them hold a share
/// @param pastRecords their records of convoys that are over
public record ConvoyBacklog(int holding, int pastRecords, List<ConvoyEnds.Wait> waits) {
    static final ConvoyBacklog NONE = new ConvoyBacklog(0, 0, List.of());

    ConvoyBacklog and(ConvoyBacklog other) {
        return other.equals(NONE)
                ? this
                : new ConvoyBacklog(
                        holding + other.holding,
                        pastRecords + other.pastRecords,
                        Stream.concat(waits.stream(), other.waits.stream()).toList());
    }
}
