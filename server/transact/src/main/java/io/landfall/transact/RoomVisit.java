package io.landfall.transact;

import static io.landfall.transact.NameWalk.begun;

import io.grpc.Status;
import io.landfall.api.Call;
import io.landfall.api.Finish;
import io.landfall.api.FreshRead;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.api.Run;
import io.landfall.transact.Room.Progress;
import io.landfall.transact.Room.Use;
import io.landfall.transact.Room.Verdict;
import io.landfall.transact.Room.Want;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A request's dealings with the [Room]: it reports on the pass that its run had, and gets one for the next.
final class RoomVisit {
    /// A pass lasts twice as long as the last run took, within these bounds. Others wait it out if its caller dies.
    private static final int SHORTEST_LEASE_MILLIS = 200;

    private static final int LONGEST_SPARE_MILLIS = 2_000;
    static final int LONGEST_LEASE_MILLIS = 15_000;

    /// A function with a longer one would miss its pass if it ran again while it waits.
    private static final int SLOW_LEASE_MILLIS = 400;

    /// The next run reads any more by itself.
    private static final int MOST_READS = 64;

    private static final int MOST_READ_BYTES = 1 << 20;

    /// The keys of one collection that are read in the same way.
    private record Group(String collection, boolean onlyChecks) {}

    private final Room room;
    private final Steps steps;
    private final CallState state;
    private final ReadSet reads;
    private final Finish finish;

    private final boolean hadPass;

    /// The visit whose pass this run had, until the room is told that it has ended. Otherwise 0.
    private int passVisit;

    RoomVisit(Room room, Steps steps, CallState state, ReadSet reads, Finish finish) {
        this.room = room;
        this.steps = steps;
        this.state = state;
        this.reads = reads;
        this.finish = finish;
        hadPass = state.leaseMillis > 0;
        passVisit = hadPass ? state.visits : 0;
    }

    private long caller() {
        return Texts.digest(finish.getRun().getName() + " " + finish.getCallId())
                .getLong();
    }

    boolean isPossible() {
        return room.exists()
                && finish.getRun().getTurns() != Run.Turns.NEVER
                && !Wants.of(finish, reads).isEmpty();
    }

    /// Whether others wait for a key that it uses without a turn, so that no read could turn it away.
    boolean wouldJumpALine() {
        return room.hasLines()
                && !hadPass
                && !state.queuesAtKeys
                && finish.getRun().getTurns() != Run.Turns.NEVER
                && Wants.of(finish, reads).stream()
                        .anyMatch(want -> want.use() != Use.REWRITE && room.hasLineFor(want.collection(), want.key()));
    }

    boolean hadPass() {
        return hadPass;
    }

    void tell(Progress progress) {
        if (passVisit != 0) {
            room.tell(caller(), passVisit, progress);
            passVisit = progress == Progress.SUBMITTED ? passVisit : 0;
        }
    }

    /// Its turns and its pass must have ended, so that it holds nothing while it waits.
    ///
    /// @param again takes the reads for the next run, whose state is then set
    void enter(Consumer<List<FreshRead>> again, Consumer<Verdict.Saturated> refused) {
        steps.keepsOnly(finish, 0);
        Room.Visit visit = nextVisit();
        // A quick function runs again if it must wait on, since that tells how much time is left.
        enter(visit, visit.leaseMillis() > SLOW_LEASE_MILLIS, refused, () -> again.accept(List.of()), pass -> {
            state.leaseMillis = visit.leaseMillis();
            read(visit.wants(), pass.awaited(), again);
        });
    }

    /// The same, for a run that is submitted as it is, with a pass or without.
    void enterToSubmit(Runnable submit, Consumer<Verdict.Saturated> refused) {
        enter(nextVisit(), true, refused, submit, _ -> {
            passVisit = state.visits;
            submit.run();
        });
    }

    private Room.Visit nextVisit() {
        Run run = finish.getRun();
        long runMillis = Math.max(0, Long.divideUnsigned(run.getElapsedMicros(), 1_000) - state.runBeganMillis);
        int leaseMillis = Math.clamp(
                runMillis + Math.min(runMillis, LONGEST_SPARE_MILLIS), SHORTEST_LEASE_MILLIS, LONGEST_LEASE_MILLIS);
        long leftMillis = Math.min(steps.leftNanos() / 1_000_000, TurnPolicy.leftMillis(run) - steps.spentMillis());
        return new Room.Visit(
                caller(),
                ++state.visits,
                state.sinceMicros,
                state.number > 1,
                Wants.of(finish, reads),
                leaseMillis,
                new TurnPolicy(run, state).patienceMillis(),
                Math.clamp(leftMillis * 7 / 8, 0, Integer.MAX_VALUE));
    }

