package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;
import static java.util.Objects.requireNonNull;

import io.landfall.api.Entry;
import io.landfall.api.PartOutcome;
import io.landfall.api.ReadResponse;
import io.landfall.api.Reason;
import io.landfall.bench.traffic.Flight;
import io.landfall.bench.traffic.Flight.Reading;
import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Line.Part;
import io.landfall.bench.traffic.Op;
import io.landfall.client.Outcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Turns each answer into claims about collections, and then forgets the booking. A loss claims nothing: if it did
/// land, that shows as a change which nobody claimed.
final class Answers implements Witness {
    record Unsettled(String id, Watch watch) {}

    private final Map<String, Claims> claims;
    private final Problems problems;
    private final Problems unchecked;
    private final boolean idsMayRepeat;
    /// The copies of each booking that have no final answer, oldest first.
    private final Map<String, List<Watched>> inFlight = new ConcurrentHashMap<>();

    private final Names landings = new Names();
    private final Names numberedLandings = new Names();
    private final Names refusals = new Names();
    private final Queue<Unsettled> unsettled = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> deferred = new ConcurrentLinkedQueue<>();
    private volatile boolean ranBefore;

    Answers(Map<String, Claims> claims, Problems problems, Problems unchecked, boolean idsMayRepeat) {
        this.unchecked = unchecked;
        this.claims = claims;
        this.problems = problems;
        this.idsMayRepeat = idsMayRepeat;
    }

    /// The same IDs were used in an earlier run, so a refusal may be that run's, and cannot be checked against this
    /// one.
    void ranBefore() {
        ranBefore = true;
    }

    /// The bookings that were pending. Each is returned once.
    List<Unsettled> takeUnsettled() {
        List<Unsettled> taken = new ArrayList<>(unsettled);
        unsettled.clear();
        return taken;
    }

    /// Judges the refusals and checks that were left to a twin, if that has not answered for them after all.
    void judgeDeferred() {
        while (deferred.poll() instanceof Runnable judge) {
            judge.run();
        }
    }

    /// Nobody can say what became of this booking, so a change that it made is not a wrong one.
    void leaveUndecided(Unsettled pending) {
        Booking booking = pending.watch().flight().booking();
        booking.parts().forEach(part -> claimsOn(part.collection()).mayHold(booking.id()));
    }

    @Override
    public Watch watch(Booking booking) {
        if (!idsMayRepeat) {
            return new Watched(booking);
        }
        return inFlight.compute(
                        booking.id(), (_, open) -> open == null ? List.of(new Watched(booking)) : withTwin(open))
                .getLast();
    }

    private static List<Watched> withTwin(List<Watched> open) {
        return Stream.concat(open.stream(), Stream.of(open.getFirst().twin())).toList();
    }

    @Override
    public Consumer<ReadResponse> watchRead(String collection, List<String> keys) {
        Claims read = claimsOn(collection);
        long known = read.newest();
        return response -> {
            if (response.getRevision() < known) {
                problems.add(collection + " was read at revision " + response.getRevision() + ", after " + known
                        + " had been reported");
            } else if (!answers(response, keys)) {
                problems.add("a read of " + keys + " in " + collection + " was answered with other keys");
            } else {
                response.getEntriesList().forEach(entry -> read.saw(response.getRevision(), entry));
            }
        };
    }

    private static boolean answers(ReadResponse response, List<String> keys) {
        boolean same = response.getEntriesCount() == keys.size();
        for (int i = 0; same && i < keys.size(); i++) {
            same = response.getEntries(i).getKey().equals(keys.get(i));
        }
        return same;
    }

    private Claims claimsOn(String collection) {
        return requireNonNull(claims.get(collection));
    }

    /// Whether a copy's own attempt is the one that landed.
    private enum Authorship {
        UNKNOWN,
        OWN,
        ANOTHERS
    }

    private final class Watched implements Watch {
        private final Flight flight;
        private final List<Part> parts;
        /// For each part, the revision that its collection had reached for certain when the booking began, or the first
        /// of its twins. For a part with checks alone, it is when the last attempt was submitted.
        private final long[] known;
        /// This copy and all that overlapped with it or with each other. Empty while it has no twin.
        private volatile Collection<Watched> copies = List.of();

