package io.landfall.replication.member;

/// What [io.landfall.replication.Groups#counters] counts, under these names in lower case.
enum Event {
    ELECTIONS_WON,
    LEADERS_TIMED_OUT,
    LEADERS_DISCONNECTED,
    QUORUMS_LOST,
    DISKS_STALLED,
    HANDOVERS,
    CATCH_UPS_BY_LOG,
    CATCH_UPS_BY_COPY,
    CATCH_UPS_BY_OWN_STATE,
    COPIES_ABANDONED,
    COPIES_OUTRUN,
    UNREADABLE_BLOCKS,
    REJOINS,
    COLD_STARTS,
    FLOORS_LOWERED,
    VOTES_BARRED_BY_FLOOR,
    LOGS_DISCARDED,
    MEMBERSHIP_CHANGES,
    MEMBERS_RETIRED,
    CHECKPOINTS,
    MALFORMED_MESSAGES
}
