package io.landfall.torture;

import static io.landfall.torture.Requests.add;
import static io.landfall.torture.Requests.call;
import static io.landfall.torture.Requests.committed;
import static io.landfall.torture.Requests.part;
import static io.landfall.torture.Requests.read;
import static io.landfall.torture.Requests.submit;

import io.landfall.api.Call;
import io.landfall.api.Transaction;
import io.landfall.checker.Census;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;

/// Once the faults and the clients have stopped: demands that the cluster recovers, and reads its final state.
final class Ending {
    private static final int MAX_QUESTIONS_IN_FLIGHT = 1000;

    private record Reply(Census.Question question, Operation result) {}

    private final Run run;
    private final Recorder recorder;

    Ending(Run run) {
        this.run = run;
        recorder = run.recorder();
    }

    void finish() {
        Findings recovers =
                run.promise("recovers", "With no help, every node serves again and nothing stays open or reserved.");
        Watch watch = run.watch();
        run.note("waiting for the cluster to recover");
        recorder.disconnect();
        boolean recovered = recovers.require(run.await(watch::allServe), "not all serve: %s", watch.describe())
                && recovers.require(run.await(() -> watch.openWork() == 0), "work stays open: %s", watch.describe());
        if (recovered) {
            var stuck = new CopyOnWriteArrayList<>(run.collections());
            Crowd.forEach(run.collections(), collection -> {
                var attempts = new AtomicInteger();
                if (run.await(() -> takeWhole(collection, attempts.incrementAndGet()))) {
                    stuck.remove(collection);
                }
            });
            recovers.require(stuck.isEmpty(), "nothing commits in %s", stuck);
        }
        run.note("reading the final state");
        recorder.disconnect();
        recorder.history().healed(recorder.nowNanos());
        takeCensus(recovered ? run.plan().patience() : Duration.ofSeconds(10));
        recorder.disconnect();
    }

    /// A check of the whole collection conflicts with any write that is still reserved.
    private boolean takeWhole(String collection, int attempt) {
        long revision = recorder.ask(read(collection, "end")).heard().getRead().getRevision();
        return committed(recorder.ask(submit(Transaction.newBuilder()
                .setId(collection + "-end-" + attempt)
                .addParts(part(collection).setRevision(revision).addActions(add("end", 1)))
                .build())));
    }

    /// Gives up on a stage only when nothing but repeats have been asked for this long.
    private void takeCensus(Duration patience) {
        var census = new Census(recorder.history().build());
        var waiting = new ArrayDeque<>(census.start());
        var replies = new LinkedBlockingQueue<Reply>();
        long progressNanos = recorder.nowNanos();
        try (var crowd = new Crowd()) {
            for (int inFlight = 0; !census.done(); inFlight--) {
                for (; inFlight < MAX_QUESTIONS_IN_FLIGHT && !waiting.isEmpty(); inFlight++) {
                    Census.Question question = waiting.remove();
                    crowd.start(() -> replies.add(new Reply(question, ask(question))));
                }
                Reply reply = replies.take();
                if (!reply.question().repeated()) {
                    progressNanos = recorder.nowNanos();
                } else if (recorder.nowNanos() - progressNanos > patience.toNanos()) {
                    census.stopWaiting();
                }
                waiting.addAll(census.answered(reply.question(), reply.result()));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }

    private Operation ask(Census.Question question) {
        if (question.repeated()) {
            Crowd.sleepMillis(250);
        }
        Call.Builder call = call().mergeFrom(question.call());
        if (question.node() == Census.ANY_NODE) {
            return recorder.ask(call);
        }
        return recorder.knows(question.node())
                ? recorder.ask(question.node(), call)
                : new Operation(question.node(), 0, 0, call.build(), null);
    }
}
