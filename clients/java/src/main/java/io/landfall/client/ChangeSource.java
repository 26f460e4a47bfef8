package io.landfall.client;

import io.landfall.api.ChangesResponse;
import java.util.ArrayList;
import java.util.List;

/**
 * Which cluster a revision of one collection is from, when a follower gives the number alone. Two clusters give out the
 * same numbers, so a second cluster is named only for the exact position of a follower that was refused and began anew.
 */
final class ChangeSource {
    /** Sent as the source of a revision that could be from either of two clusters, so that each refuses it. */
    private static final String SEVERAL = "(several)";

    private static final int MAX_POSITIONS = 1024;

    private record Position(long revision, String cluster, boolean followed) {}

    private final List<Position> recovered = new ArrayList<>();
    private String cluster;
    private String replacement = "";

    ChangeSource(String cluster) {
        this.cluster = cluster;
    }

    synchronized String clusterOf(long revision) {
        return recovered.stream()
                .filter(position -> position.revision() == revision)
                .map(Position::cluster)
                .findFirst()
                .orElse(cluster);
    }

    synchronized void onPage(long after, ChangesResponse page) {
        if (!cluster.equals(page.getCluster())) {
            cluster = SEVERAL;
        }
        if (recovered.remove(new Position(after, page.getCluster(), false))) {
            replacement = "";
        } else if (!recovered.remove(new Position(after, page.getCluster(), true))) {
            return;
        }
        int count = page.getChangesCount();
        long last = count == 0 ? after : page.getChanges(count - 1).getRevision();
        recovered.add(new Position(last, page.getCluster(), true));
    }

    synchronized void onRefusal(String by) {
        replacement = by.equals(cluster) ? "" : by;
        recovered.removeIf(position -> !position.cluster().equals(by));
    }

    /** The cluster that has refused a follower which has yet to begin anew. Empty if there is none. */
    synchronized String replacement() {
        return replacement;
    }

    /** @param from the {@link #replacement} from before the revision was asked for, which cannot be a later cluster */
    synchronized void onStartingPoint(long revision, String from) {
        recovered.add(new Position(revision, from, false));
        if (recovered.size() > MAX_POSITIONS) {
            recovered.remove(0);
        }
    }
}
