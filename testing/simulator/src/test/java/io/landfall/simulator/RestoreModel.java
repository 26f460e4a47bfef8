package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/// What a cluster must say of each attempt and key, by the manual. Its time counts the things that have happened.
///
/// Each attempt adds 1 to its collection's `n`. One that reserves also takes 1 from `free` until its key under `hold/`
/// expires. It may also put a key under `note/`, or delete that whole range.
final class RestoreModel {
    enum Notes {
        LEAVES,
        PUTS,
        CLEARS
    }

    enum Order {
        CREATE,
        DROP,
        ERASE_NOTES
    }

    /// What the operator has done to a collection.
    private record Done(Order order, String collection, int time) {}

    /// @param holdsForGood whether it puts a key that outlasts the test
    record Attempt(String id, String collection, boolean holdsForGood, Notes notes) {
        Attempt(String id, String collection) {
            this(id, collection, false, Notes.LEAVES);
        }

        String name() {
            return nameOf(id);
        }

        int number() {
            return id.equals(name()) ? 1 : Integer.parseInt(id.substring(name().length() + 1));
        }
    }

    private record Verdict(Attempt attempt, Outcome.Kind kind, Reason reason, int time) {
        boolean landed() {
            return kind != Outcome.Kind.LOST;
        }

        Verdict lostFor(Reason why) {
            return new Verdict(attempt, Outcome.Kind.LOST, why, time);
        }
    }

    private final Map<String, Verdict> verdicts = new LinkedHashMap<>();
    private final Map<String, Integer> acknowledgedAt = new HashMap<>();
    private final List<Done> orders = new ArrayList<>();
    private int now;

    /// Whether those that only end in a UUID have had one.
    boolean prefixedNamesExpire;

    /// Whether outcomes have ever had a retention.
    boolean namesExpire;

    static String nameOf(String id) {
        return id.replaceFirst("~[0-9]+$", "");
    }

    int now() {
        return now;
    }

    List<Attempt> attempts() {
        return verdicts.values().stream().map(Verdict::attempt).toList();
    }

    List<Attempt> undone() {
        return verdicts.values().stream()
                .filter(each -> each.reason == Reason.UNDONE)
                .map(Verdict::attempt)
                .toList();
    }

    List<String> partials() {
        return verdicts.values().stream()
                .filter(each -> each.kind == Outcome.Kind.PARTIAL)
                .map(each -> each.attempt.id)
                .toList();
    }

    boolean knows(String id) {
        return verdicts.containsKey(id);
    }

    /// Why this unused attempt must be lost. If there is no reason, it must land.
    Set<Reason> obstaclesTo(Attempt unused) {
        Set<Reason> ofItsName = obstaclesTo(unused.name());
        boolean isShutOut = !unused.name().endsWith("~repair")
                && undone().stream()
                        .anyMatch(each -> each.name().equals(unused.name()) && each.number() > unused.number());
        return ofItsName.isEmpty() && isShutOut ? Set.of(Reason.OTHER_ATTEMPT) : ofItsName;
    }

    /// Why every new attempt of that name must be lost.
    Set<Reason> obstaclesTo(String name) {
        List<Verdict> own = verdicts.values().stream()
                .filter(each -> each.attempt.name().equals(name))
                .toList();
        if (own.stream().anyMatch(Verdict::landed)) {
            return Set.of(Reason.OTHER_ATTEMPT);
        } else if (own.stream().anyMatch(each -> each.reason == Reason.DECLINED)) {
            return Set.of(Reason.DECLINED);
        }
        return name.endsWith("~repair") && isClosed(name.replace("~repair", ""))
                ? Set.of(Reason.PARTIAL_CLOSED)
                : Set.of();
    }

    boolean isClosed(String partial) {
        return acknowledgedAt.containsKey(partial)
                || landed().anyMatch(each -> each.name().equals(partial + "~repair"));
    }

    void record(Attempt attempt, Outcome told) {
        verdicts.put(attempt.id, new Verdict(attempt, told.getOutcome(), told.getReason(), ++now));
        assertThat(landed().map(Attempt::name)).doesNotHaveDuplicates();
    }

    void record(Order order, String collection) {
        orders.add(new Done(order, collection, ++now));
    }

    /// When that was last done, or 0.
    private int timeOf(Order order, String collection) {
        return orders.stream()
                .filter(each -> each.order == order && each.collection.equals(collection))
                .mapToInt(Done::time)
                .max()
                .orElse(0);
    }

    void acknowledge(String partial) {
        acknowledgedAt.put(partial, ++now);
    }

    boolean hasExpired(String id, Answer answer) {
        boolean isRefused = answer.getFailure().getCode() == Status.Code.OUT_OF_RANGE.value();
        assertThat(!isRefused
                        || ((id.startsWith("order-") ? prefixedNamesExpire : namesExpire)
                                && id.contains("-7000-8000-")))
                .as("%s may have expired", id)
                .isTrue();
        return isRefused;
    }