        private volatile boolean wasPending;
        private volatile Authorship authorship = Authorship.UNKNOWN;

        Watched(Booking booking) {
            parts = booking.parts();
            known = new long[parts.size()];
            flight = new Flight(booking, this::beforeSubmit);
            for (int i = 0; i < known.length; i++) {
                known[i] = claimsOn(parts.get(i).collection()).newest();
            }
        }

        /// Either copy's attempt may be the one that lands or is refused, so both send the same operations, and date
        /// from the same moment.
        Watched twin() {
            Watched twin = new Watched(flight.booking());
            System.arraycopy(known, 0, twin.known, 0, known.length);
            if (!hasTwin()) {
                copies = new ConcurrentLinkedQueue<>(List.of(this));
            }
            copies.add(twin);
            twin.copies = copies;
            return twin;
        }

        private boolean hasTwin() {
            return !copies.isEmpty();
        }

        private Stream<Watched> allCopies() {
            return hasTwin() ? copies.stream() : Stream.of(this);
        }

        private void beforeSubmit() {
            for (int i = 0; i < known.length; i++) {
                if (parts.get(i).actions() == 0) {
                    known[i] = claimsOn(parts.get(i).collection()).newest();
                }
            }
        }

        @Override
        public Flight flight() {
            return flight;
        }

        @Override
        public boolean answered(Outcome outcome) {
            if (outcome instanceof Outcome.Pending) {
                wasPending = true;
                unsettled.add(new Unsettled(outcome.id(), this));
                return false;
            }
            boolean repeated = outcome instanceof Outcome.Lost loss ? lost(loss) : landed(outcome);
            forget();
            return repeated;
        }

        @Override
        public void rejected() {
            forget();
        }

        @Override
        public void expired() {
            leaveUndecided(new Unsettled(flight.booking().id(), this));
            unchecked.add(flight.booking().id() + " expired before its outcome was known");
            forget();
        }

        private void forget() {
            if (idsMayRepeat) {
                inFlight.computeIfPresent(flight.booking().id(), (_, open) -> {
                    List<Watched> others =
                            open.stream().filter(copy -> copy != this).toList();
                    return others.isEmpty() ? null : others;
                });
            }
        }

        private boolean landed(Outcome outcome) {
            if (idsMayRepeat) {
                if (!outcome.answer().getWithoutRevisions()) {
                    var _ = landedBefore(numberedLandings, outcome, true);
                }
                if (landedBefore(landings, outcome, false)) {
                    // A resolved outcome is never marked as a replay, and this copy may have read much later.
                    if (!wasPending) {
                        claimChecks(outcome);
                    }
                    return true;
                }
            }
            if (isFromAnEarlierRun(outcome)) {
                return true;
            }
            require(outcome.parts().size() == parts.size(), outcome, "does not list the parts that were submitted");
            int landed = 0;
            long idHash = hash(outcome.id());
            for (PartOutcome reported : outcome.parts()) {
                int index = indexOf(reported.getCollection());
                require(index >= 0, outcome, "lists a part that was not submitted");
                if (index >= 0 && partLanded(outcome, idHash, reported, index)) {
                    landed++;
                }
            }
            boolean fits =
                    outcome instanceof Outcome.Committed ? landed == parts.size() : landed > 0 && landed < parts.size();
            require(fits, outcome, "does not agree with the states of its parts");
            claimChecks(outcome);
            if (authorship != Authorship.OWN && hasChecks()) {
                deferred.add(() -> claimChecksOfAnyCopy(outcome));
            }
            return false;
        }

        private boolean landedBefore(Names earlierLandings, Outcome outcome, boolean withRevisions) {
            long digest = digest(outcome, withRevisions);
            long earlier = earlierLandings.putIfAbsent(flight.booking().id(), digest);
            require(
                    earlier == 0 || earlier == digest,
                    outcome,
                    "landed, but its name had already landed in another way");
            return earlier != 0;
        }

