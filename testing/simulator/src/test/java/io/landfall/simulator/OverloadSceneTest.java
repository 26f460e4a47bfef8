package io.landfall.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Check;
import io.landfall.api.Outcome;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Bytes;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.Requester;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Nodes whose messages take time are offered more than they can do, by callers with no window, no pings and a
/// deadline of 10 s. All times are simulated.
class OverloadSceneTest {
    private static final long SECOND = 1_000_000_000;
    private static final Duration MESSAGE = Duration.ofNanos(400_000);
    private static final List<String> COLLECTIONS =
            IntStream.range(0, 10).mapToObj(i -> "c" + i).toList();

    enum Kind {
        BLIND,
        READ_FIRST,
        /// Says of each submit that it has begun, and so must not be refused early.
        CLAIMS_TO_HAVE_BEGUN
    }

    private record Booking(long dueNanos, long endNanos, boolean committed) {}

    /// One tenant's bookings.
    private final class Traffic {
        final Requester requester;
        final Kind kind;
        final Supplier<List<String>> collections;
        final List<Booking> ended = new ArrayList<>();
        Predicate<String> isName = _ -> true;

        Traffic(String tenant, Kind kind, Supplier<List<String>> collections) {
            requester = new Requester(ClientIds.of(tenant, 1));
            this.kind = kind;
            this.collections = collections;
        }

        void offer(double perSecond, int seconds) {
            for (int i = 0; i < perSecond * seconds; i++) {
                scene.world.after((long) (i * SECOND / perSecond), () -> book(() -> {}));
            }
        }

        void keepBookingUntil(long untilNanos) {
            book(() -> {
                if (now() < untilNanos) {
                    keepBookingUntil(untilNanos);
                }
            });
        }

        void book(Runnable then) {
            String name = Stream.generate(() -> "b" + names++)
                    .filter(isName)
                    .findFirst()
                    .orElseThrow();
            long dueNanos = now();
            List<String> used = collections.get();
            Transaction.Builder booking = Transaction.newBuilder().setId(name);
            used.forEach(collection -> booking.addPartsBuilder()
                    .setCollection(collection)
                    .addActionsBuilder()
                    .setPut(Put.newBuilder().setKey(name).setInt(1)));
            Consumer<Answer> end = answer -> {
                ended.add(new Booking(dueNanos, now(), answer.getOutcome().getOutcome() == Outcome.Kind.COMMITTED));
                if (answer.getFailure().getCode() == Status.Code.RESOURCE_EXHAUSTED.value()) {
                    refused.add(name);
                }
                then.run();
            };
            if (kind != Kind.READ_FIRST) {
                send(Call.newBuilder().setSubmit(booking).setBegun(kind == Kind.CLAIMS_TO_HAVE_BEGUN), end);
                return;
            }
            var read = ReadRequest.newBuilder().setCollection(used.getFirst()).addKeys(name);
            read.setTentative(true).getTurnBuilder().setName(name);
            send(Call.newBuilder().setRead(read), seen -> {
                if (seen.hasRead()) {
                    booking.getPartsBuilder(0)
                            .addChecks(Check.newBuilder().setKey(name).setRevision(0));
                    send(Call.newBuilder().setSubmit(booking).setBegun(true), end);
                } else {
                    end.accept(seen);
                }
            });
        }

        private void send(Call.Builder call, Consumer<Answer> answered) {
            Host host = scene.world.pick(scene.cluster.running());
            host.machine
                    .process()
                    .after(
                            200_000,
                            () -> host.nodeService()
                                    .runnerFor(requester)
                                    .call(
                                            List.of(call.setDeadlineMillis(10_000)
                                                    .build()),
                                            answer -> scene.world.after(200_000, () -> answered.accept(answer))));
        }

        /// Of the last so many seconds.
        double commitsPerSecond(int seconds) {
            return (double) ended.stream()
                            .filter(each -> each.committed && each.endNanos >= now() - seconds * SECOND)
                            .count()
                    / seconds;
        }