    /// Goes back to a cut. A killed backup may have copied anything after `backedUp`, so there the cluster decides.
    void restore(int cut, int backedUp, BackupScene restored, List<String> listed) {
        acknowledgedAt.values().removeIf(time -> time > cut);
        // A collection that was created later is there too, and empty, if the backup had heard of it.
        List<String> live = restored.liveCollections();
        orders.removeIf(each -> each.time > cut && !(each.order == Order.CREATE && live.contains(each.collection)));
        List<Verdict> later =
                verdicts.values().stream().filter(each -> each.time > cut).toList();
        assertThat(listed.stream()
                        .filter(id -> !id.matches("(expiry|drop|erase)-.*") && !id.startsWith(BackupScene.UNNAMED)))
                .doesNotHaveDuplicates()
                .isSubsetOf(later.stream()
                        .filter(Verdict::landed)
                        .map(each -> each.attempt.id)
                        .toList());
        List<String> unnamed = new ArrayList<>(listed);
        unnamed.removeIf(id -> !id.startsWith(BackupScene.UNNAMED));
        assertThat(namesExpire || unnamed.isEmpty())
                .as("only expired names are left out: %s", unnamed)
                .isTrue();
        for (Verdict verdict : later) {
            String id = verdict.attempt.id;
            if (verdict.landed() && verdict.time <= backedUp && !listed.contains(id)) {
                assertThat(unnamed.remove(BackupScene.UNNAMED + verdict.attempt.collection))
                        .as("%s is undone, so it is listed or counted", id)
                        .isTrue();
            }
            Answer answer = restored.call("lookup { id: '%s' }".formatted(id));
            if (hasExpired(id, answer) || (verdict.time > backedUp && isUnknown(verdict, answer))) {
                verdicts.remove(id);
            } else if (verdict.landed()) {
                assertThat(listed).contains(id);
                verdicts.put(id, verdict.lostFor(Reason.UNDONE));
            }
        }
        verdicts.replaceAll((_, each) -> each.reason == Reason.PARTIAL_CLOSED
                        && !isClosed(each.attempt.name().replace("~repair", ""))
                ? each.lostFor(Reason.INTERRUPTED)
                : each);
    }

    /// An unknown attempt of a declined name is called declined.
    private static boolean isUnknown(Verdict verdict, Answer answer) {
        return !answer.hasOutcome()
                || (answer.getOutcome().getReason() == Reason.DECLINED && verdict.reason != Reason.DECLINED);
    }

    void check(BackupScene scene) {
        verdicts.forEach((id, verdict) -> {
            Answer answer = scene.call("lookup { id: '%s' }".formatted(id));
            if (!hasExpired(id, answer)) {
                assertThat(answer.getOutcome())
                        .as("%s is %s", verdict, answer)
                        .returns(verdict.kind, Outcome::getOutcome)
                        .returns(verdict.reason, Outcome::getReason);
            }
        });
        assertThat(scene.call("partials {}").getPartials().getPartialsList())
                .map(Outcome::getId)
                .containsExactlyInAnyOrderElementsOf(
                        partials().stream().filter(id -> !isClosed(id)).toList());
        List<String> live = scene.liveCollections();
        live.forEach(collection -> checkKeys(scene, collection));
        for (Done done : orders) {
            assertThat(live.contains(done.collection))
                    .as("%s exists", done.collection)
                    .isEqualTo(timeOf(Order.CREATE, done.collection) > timeOf(Order.DROP, done.collection));
        }
        inEffect()
                .map(each -> each.attempt.collection)
                .distinct()
                .forEach(each -> assertThat(scene.counter(each)).isPositive());
    }

    /// The landings that no drop has followed, in order.
    private Stream<Verdict> inEffect() {
        return verdicts.values().stream()
                .filter(each -> each.landed() && each.time > timeOf(Order.DROP, each.attempt.collection));
    }

    /// Call once every short hold has had its time.
    private void checkKeys(BackupScene scene, String collection) {
        Map<String, Long> expected = new HashMap<>();
        inEffect()
                .filter(verdict -> verdict.attempt.collection.equals(collection))
                .forEach(verdict -> {
                    Attempt each = verdict.attempt;
                    expected.merge("n", 1L, Long::sum);
                    if (each.notes == Notes.CLEARS) {
                        expected.keySet().removeIf(key -> key.startsWith("note/"));
                    } else if (each.notes == Notes.PUTS && verdict.time > timeOf(Order.ERASE_NOTES, collection)) {
                        expected.put("note/" + each.id, 1L);
                    }
                    if (each.holdsForGood) {
                        expected.merge("free", -1L, Long::sum);
                        expected.put("hold/" + each.id, 1L);
                    }
                });
        Map<String, Long> found = new HashMap<>();
        for (Entry entry : scene.call("scan { collection: '%s' }".formatted(collection))
                .getScan()
                .getEntriesList()) {
            found.put(entry.getKey(), entry.getInt());
        }
        found.remove("free", 0L);
        assertThat(found).as(collection).isEqualTo(expected);
    }

    private Stream<Attempt> landed() {
        return verdicts.values().stream().filter(Verdict::landed).map(Verdict::attempt);
    }
}
