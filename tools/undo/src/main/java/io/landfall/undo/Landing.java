package io.landfall.undo;

import com.google.protobuf.Timestamp;
import io.landfall.api.Change;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.api.Write;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// All that one name wrote, with its repairs if it was a partial.
///
/// @param swept the collections in which it deleted a range, even an empty one
record Landing(List<Outcome> outcomes, Map<Key, Written> writes, Set<String> swept) {
    /// @param write as the changes give it in detail
    record Written(long revision, String transaction, Write write) {}

    /// That of the name, and then those of its repairs. Throws a [Refusal] unless it has landed for good.
    static List<Outcome> outcomes(ClusterCalls cluster, String name) {
        List<Outcome> outcomes = new ArrayList<>(List.of(landedAttempt(cluster, name)));
        while (outcomes.getLast().getClosure().hasRepair()) {
            outcomes.add(landedAttempt(
                    cluster, Names.of(outcomes.getLast().getClosure().getRepair())));
        }
        if (outcomes.getLast().getPartsList().stream().anyMatch(part -> part.getState() == PartOutcome.State.UNKNOWN)) {
            throw new Refusal("nobody knows what it wrote in a collection that was given up");
        }
        if (outcomes.getLast().getOutcome() == Outcome.Kind.PARTIAL
                && !outcomes.getLast().hasClosure()) {
            throw new Refusal(outcomes.getLast().getId() + " is an open partial. Repair or acknowledge it first");
        }
        return outcomes;
    }

    /// Throws a [Refusal] unless the changes tell all that these did.
    static Landing load(ClusterCalls cluster, String clusterId, List<Outcome> outcomes) {
        Landing landing = new Landing(outcomes, new LinkedHashMap<>(), new TreeSet<>());
        for (Outcome outcome : outcomes) {
            partsThatWrote(outcome)
                    .forEach(part ->
                            landing.add(part.getCollection(), changeOf(cluster, clusterId, outcome.getId(), part)));
        }
        if (landing.writes.isEmpty() && landing.swept.isEmpty()) {
            throw new Refusal("it wrote no key");
        }
        return landing;
    }

    static Set<String> collectionsOf(List<Outcome> outcomes) {
        return outcomes.stream()
                .flatMap(Landing::partsThatWrote)
                .map(PartOutcome::getCollection)
                .collect(Collectors.toSet());
    }

    private static Stream<PartOutcome> partsThatWrote(Outcome outcome) {
        return outcome.getPartsList().stream()
                .filter(part -> part.getState() == PartOutcome.State.LANDED && part.getRevision() != 0);
    }

    String name() {
        return Names.of(outcomes.getFirst().getId());
    }

    Instant time() {
        Timestamp time = outcomes.getFirst().getTime();
        return Instant.ofEpochSecond(time.getSeconds(), time.getNanos());
    }

    private static Outcome landedAttempt(ClusterCalls cluster, String name) {
        Outcome first = cluster.lookUp(name).orElseThrow(() -> new Refusal("the cluster knows no such transaction"));
        Fate fate = first.getFate();
        Outcome deciding = fate.hasOutcome() ? fate.getOutcome() : first;
        return switch (fate.getState()) {
            case COMMITTED, PARTIAL ->
                Optional.of(deciding)
                        .filter(known -> !known.getWithoutRevisions())
                        .or(() -> cluster.lookUp(fate.getAttempt()))
                        .filter(known -> !known.getWithoutRevisions())
                        .orElseThrow(() -> new Refusal(
                                "it is still landing. Try again, unless one of its collections was given up"));
            case DECLINED -> throw new Refusal("it was declined, and wrote nothing");
            case LOST ->
                throw new Refusal(
                        fate.getAttemptsList().stream().anyMatch(each -> each.getReason() == Reason.UNDONE)
                                ? "a restore has already undone it"
                                : "it has not landed");
            case WITHHELD -> throw new Refusal("this token may not read its collections");
            case PENDING, STATE_UNSPECIFIED, UNRECOGNIZED -> throw new Refusal("it has no outcome yet. Try again");
        };
    }

    private static Change changeOf(ClusterCalls cluster, String clusterId, String id, PartOutcome part) {
        String collection = part.getCollection();
        List<Change> page;
        try {
            page = cluster.changes(ChangesRequest.newBuilder()
                            .setCollection(collection)
                            .setCluster(clusterId)
                            .setAfter(part.getRevision() - 1)
                            .setLimit(1)
                            .setDetail(true)
                            .setFollowing(true)
                            .build())
                    .getChangesList();
        } catch (Refusal gone) {
            // A collection that is created again calls the changes of the one before it pruned.
            throw new Refusal("its change of " + collection + " cannot be read. The collection may have been dropped"
                    + " or restored since. The cluster says: " + gone.why());
        }
        if (page.isEmpty()
                || page.getFirst().getRevision() != part.getRevision()
                || !page.getFirst().getTransaction().equals(id)) {
            throw new Refusal("the collection " + collection + " that it wrote has been dropped or restored since");
        }
        Change change = page.getFirst();
        if (change.getDropped()) {
            throw new Refusal("it dropped " + collection + ". `landfall restore --collection` brings that back");
        }
        if (!change.getReversible()) {
            throw new Refusal("what it replaced in " + collection + " is not known exactly. It ended a key's expiry,"
                    + " or a key of it has been erased, or it landed before cluster version 16,"
                    + " or it deleted a key before version 17");
        }
        return change;
    }

    private void add(String collection, Change change) {
        if (change.getDeletedRangesCount() > 0) {
            swept.add(collection);
        }
        for (Write write : change.getWritesList()) {
            Key key = new Key(collection, write.getKey());
            writes.merge(key, new Written(change.getRevision(), change.getTransaction(), write), (first, repair) -> {
                if (!first.write.hasDelta() || !write.hasDelta()) {
                    throw new Refusal("both it and its repair wrote " + key);
                }
                long delta = first.write.getDelta() + write.getDelta();
                if (((first.write.getDelta() ^ delta) & (write.getDelta() ^ delta)) < 0) {
                    throw new Refusal("its adds to " + key + " pass 64 bits");
                }
                return new Written(
                        first.revision,
                        first.transaction,
                        first.write.toBuilder().setDelta(delta).build());
            });
        }
    }
}
