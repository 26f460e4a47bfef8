package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;
import static java.util.Objects.requireNonNull;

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
import java.util.function.BooleanSupplier;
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
    private final Queue<BooleanSupplier> deferred = new ConcurrentLinkedQueue<>();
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

    /// Judges the refusals that were left to a twin, if that has not been refused after all.
    void judgeDeferred() {
        while (deferred.poll() instanceof BooleanSupplier judge) {
            var _ = judge.getAsBoolean();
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

    private final class Watched implements Watch {
        private final Flight flight;
        private final List<Part> parts;
        /// For each part, the revision that its collection had reached for certain when the booking began, or the first
        /// of its twins. For a part with checks alone, it is when the last attempt was submitted.
        private final long[] known;
        /// This copy and all that overlapped with it or with each other. Empty while it has no twin.
        private volatile Collection<Flight> copies = List.of();

        private volatile boolean wasPending;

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
                copies = new ConcurrentLinkedQueue<>(List.of(flight));
            }
            copies.add(twin.flight);
            twin.copies = copies;
            return twin;
        }

        private boolean hasTwin() {
            return !copies.isEmpty();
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
            if (outcome.replay() || (hasTwin() && wasPending)) {
                return;
            }
            for (Reading check : flight.checks()) {
                int index = indexOf(check.collection());
                for (PartOutcome reported : outcome.parts()) {
                    if (reported.getState() != PartOutcome.State.LANDED
                            || !reported.getCollection().equals(check.collection())) {
                        continue;
                    }
                    if (parts.get(index).actions() == 0) {
                        claimsOn(check.collection()).sawSince(known[index], check.entry());
                    } else {
                        claimsOn(check.collection())
                                .checked(hash(outcome.id()), revisionOf(outcome, reported), check.entry());
                    }
                }
            }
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
            Reading gaveUpOn = gaveUpOn(loss);
            boolean explained = gaveUpOn != null
                    && refused(gaveUpOn.collection(), gaveUpOn.op().key(), null);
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

        /// Unless this copy is known to have declined the name, a twin may have, and only that has read why.
        private @Nullable Reading gaveUpOn(Outcome.Lost loss) {
            Reading own = flight.gaveUpOn();
            if (own != null || !loss.gaveUp() || !(wasPending || loss.replay())) {
                return own;
            }
            return copies.stream()
                    .map(Flight::gaveUpOn)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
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
