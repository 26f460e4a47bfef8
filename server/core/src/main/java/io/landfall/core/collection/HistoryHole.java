package io.landfall.core.collection;

/// Ends a read of the history at revisions that are not pruned, and that the rows lack in whole or in part.
final class HistoryHole extends RuntimeException {
    final long first;
    final long last;

    HistoryHole(long first, long last) {
        super("the rows lack revisions " + first + " to " + last);
        this.first = first;
        this.last = last;
    }
}