        /// Of two copies of a booking, only the one whose attempt landed knows what was checked. An outcome that was
        /// resolved afterwards does not say which that is.
        private void claimChecks(Outcome outcome) {
            if (outcome.replay()) {
                authorship = Authorship.ANOTHERS;
            } else if (!(hasTwin() && wasPending)) {
                authorship = Authorship.OWN;
                for (Reading check : flight.checks()) {
                    claimCheck(outcome, check.collection(), known[indexOf(check.collection())], List.of(check.entry()));
                }
            }
        }

        /// Call once every copy has its answer. Unless one knows that it landed, the checks of one of them held.
        private void claimChecksOfAnyCopy(Outcome outcome) {
            if (allCopies().anyMatch(copy -> copy.authorship == Authorship.OWN)) {
                return;
            }
            List<List<Reading>> submitted = allCopies()
                    .filter(copy -> copy.authorship == Authorship.UNKNOWN)
                    .map(copy -> copy.flight.checks())
                    .filter(checks -> !checks.isEmpty())
                    .toList();
            TwinChecks possible = new TwinChecks(submitted).possible(collection -> landedAt(outcome, collection));
            if (!submitted.isEmpty() && possible.copies().isEmpty()) {
                problems.add(outcome.id() + " landed where the checks of none of its copies can have held");
            } else if (submitted.isEmpty() || !possible.canBeJudged()) {
                unchecked.add(outcome.id() + " landed, and nothing shows on which copy's checks");
            } else {
                List<Reading> checks = submitted.getFirst();
                for (int nth = 0; nth < checks.size(); nth++) {
                    String collection = checks.get(nth).collection();
                    long since = allCopies()
                            .mapToLong(copy -> copy.known[indexOf(collection)])
                            .min()
                            .orElseThrow();
                    claimCheck(outcome, collection, since, possible.entries(nth));
                }
            }
        }

        /// Not positive if the part has no known place among its collection's changes.
        private long landedAt(Outcome outcome, String collection) {
            PartOutcome reported = landedPart(outcome, collection);
            return reported == null || parts.get(indexOf(collection)).actions() == 0
                    ? 0
                    : revisionOf(outcome, reported);
        }

        private void claimCheck(Outcome outcome, String collection, long since, List<Entry> oneOf) {
            PartOutcome reported = landedPart(outcome, collection);
            if (reported == null) {
                return;
            }
            if (parts.get(indexOf(collection)).actions() == 0) {
                claimsOn(collection).sawSince(since, oneOf);
            } else {
                claimsOn(collection).checked(hash(outcome.id()), revisionOf(outcome, reported), oneOf);
            }
        }

        private boolean hasChecks() {
            return parts.stream().flatMap(part -> part.ops().stream()).anyMatch(op -> op.kind() == Op.Kind.CHECK);
        }

        private boolean partLanded(Outcome outcome, long idHash, PartOutcome reported, int index) {
            Part part = parts.get(index);
            int actions = part.actions();
            if (reported.getState() != PartOutcome.State.LANDED) {
                require(reported.getState() == PartOutcome.State.NOT_LANDED, outcome, "has a part that is not final");
                require(reported.getActionsCount() == actions, outcome, "does not give back what did not land");
                return false;
            }
            if (actions > 0) {
                claimsOn(part.collection()).landed(outcome.id(), idHash, revisionOf(outcome, reported), part.ops());
            }
            return true;
        }

        /// If this is untrue, its changes stay unclaimed and are reported as such.
        private boolean isFromAnEarlierRun(Outcome outcome) {
            if (!ranBefore || outcome.answer().getWithoutRevisions()) {
                return false;
            }
            for (PartOutcome part : outcome.parts()) {
                Claims collection = claims.get(part.getCollection());
                if (part.getRevision() > (collection == null ? 0 : collection.start)) {
                    return false;
                }
            }
            return true;
        }

        private boolean lost(Outcome.Lost loss) {
            // A booking that was pending is resolved by its ID, and another attempt may hold its name by then.
            boolean isSuperseded =
                    !loss.answer().hasDeclined() && loss.answer().getFate().hasOutcome();
            if (loss.retryable() || loss.reason() == Reason.OTHER_ATTEMPT || isSuperseded || loss.hasLaterLoss()) {
                return false;
            }
            // The copy that was refused knows why, and is judged when its answer comes. This one may have read
            // otherwise.
            if (hasTwin() && loss.replay() && !wasPending && !ranBefore) {
                deferred.add(() -> judgeRefusal(loss));
                return true;
            }
            return judgeRefusal(loss);
        }

