package io.landfall.replication.member;

/// The last entry of a log, which decides whether it is as up to date as another.
record LogEnd(int term, long index) {
    static final LogEnd EMPTY = new LogEnd(0, 0);

    /// Above every log. It is the floor of a member that has yet to learn what it lost.
    static final LogEnd UNKNOWN = new LogEnd(Integer.MAX_VALUE, 0);

    boolean isBelow(LogEnd other) {
        return term != other.term ? term < other.term : index < other.index;
    }

    LogEnd max(LogEnd other) {
        return isBelow(other) ? other : this;
    }
}