        /// Of those due since then. One that did not commit counts as the longest.
        Duration slowestInAHundredSince(long nanos) {
            long[] waits = ended.stream()
                    .filter(each -> each.dueNanos >= nanos)
                    .mapToLong(each -> each.committed ? each.endNanos - each.dueNanos : Long.MAX_VALUE)
                    .sorted()
                    .toArray();
            return Duration.ofNanos(waits[waits.length * 99 / 100]);
        }
    }

    private record Ceiling(double perSecond, double messagesEach) {}

    private final List<String> refused = new ArrayList<>();

    @SuppressWarnings("NullAway.Init") // Each test sets its own.
    private Scene scene;

    private int names;

    @AfterEach
    void stop() {
        scene.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"BLIND", "READ_FIRST"})
    void threeTimesTheCeilingIsServedNearItAndEndsWithItsCause(Kind kind) {
        start();
        Traffic traffic = new Traffic("app", kind, () -> anyThreeOf(COLLECTIONS));
        Ceiling ceiling = ceilingOf(traffic);

        traffic.offer(3 * ceiling.perSecond, 12);
        for (int spell = 0; spell < 4; spell++) {
            long before = messages();
            scene.pass(3);
            double rate = traffic.commitsPerSecond(3);
            assertThat(rate).as("spell %d", spell).isGreaterThan(0.8 * ceiling.perSecond);
            assertThat((messages() - before) / (3 * rate)).isLessThan(1.2 * ceiling.messagesEach);
        }

        long recoveredNanos = now() + 3 * SECOND;
        traffic.offer(ceiling.perSecond / 3, 5);
        scene.pass(16);
        assertThat(traffic.slowestInAHundredSince(recoveredNanos)).isLessThan(Duration.ofMillis(100));
        assertThat(refused).isNotEmpty();
        String lookup = "lookup { id: '" + refused.getFirst() + "' }";
        assertThat(scene.call(lookup).getFailure().getCode())
                .as("a refusal did nothing")
                .isEqualTo(Status.Code.NOT_FOUND.value());
    }

    @ParameterizedTest
    @EnumSource(names = {"BLIND", "READ_FIRST"})
    void aConvoyThatIsOverloadedDoesNoWorseThanTwoRounds(Kind kind) {
        start();
        Ceiling ofTwoRounds = ceilingOf(new Traffic("app", kind, () -> anyThreeOf(COLLECTIONS)));
        scene.close();
        start(true);
        Traffic traffic = new Traffic("app", kind, () -> anyThreeOf(COLLECTIONS));
        Ceiling ceiling = ceilingOf(traffic);
        assertThat(scene.count("fused")).isGreaterThan(traffic.ended.size() / 2);

        traffic.offer(3 * ceiling.perSecond, 12);
        for (int spell = 0; spell < 4; spell++) {
            scene.pass(3);
            assertThat(traffic.commitsPerSecond(3)).as("spell %d", spell).isGreaterThan(0.8 * ofTwoRounds.perSecond);
        }

        long recoveredNanos = now() + 3 * SECOND;
        traffic.offer(ofTwoRounds.perSecond / 3, 5);
        scene.pass(16);
        assertThat(traffic.slowestInAHundredSince(recoveredNanos)).isLessThan(Duration.ofMillis(100));
    }

    @ParameterizedTest
    @EnumSource(names = {"BLIND", "CLAIMS_TO_HAVE_BEGUN"})
    void aModestTenantIsServedBesideOneThatFloods(Kind kind) {
        start();
        assertThat(modestWaitBeside(kind, 8)).isLessThan(Duration.ofSeconds(1));
    }

    /// Nodes that share a machine stay gathered, however full their leader is.
    @Test
    void soIsItInAConvoy() {
        scene = new Scene(
                cluster -> cluster.members().forEach(host -> host.nameItsMachine("one")),
                Plans.idle(5, COLLECTIONS).withConvoys(true));
        scene.cluster.members().forEach(host -> host.machine.chargeForMessages(MESSAGE));

        assertThat(modestWaitBeside(Kind.BLIND, 10)).isLessThan(Duration.ofSeconds(1));
        assertThat(scene.count("fused")).isGreaterThan(10 * scene.count("unfused"));
    }

    /// The flood ends before the leader's groups are spread, which takes about 7 s of it.
    @Test
    void andInAConvoyOfSeparateMachines() {
        start(true);
        assertThat(modestWaitBeside(Kind.BLIND, 6)).isLessThan(Duration.ofSeconds(1));
    }

    /// See "While a full leader's groups are spread" among the known issues.
    @Test
    void knownIssueAModestTenantWaitsWhileAFullLeadersGroupsAreSpread() {
        start(true);
        Duration wait = modestWaitBeside(Kind.BLIND, 10, 6);
        assertThatThrownBy(() -> assertThat(wait).isLessThan(Duration.ofSeconds(1)))
                .isInstanceOf(AssertionError.class);
    }

    private Duration modestWaitBeside(Kind kind, int seconds) {
        return modestWaitBeside(kind, seconds, seconds);
    }

    /// Requires that all its bookings commit, and that the cluster is near its ceiling for 6 s.
    ///
    /// @param judgedUntil the second at which those end. A convoy's ceiling holds only until its groups are spread
    private Duration modestWaitBeside(Kind kind, int seconds, int judgedUntil) {
        Traffic greedy = new Traffic("greedy", kind, () -> anyThreeOf(COLLECTIONS));
        Traffic modest = new Traffic("modest", Kind.READ_FIRST, () -> anyThreeOf(COLLECTIONS));
        Ceiling ceiling = ceilingOf(greedy);

        long sinceNanos = now();
        greedy.offer(3 * ceiling.perSecond, seconds);
        modest.offer(ceiling.perSecond / 10, seconds);
        scene.pass(judgedUntil);
        assertThat(greedy.commitsPerSecond(6) + modest.commitsPerSecond(6)).isGreaterThan(0.8 * ceiling.perSecond);
        scene.pass(seconds - judgedUntil + 11);
        assertThat(modest.ended).allMatch(Booking::committed);
        // What a calm node lets in at first is seconds of work for these.
        return modest.slowestInAHundredSince(sinceNanos + 3 * SECOND);
    }

    /// The nodes start slow, and at once meet all who have waited for them, who each call again when they are refused.
    @ParameterizedTest
    @EnumSource
    void aBacklogDoesNotFloodNodesThatHaveAllRestarted(Kind kind) {
        start();
        scene.cluster.members().forEach(host -> host.machine.chargeForMessages(MESSAGE.multipliedBy(2)));
        Traffic traffic = new Traffic("app", kind, () -> anyThreeOf(COLLECTIONS));
        Ceiling ceiling = ceilingOf(traffic);
        scene.cluster.members().forEach(host -> host.machine.crash());
        scene.cluster.members().forEach(Host::start);
        assertThat(scene.world.runUntil(() -> scene.cluster.running().size() == 5, Simulation.PATIENCE))
                .isTrue();

        IntStream.range(0, 10_000).forEach(_ -> traffic.keepBookingUntil(now() + 20 * SECOND));
        scene.pass(20);
        // A caller that claims to have begun gets twice the pool, which is ten seconds of work for these.
        double least = kind == Kind.CLAIMS_TO_HAVE_BEGUN ? 0.1 : 0.5;
        assertThat(traffic.commitsPerSecond(14)).isGreaterThan(least * ceiling.perSecond);
    }

    @Test
    void anIdleNodeRefusesNoneOfThousandsOfLongPolls() {
        scene = new Scene(Plans.idle(5, COLLECTIONS));
        var poll = ChangesRequest.newBuilder().setCollection("c0");
        poll.getWaitBuilder().setSeconds(2);
        List<Call> polls = Collections.nCopies(
                4_000,
                Call.newBuilder().setChanges(poll).setDeadlineMillis(10_000).build());
        List<Answer> answers = new ArrayList<>();
        Host host = scene.cluster.host(0);
        Requester followers = new Requester(ClientIds.of("app", 1));
        host.machine
                .process()
                .after(0, () -> host.nodeService().runnerFor(followers).call(polls, answers::add));
        scene.pass(4);

        assertThat(answers.stream().filter(Answer::hasChanges).count()).isEqualTo(polls.size());
    }

    /// Ten seconds of those calls are several times all the nodes' credits.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callsThatWaitForACollectionWhichCannotCommitShutNoOthersOut(boolean convoys) {
        start(convoys);
        Traffic sound = new Traffic("app", Kind.BLIND, () -> anyThreeOf(COLLECTIONS.subList(1, 10)));
        Traffic parked = new Traffic("app", Kind.BLIND, () -> List.of("c0"));
        // Nothing is fused under this stall, so it comes before the ceiling is measured.
        scene.setFaults("stalls { collection: 'c0' step: PEND }");
        Ceiling ceiling = ceilingOf(sound);

        long sinceNanos = now();
        parked.offer(ceiling.perSecond / 2, 10);
        sound.offer(ceiling.perSecond / 4, 10);
        scene.pass(21);

        assertThat(parked.ended).noneMatch(Booking::committed);
        assertThat(sound.slowestInAHundredSince(sinceNanos)).isLessThan(Duration.ofMillis(200));
    }

    /// A name's shard may be in either cell, so the sound bookings are given names whose shard is in their own.
    @Test
    void aSlowCellServesNearItsCeilingAndDelaysNoOther() {
        scene = new Scene(Plans.idle(10, 4, COLLECTIONS));
        Catalog catalog = NewCollectionsTest.catalogOf(scene.cluster.host(0));
        int slowCell = requireNonNull(catalog.collection("c0")).cell();
        scene.cluster.members().stream()
                .filter(host -> catalog.nodes().get(host.id()).cell() == slowCell)
                .forEach(host -> host.machine.chargeForMessages(MESSAGE));
        Traffic slow = within(catalog, cell -> cell == slowCell);
        Traffic sound = within(catalog, cell -> cell != slowCell);
        Ceiling ceiling = ceilingOf(slow);

        long sinceNanos = now();
        slow.offer(3 * ceiling.perSecond, 12);
        sound.offer(100, 12);
        scene.pass(12);
        assertThat(slow.commitsPerSecond(8)).isGreaterThan(0.8 * ceiling.perSecond);
        scene.pass(11);
        assertThat(sound.ended).allMatch(Booking::committed);
        assertThat(sound.slowestInAHundredSince(sinceNanos)).isLessThan(Duration.ofMillis(500));
    }

    private Traffic within(Catalog catalog, IntPredicate isCell) {
        List<String> own = COLLECTIONS.stream()
                .filter(name ->
                        isCell.test(requireNonNull(catalog.collection(name)).cell()))
                .toList();
        Traffic traffic = new Traffic("app", Kind.BLIND, () -> anyThreeOf(own));
        traffic.isName = name -> isCell.test(
                requireNonNull(catalog.group(catalog.shardOf(Bytes.of(name)))).cell());
        return traffic;
    }

    /// Only messages take time here, and a fused booking sends hardly any. So a ceiling is one of two rounds.
    private void start() {
        start(false);
    }

    private void start(boolean convoys) {
        scene = new Scene(Plans.idle(5, COLLECTIONS).withConvoys(convoys));
        scene.cluster.members().forEach(host -> host.machine.chargeForMessages(MESSAGE));
    }

    private Ceiling ceilingOf(Traffic traffic) {
        IntStream.range(0, 200).forEach(_ -> traffic.keepBookingUntil(now() + 3 * SECOND));
        scene.pass(1);
        long before = messages();
        scene.pass(2);
        double rate = traffic.commitsPerSecond(2);
        Ceiling ceiling = new Ceiling(rate, (messages() - before) / (2 * rate));
        scene.pass(2);
        return ceiling;
    }

    private List<String> anyThreeOf(List<String> collections) {
        int first = scene.world.random().nextInt(collections.size());
        return IntStream.range(first, first + 3)
                .mapToObj(i -> collections.get(i % collections.size()))
                .toList();
    }

    private long messages() {
        return scene.cluster.running().stream()
                .flatMap(host -> host.status().getCountersMap().entrySet().stream())
                .filter(counter -> counter.getKey().startsWith("sent_"))
                .mapToLong(counter -> counter.getValue())
                .sum();
    }

    private long now() {
        return scene.world.nowNanos();
    }
}