        /// Returns true, and judges nothing, if another copy's refusal has been judged.
        private boolean judgeRefusal(Outcome.Lost loss) {
            boolean repeated =
                    idsMayRepeat && refusals.putIfAbsent(flight.booking().id(), 1) != 0;
            if (repeated || ranBefore) {
                return repeated;
            }
            List<Reading> reasons = gaveUpOn(loss);
            if (reasons.stream()
                            .map(each -> List.of(each.collection(), each.op().key()))
                            .distinct()
                            .count()
                    > 1) {
                unchecked.add(loss.id() + " was declined, and nothing shows for which copy's reason");
                return false;
            }
            boolean explained = !reasons.isEmpty()
                    && refused(
                            reasons.getFirst().collection(),
                            reasons.getFirst().op().key(),
                            null);
            for (PartOutcome part : loss.parts()) {
                explained |= part.getReason() == loss.reason()
                        && refused(part.getCollection(), part.getKey(), loss.reason());
            }
            for (Reading check : flight.checks()) {
                explained = explained
                        || (check.entry().getRevision() != 0
                                && refused(check.collection(), check.op().key(), Reason.EXISTS));
            }
            require(explained, loss, "was refused, but not for any of its operations: " + loss.message());
            return false;
        }

        /// The readings of which one must explain a decline. Unless this copy is known to have declined, a twin may
        /// have. A committed value is reason enough, whoever read it. A staged one may have been lost since.
        private List<Reading> gaveUpOn(Outcome.Lost loss) {
            if (!wasPending && !loss.replay()) {
                return Stream.ofNullable(flight.gaveUpOn()).toList();
            }
            if (!loss.gaveUp()) {
                return List.of();
            }
            List<Reading> all = allCopies()
                    .map(copy -> copy.flight.gaveUpOn())
                    .filter(Objects::nonNull)
                    .toList();
            return all.stream()
                    .filter(each -> !each.entry().getProvisional())
                    .findFirst()
                    .map(List::of)
                    .orElse(all);
        }

        /// Claims that the operation on this key was impossible. Returns false if it has none that this reason fits.
        private boolean refused(String collection, String key, @Nullable Reason reason) {
            Op.Kind kind = reason == null ? Op.Kind.RMW : reason == Reason.EXISTS ? Op.Kind.INSERT : Op.Kind.ADD;
            int index = indexOf(collection);
            for (Op op : index < 0 ? List.<Op>of() : parts.get(index).ops()) {
                if (op.kind() == kind && op.key().equals(key)) {
                    claimsOn(collection).refused(known[index], op);
                    return true;
                }
            }
            return false;
        }

        private int indexOf(String collection) {
            for (int i = 0; i < parts.size(); i++) {
                if (parts.get(i).collection().equals(collection)) {
                    return i;
                }
            }
            return -1;
        }
    }

    private static @Nullable PartOutcome landedPart(Outcome outcome, String collection) {
        for (PartOutcome part : outcome.parts()) {
            if (part.getState() == PartOutcome.State.LANDED
                    && part.getCollection().equals(collection)) {
                return part;
            }
        }
        return null;
    }

    private static long revisionOf(Outcome outcome, PartOutcome part) {
        return outcome.answer().getWithoutRevisions() ? Claims.UNNUMBERED : part.getRevision();
    }

    private static long digest(Outcome outcome, boolean withRevisions) {
        long digest = hash(outcome.id());
        for (PartOutcome part : outcome.parts()) {
            digest = hash(digest, (withRevisions ? part.getRevision() << 4 : 0) | part.getStateValue());
        }
        return digest | 1;
    }

    private void require(boolean holds, Outcome outcome, String otherwise) {
        if (!holds) {
            problems.add("the outcome of " + outcome.id() + " " + otherwise);
        }
    }
}
