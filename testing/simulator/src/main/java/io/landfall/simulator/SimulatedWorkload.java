package io.landfall.simulator;

import com.google.protobuf.util.Durations;
import io.landfall.api.AcknowledgeRequest;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Check;
import io.landfall.api.CreateCollectionRequest;
import io.landfall.api.DeclineRequest;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.Part;
import io.landfall.api.PartialsRequest;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.ScanRequest;
import io.landfall.api.Transaction;
import io.landfall.checker.Labels;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Use;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// The clients. They book in bursts, so that a cheap run still has rivals, and they read and meddle in between.
final class SimulatedWorkload {
    private final World world;
    private final Plan plan;
    private final Calls calls;
    private final List<String> collections = new ArrayList<>();
    private final List<Transaction> submitted = new ArrayList<>();
    private final Map<String, Integer> repairs = new HashMap<>();
    private Runnable withEachBurst = () -> {};
    private int names;
    private int declines;
    private int booking;
    private Runnable whenResumed = () -> {};
    private boolean stopped;
    private double atomicShare;
    private boolean transacts;
    private boolean hasNearNames;
    private boolean labels;

    SimulatedWorkload(World world, Plan plan, Calls calls) {
        this.world = world;
        this.plan = plan;
        this.calls = calls;
    }

    /// From now on, this share of the attempts is atomic.
    void mixInAtomic(double share) {
        atomicShare = share;
    }

    /// From now on, names have the mark of near ones. They still hash to any shard, so only some can be fused.
    void useNearNames() {
        hasNearNames = true;
    }

    /// From now on, most bookings and functions say what they are.
    void mixInLabels() {
        labels = true;
    }

    Transaction.Builder described(Transaction.Builder transaction, String name, int callId) {
        return labels ? Labels.say(transaction, name, callId) : transaction;
    }

    boolean drawAtomic() {
        return atomicShare > 0 && world.chance(atomicShare);
    }

    /// Asks at once for what an atomic commit wrote, while its COMMITs may still be on their way.
    void lookFor(Transaction committed) {
        for (Part part : stopped ? List.<Part>of() : committed.getPartsList()) {
            String collection = part.getCollection();
            Call.Builder call = Call.newBuilder();
            switch (world.random().nextInt(6)) {
                case 0 ->
                    call.setScan(ScanRequest.newBuilder()
                            .setCollection(collection)
                            .setPrefix(world.pick(List.of("order/", "stock/"))));
                case 1 ->
                    call.setChanges(ChangesRequest.newBuilder()
                            .setCollection(collection)
                            .setLimit(1));
                case 2 -> call.setLookup(OutcomeRequest.newBuilder().setId(committed.getId()));
                default ->
                    call.setRead(ReadRequest.newBuilder()
                            .setCollection(collection)
                            .addAllKeys(Use.byKey(part).keySet().stream()
                                    .filter(key -> !key.isEmpty())
                                    .sorted()
                                    .toList()));
            }
            calls.send(call, _ -> {});
        }
    }

    /// Keeps asking until the collection is there.
    void create(String collection) {
        var request = CreateCollectionRequest.newBuilder().setName(collection);
        calls.send(Call.newBuilder().setCreateCollection(request), result -> {
            if (result.heard().hasCollection()) {
                collections.add(collection);
            } else {
                world.after(100_000_000, () -> create(collection));
            }
        });
    }

    List<String> collections() {
        return collections;
    }

    void withEachBurst(Runnable more) {
        withEachBurst = more;
    }

    void start() {
        if (!stopped) {
            burst();
            world.after(world.nanosBetween(Duration.ofMillis(50), Duration.ofSeconds(2)), this::start);
        }
    }

    /// Starts a few bookings and reads within the next few milliseconds.
    void burst() {
        withEachBurst.run();
        for (int i = world.random().nextInt(1, plan.clients() + 1); i > 0; i--) {
            world.after(world.random().nextLong(15_000_000), this::book);
        }
        world.after(world.random().nextLong(50_000_000), this::look);
        if (collections.size() > 1 && world.chance(plan.shortHolds() / 2)) {
            race();
        }
        if (!collections.isEmpty() && world.chance(0.3)) {
            queue();
        }
        if (collections.size() > 1 && world.chance(0.3)) {
            pile();
        }
        if (transacts && !collections.isEmpty()) {
            transact(nextName());
            transact(nextName());
        }
    }

    /// From now on, each burst also has calls of `transact`, and so have some repairs.
    void mixInFunctions() {
        transacts = true;
    }

