package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Missed;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/// What a [Catalog] knows of the moves that have yet to end. It changes only while that catalog is being made.
public final class PendingMoves {
    /// @param version the one that the event made
    /// @param isCurrent whether the group's members are still those that were wanted then
    private record Recorded(Missed missed, int version, boolean isCurrent) {}

    /// Each with the members that it had when it last settled.
    private final Map<Integer, List<Integer>> unsettled = new TreeMap<>();

    private final Set<Integer> redirected = new TreeSet<>();
    private final Map<Integer, Recorded> recorded = new TreeMap<>();

    PendingMoves() {}

    void copy(PendingMoves earlier) {
        unsettled.putAll(earlier.unsettled);
        redirected.addAll(earlier.redirected);
        recorded.putAll(earlier.recorded);
    }

    void begin(int group, List<Integer> from) {
        if (unsettled.putIfAbsent(group, from) != null) {
            redirected.add(group);
        }
        recorded.computeIfPresent(
                group, (_, old) -> old.missed.kept().isEmpty() ? null : new Recorded(old.missed, old.version, false));
    }

    void settle(int group) {
        unsettled.remove(group);
        redirected.remove(group);
    }

    /// A record that only takes nodes off the unaware tells of no new change, so it stands in for the one before it.
    void record(Missed missed, int version) {
        recorded.merge(
                missed.group(),
                new Recorded(missed, version, true),
                (old, next) -> narrows(missed, old.missed) ? new Recorded(missed, old.version, old.isCurrent) : next);
    }

    private static boolean narrows(Missed next, Missed old) {
        return !old.kept().isEmpty()
                && !next.kept().isEmpty()
                && next.unaware().size() < old.unaware().size()
                && old.unaware().containsAll(next.unaware());
    }

    /// The groups whose members have changed since they last settled.
    List<Integer> unsettled() {
        return List.copyOf(unsettled.keySet());
    }

    /// The latest record for that group, or an empty one.
    public Missed missed(int group) {
        Recorded latest = recorded.get(group);
        return latest == null ? new Missed(group, List.of(), List.of()) : latest.missed;
    }

    /// Whether these voters are on record as having missed the group's present move. Another that had missed it
    /// too, and has since caught up, must be among the witnesses by now.
    public boolean hasRecorded(int group, List<Integer> unaware, List<Integer> voters) {
        Missed missed = missed(group);
        return isCurrent(group)
                && missed.unaware().containsAll(unaware)
                && (missed.kept().isEmpty()
                        || missed.unaware().stream()
                                .filter(node -> voters.contains(node) && !unaware.contains(node))
                                .allMatch(missed.kept()::contains));
    }

    /// The version that the group's latest record made, or 0.
    int versionOf(int group) {
        return recorded.get(group) instanceof Recorded latest ? latest.version : 0;
    }

    boolean isCurrent(int group) {
        return recorded.get(group) instanceof Recorded latest && latest.isCurrent;
    }

    public boolean isUnderWay(int group) {
        return unsettled.containsKey(group);
    }

    /// Whether only a move that is still under way can have placed the group on that node.
    public boolean isBringing(int group, int node) {
        List<Integer> from = unsettled.get(group);
        return from != null && !from.contains(node);
    }

    public boolean haveAllEnded() {
        return unsettled.isEmpty();
    }

    /// Whether the node may have missed a removal in the move under way. A move that is given other members
    /// before it has settled may drop its record, and then that can be any node.
    public boolean mayBeUnaware(int group, int node) {
        return redirected.contains(group) || missed(group).unaware().contains(node);
    }

    /// Whether a record that is later than that version keeps witnesses on the node's account.
    public boolean waitsFor(int node, int savedVersion) {
        return recorded.values().stream()
                .anyMatch(latest -> latest.version > savedVersion && latest.missed.keepsWitnessesFor(node));
    }

    Map<Integer, Missed> keepingByVersion() {
        Map<Integer, Missed> keeping = new TreeMap<>();
        recorded.values().stream()
                .filter(latest -> !latest.missed.kept().isEmpty())
                .forEach(latest -> keeping.put(latest.version, latest.missed));
        return keeping;
    }
}