    /// @param resends whether a wait that outlasts this request goes on in a copy of it
    private void enter(
            Room.Visit visit,
            boolean resends,
            Consumer<Verdict.Saturated> refused,
            Runnable withoutPass,
            Consumer<Verdict.Pass> withPass) {
        state.leaveRoom();
        steps.waits();
        room.enter(visit, verdict -> {
            switch (verdict) {
                case Verdict.Pass pass -> {
                    state.sinceMicros = Math.max(1, pass.sinceMicros());
                    withPass.accept(pass);
                }
                case Verdict.Saturated saturated -> refused.accept(saturated);
                case Verdict.NotYet(long waitedMillis) -> {
                    long neededMillis = waitedMillis + visit.leaseMillis() + 3L * visit.leftMillis();
                    if (resends && neededMillis < TurnPolicy.leftMillis(finish.getRun())) {
                        steps.answer(to -> to.setFailure(Steps.failure(
                                Status.Code.UNAVAILABLE, "it still waits for its keys; send the same request again")));
                    } else {
                        withoutPass.run();
                    }
                }
                case Verdict.Away away -> {
                    state.queuesAtKeys |= away == Verdict.Away.GO_WITHOUT;
                    withoutPass.run();
                }
            }
        });
    }

    /// Takes the turns for the next run, which saves it a trip for each read while it has its keys. A read that
    /// fails is left to that run, which then meets the failure itself.
    private void read(List<Want> wants, Set<Want> awaited, Consumer<List<FreshRead>> again) {
        boolean isWhole = finish.getRun().getWhole();
        Map<Group, List<Want>> groups = new LinkedHashMap<>();
        for (Want want : wants) {
            if (reads.hasRead(want.collection(), want.key())
                    || (isWhole && want.key().isEmpty())) {
                var group = new Group(want.collection(), want.use() == Use.CHECK && !isWhole);
                if (groups.size() < MOST_READS || groups.containsKey(group)) {
                    groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(want);
                }
            }
        }
        List<Call.Builder> calls = new ArrayList<>();
        groups.forEach((group, keys) -> {
            state.line = keys.stream().anyMatch(awaited::contains) ? TurnPolicy.Line.SOME : TurnPolicy.Line.NONE;
            Run.Builder run = finish.getRun().toBuilder().setOnlyChecks(group.onlyChecks());
            var read = ReadRequest.newBuilder()
                    .setCollection(group.collection())
                    .setRun(run.setState(state.encode(run.getName())))
                    .setTraceparent(finish.getTransaction().getTraceparent());
            keys.stream().map(Want::key).filter(key -> !key.isEmpty()).forEach(read::addKeys);
            calls.add(begun().setRead(read));
        });
        state.line = TurnPolicy.Line.UNKNOWN;
        groups.keySet().forEach(group -> state.noteTurnIn(group.collection()));
        steps.readAll(calls, MOST_READ_BYTES, found -> again.accept(merged(List.copyOf(groups.keySet()), found)));
    }

    /// A client looks for all the keys of a read in one of these.
    private static List<FreshRead> merged(List<Group> groups, @Nullable ReadResponse[] responses) {
        Map<String, ReadResponse.Builder> found = new LinkedHashMap<>();
        for (int i = 0; i < groups.size(); i++) {
            if (responses[i] instanceof ReadResponse read) {
                ReadResponse.Builder all =
                        found.computeIfAbsent(groups.get(i).collection(), _ -> ReadResponse.newBuilder());
                all.setRevision(Math.max(all.getRevision(), read.getRevision()))
                        .setTentative(all.getTentative() || read.getTentative())
                        .addAllEntries(read.getEntriesList());
            }
        }
        List<FreshRead> fresh = new ArrayList<>();
        found.forEach((collection, read) -> fresh.add(FreshRead.newBuilder()
                .setCollection(collection)
                .setResponse(read)
                .build()));
        return fresh;
    }
}