    /// The request may be delivered twice.
    private void transact(String name) {
        FunctionCall.Function function = FunctionCall.draw(world, plan, this, name);
        for (int delivery = world.chance(0.3) ? 2 : 1; delivery > 0; delivery--) {
            world.after(
                    world.random().nextLong(world.pick(List.of(10_000_000L, 200_000_000L))),
                    () -> new FunctionCall(world, calls, this, name, function).begin());
        }
    }

    /// Starts bookings that follow each other closely on the same keys, but seldom meet, so that most can be fused and
    /// one block rests on another.
    void flock() {
        withEachBurst.run();
        for (int i = collections.isEmpty() ? 0 : 8; i > 0; i--) {
            world.after(
                    world.random().nextLong(40_000_000),
                    () -> new Booking(world, plan, calls, this, nextName(), () -> {})
                            .flocking()
                            .attempt());
        }
    }

    /// A repair is booked like any other name, and may be partial in its turn.
    void repair(String name) {
        if (transacts && world.chance(0.3)) {
            transact(name);
            return;
        }
        int earlier = repairs.merge(name, 1, Integer::sum) - 1;
        new Booking(world, plan, calls, this, name, () -> {}).after(earlier).attempt();
    }

    /// Books a key of each of two collections with no hold, and then sends a rival for the second.
    void bookAgainstARival(String first, String second) {
        String name = nextName();
        Transaction.Builder victim = Transaction.newBuilder().setId(name).setHold(Durations.ZERO);
        victim.addPartsBuilder()
                .setCollection(first)
                .addActionsBuilder()
                .setPut(Put.newBuilder().setKey("own/" + name).setText(name));
        victim.addPartsBuilder()
                .setCollection(second)
                .addChecks(Check.newBuilder().setKey("own/" + name))
                .addActionsBuilder()
                .setPut(Put.newBuilder().setKey("own/" + name).setText(name));
        Transaction.Builder rival = Transaction.newBuilder().setId(nextName()).addParts(victim.getParts(1));
        remember(victim.build());
        calls.send(Call.newBuilder().setSubmit(victim), _ -> {});
        world.after(60_000_000, () -> {
            if (!stopped) {
                calls.send(Call.newBuilder().setSubmit(rival), _ -> {});
            }
        });
    }

    /// No new call starts after this, except to create collections.
    void stop() {
        stopped = true;
    }

    void resume() {
        stopped = false;
        start();
        whenResumed.run();
    }

    void whenResumed(Runnable listener) {
        whenResumed = listener;
    }

    boolean hasStopped() {
        return stopped;
    }

    void remember(Transaction transaction) {
        submitted.add(transaction);
    }

    /// Does what a second, confused copy of the application might.
    void meddleWith(Transaction transaction) {
        if (stopped) {
            return;
        }
        OutcomeRequest.Builder id = OutcomeRequest.newBuilder().setId(transaction.getId());
        Call.Builder call = Call.newBuilder();
        if (!transaction.getId().contains("~repair") && world.chance(0.1)) {
            decline(
                    Dossier.nameOf(transaction.getId()),
                    world.random().nextInt(),
                    world.pick(List.of("", "another request", transaction.getFingerprint())));
            return;
        }
        switch (world.random().nextInt(8)) {
            case 0, 1 -> call.setSubmit(transaction);
            case 5 ->
                call.setSubmit(transaction.toBuilder().setCallId(world.random().nextInt()));
            case 6 -> call.setSubmit(transaction.toBuilder().setCallId(0).setFingerprint("another request"));
            case 2, 3 -> call.setLookup(id);
            case 4 -> call.setResolve(id);
            default -> {
                Transaction.Builder other = transaction.toBuilder();
                other.getPartsBuilder(0)
                        .addActionsBuilder()
                        .setPut(Put.newBuilder().setKey("other").setText(transaction.getId()));
                call.setSubmit(other);
            }
        }
        calls.send(call, _ -> {});
    }

    /// Sends it again, now and then, until it has an answer.
    void decline(String name, int callId, String fingerprint) {
        var request =
                DeclineRequest.newBuilder().setName(name).setCallId(callId).setFingerprint(fingerprint);
        request.getWhyBuilder().setNote("reason " + declines++);
        calls.send(Call.newBuilder().setDecline(request), result -> {
            if (!stopped && !Dossier.isFinal(result.outcome()) && world.chance(0.5)) {
                decline(name, callId, fingerprint);
            }
        });
    }

    void readEverythingAt(Host host) {
        if (!stopped) {
            for (String collection : collections) {
                var read = ReadRequest.newBuilder().setCollection(collection).addKeys("order/0");
                calls.send(host, Call.newBuilder().setRead(read), _ -> {});
            }
        }
    }

