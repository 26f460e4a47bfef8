package io.landfall.server.process;

import io.landfall.api.Part;
import io.landfall.core.model.Ticket;
import java.util.List;
import java.util.SortedMap;

/// What a stopped node knows of the transactions that were under way. No one copy can tell how they ended.
public sealed interface UnderWay {
    /// The file speaks for the whole of a group's copy, whose log ended here. So a ticket that it lacks is not open.
    record Group(int group, int term, long index) implements UnderWay {}

    /// A part that has not landed in this copy of its collection.
    record Staged(Ticket ticket, String id, boolean atomic, boolean revoked, Part part) implements UnderWay {}

    /// How the ticket's part ended in this copy of its collection.
    record Receipt(Ticket ticket, boolean committed) implements UnderWay {}

    /// A copy of the ticket's shard has its BEGIN, and no outcome.
    record Begun(Ticket ticket, Group shard, List<Integer> collections) implements UnderWay {}

    /// A copy of the ticket's shard has an outcome for its ID.
    ///
    /// @param revisions of the parts that landed, by group
    record Ended(Ticket ticket, Group shard, SortedMap<Integer, Long> revisions) implements UnderWay {}

    /// A copy of the ticket's shard has neither.
    record Unknown(Ticket ticket, Group shard) implements UnderWay {}
}
