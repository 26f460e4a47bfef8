package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.group.Term;
import io.landfall.core.message.Address;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.replication.loop.Loop;
import io.landfall.server.post.LoopServices;
import io.landfall.server.post.Marks;
import io.landfall.server.post.Post;
import io.landfall.server.post.Routes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/// Asks groups' leaders on behalf of clients, from one loop. Every request is safe to repeat, so it is sent again
/// whenever the leader changes or stays silent, until it is answered or its deadline passes.
public final class Gateway {
    /// One request, and what to do with its result.
    public interface Errand {
        int group();

        /// @param waitMillis how long the leader may keep it before answering with what it has
        Message request(int waitMillis);

        void answered(ToGateway answer);

        void timedOut();

        /// Whether it is for this node's own member, leader or not.
        default boolean isLocal() {
            return false;
        }
    }

    private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(700);
    /// Left for a leader's last word to arrive.
    private static final long RETURN_TRIP_NANOS = MILLISECONDS.toNanos(100);

    private static final class Pending {
        final Errand errand;
        final Address address;
        final long deadlineNanos;
        long sentNanos;
        int sentRoute;
        long patienceNanos = ASK_AGAIN_NANOS;

        Pending(Errand errand, Address address, long deadlineNanos) {
            this.errand = errand;
            this.address = address;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final Post post;
    private final Routes routes;
    private final Marks marks;
    private final int inbox;
    private final Gate gate;
    private final Map<Long, Pending> pending = new LinkedHashMap<>();
    private long nextCall;
    private boolean ticking;

    /// @param firstCall random, so that a late answer to this node's earlier life matches no call of this one
    public Gateway(LoopServices services, long firstCall) {
        post = services.post();
        routes = services.routes();
        marks = services.marks();
        inbox = post.loop().index() - post.loops();
        nextCall = firstCall;
        gate = new Gate(post.loop().nanoTime(), post.loop().beatNanos());
    }

    public Post post() {
        return post;
    }

    public Loop loop() {
        return post.loop();
    }

    /// @param begun whether the call goes on with work that is under way
    boolean admits(boolean begun) {
        return gate.admits(pending.size(), begun, loop().nanoTime());
    }

    Marks marks() {
        return marks;
    }

    /// The node that is thought to lead the group, or -1.
    int leaderOf(int group) {
        return routes.target(group);
    }

    Gate gate() {
        return gate;
    }

    public void ask(Errand errand, long deadlineNanos) {
        Pending call = new Pending(errand, new Address(post.self(), inbox, nextCall++), deadlineNanos);
        pending.put(call.address.call(), call);
        send(call, loop().nanoTime());
        keepTicking();
    }

    public void ask(int group, Message request, long deadlineNanos, Consumer<ToGateway> answered, Runnable timedOut) {
        ask(new SimpleErrand(group, request, answered, timedOut), deadlineNanos);
    }

    public void answered(long call, ToGateway answer) {
        Pending waiting = pending.remove(call);
        if (waiting != null) {
            waiting.errand.answered(answer);
        }
    }

    /// Completes once every submit that is under way now has been answered. Any thread may call.
    public CompletableFuture<Void> finishSubmits() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        loop().execute(() -> awaitAnswers(
                pending.values().stream()
                        .filter(call -> call.errand.request(0) instanceof ToLedger.Submit)
                        .map(call -> call.address.call())
                        .toList(),
                done));
        return done;
    }

    private void awaitAnswers(List<Long> calls, CompletableFuture<Void> done) {
        if (calls.stream().anyMatch(pending::containsKey)) {
            loop().schedule(Term.tickNanos(calls.size(), loop().beatNanos()), () -> awaitAnswers(calls, done));
        } else {
            done.complete(null);
        }
    }

    private void send(Pending call, long nowNanos) {
        Errand errand = call.errand;
        call.sentNanos = nowNanos;
        call.sentRoute = routes.version(errand.group());
        long left = call.deadlineNanos - nowNanos;
        Message request =
                errand.request((int) NANOSECONDS.toMillis(Math.max(0, left - Math.min(RETURN_TRIP_NANOS, left / 2))));
        if (errand.isLocal()) {
            post.sendTo(post.self(), errand.group(), call.address, request);
        } else {
            post.send(errand.group(), call.address, request);
        }
    }

    private void keepTicking() {
        if (!ticking && !pending.isEmpty()) {
            ticking = true;
            loop().schedule(Term.tickNanos(pending.size(), loop().beatNanos()), this::tick);
        }
    }

    private void tick() {
        long now = loop().nanoTime();
        List<Pending> expired = new ArrayList<>();
        for (Pending call : pending.values()) {
            if (now - call.deadlineNanos >= 0) {
                expired.add(call);
            } else if (routes.version(call.errand.group()) != call.sentRoute) {
                send(call, now);
            } else if (now - call.sentNanos >= loop().patienceNanos(call.patienceNanos)) {
                call.patienceNanos = routes.isFirstHand(call.errand.group()) ? 3 * ASK_AGAIN_NANOS : ASK_AGAIN_NANOS;
                routes.doubt(call.errand.group(), now);
                send(call, now);
            }
        }
        for (Pending call : expired) {
            pending.remove(call.address.call());
            call.errand.timedOut();
        }
        ticking = false;
        keepTicking();
    }

    private record SimpleErrand(int group, Message message, Consumer<ToGateway> onAnswer, Runnable onTimeout)
            implements Errand {
        @Override
        public Message request(int waitMillis) {
            return message;
        }

        @Override
        public void answered(ToGateway answer) {
            onAnswer.accept(answer);
        }

        @Override
        public void timedOut() {
            onTimeout.run();
        }

        @Override
        public boolean isLocal() {
            return message instanceof ToCollection.ListChanges changes && changes.local();
        }
    }
}