    void writeEverywhereAt(Host host) {
        for (String collection : collections) {
            String name = nextName();
            Transaction.Builder write = Transaction.newBuilder().setId(name);
            write.addPartsBuilder()
                    .setCollection(collection)
                    .addActionsBuilder()
                    .setPut(Put.newBuilder().setKey("own/" + name).setText(name));
            remember(write.build());
            calls.send(host, Call.newBuilder().setSubmit(write), _ -> {});
        }
    }

    /// Does what clients do when a node comes back: asks it for everything at once, and about earlier transactions.
    void askAgainAt(Host host) {
        readEverythingAt(host);
        for (int i = 0; i < 3 && !stopped && !submitted.isEmpty(); i++) {
            var id = OutcomeRequest.newBuilder().setId(world.pick(submitted).getId());
            Call.Builder call = Call.newBuilder();
            calls.send(host, world.chance(0.5) ? call.setLookup(id) : call.setResolve(id), _ -> {});
        }
    }

    private String nextName() {
        String plain = "b" + names++;
        if (plan.retention() && world.chance(0.85)) {
            String timed = Retainer.timedName(world);
            return hasNearNames ? timed.substring(0, timed.length() - 2) + "fe" : timed;
        }
        return hasNearNames ? plain + "-0000000000fe" : plain;
    }

    private void book() {
        if (!stopped && booking < 3 * plan.clients()) {
            booking++;
            new Booking(world, plan, calls, this, nextName(), () -> booking--).attempt();
        }
    }

    /// Starts rivals that revoke each other, and so could land in one order here and in another there.
    private void race() {
        int first = world.random().nextInt(collections.size() - 1);
        List<String> contested = List.copyOf(collections.subList(first, first + 2));
        for (int rival = 0; rival < 3; rival++) {
            Booking racer = new Booking(world, plan, calls, this, nextName(), () -> {}).racingFor(contested);
            world.after(world.random().nextLong(5_000_000), racer::attempt);
        }
    }

    /// Starts a line of bookings for one key, so that a fault finds each of them relying on the one before it.
    private void queue() {
        int first = world.random().nextInt(collections.size());
        int end = Math.min(collections.size(), first + world.random().nextInt(1, 3));
        List<String> contested = List.copyOf(collections.subList(first, end));
        for (int place = 0; place < 4; place++) {
            Booking next = new Booking(world, plan, calls, this, nextName(), () -> {}).queueingFor(contested);
            world.after(world.random().nextLong(5_000_000), next::attempt);
        }
    }

    /// Starts writers of one key, the other or both, so that a fault finds several of them staged on each.
    private void pile() {
        int first = world.random().nextInt(collections.size() - 1);
        List<String> both = List.copyOf(collections.subList(first, first + 2));
        for (int writer = 0; writer < 6; writer++) {
            List<String> contested = world.chance(0.6) ? both : List.of(world.pick(both));
            Booking next = new Booking(world, plan, calls, this, nextName(), () -> {}).pilingOn(contested);
            world.after(world.random().nextLong(5_000_000), next::attempt);
        }
    }

    private void look() {
        if (stopped) {
            return;
        }
        String collection = world.pick(collections);
        Call.Builder call = Call.newBuilder();
        switch (world.random().nextInt(8)) {
            case 0 ->
                call.setScan(ScanRequest.newBuilder().setCollection(collection).setLimit(5));
            case 1 ->
                call.setChanges(ChangesRequest.newBuilder()
                        .setCollection(collection)
                        .setAfter(world.random().nextInt(names / 4 + 1))
                        .setLimit(10)
                        .setLocal(world.chance(0.5)));
            case 2 -> call.setPartials(PartialsRequest.getDefaultInstance());
            default ->
                call.setRead(ReadRequest.newBuilder()
                        .setCollection(collection)
                        .addKeys("order/0")
                        .addKeys("stock/0"));
        }
        calls.send(call, _ -> {});
        if (!submitted.isEmpty() && world.chance(0.3)) {
            meddleWith(world.pick(submitted));
        }
        if (!submitted.isEmpty() && world.chance(0.1)) {
            closeWhatMayBeNoPartial(world.pick(submitted).getId());
        }
    }

    private void closeWhatMayBeNoPartial(String id) {
        if (world.chance(0.5)) {
            calls.send(
                    Call.newBuilder()
                            .setAcknowledge(AcknowledgeRequest.newBuilder().setId(id)),
                    _ -> {});
        } else {
            repair(id.replaceFirst("~[0-9]+$", "") + "~repair");
        }
    }
}
