package io.landfall.replication.member;

/// Limits how many of a loop's members do one kind of background work at a time.
final class BackgroundSlots {
    private int free;

    BackgroundSlots(int count) {
        free = count;
    }

    boolean take() {
        if (free == 0) {
            return false;
        }
        free--;
        return true;
    }

    void release() {
        free++;
    }
}
