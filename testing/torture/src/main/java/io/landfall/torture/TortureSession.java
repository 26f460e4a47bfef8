package io.landfall.torture;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import io.landfall.api.Answer;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.LandfallGrpc;
import io.landfall.checker.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// One stream to one node. Each call is recorded once: when its answer comes, however late, or when the stream ends.
final class TortureSession implements StreamObserver<Answers> {
    private static final int MAX_BATCH = 256;

    private record Sent(Call call, long startNanos, CompletableFuture<Operation> result) {}

    private final Recorder recorder;
    private final int node;
    private final ManagedChannel channel;
    private final BlockingQueue<Call> unsent = new LinkedBlockingQueue<>();
    private final Map<Long, Sent> unanswered = new HashMap<>();
    private boolean ended;

    private TortureSession(Recorder recorder, int node, String address) {
        this.recorder = recorder;
        this.node = node;
        channel = Grpc.newChannelBuilder("dns:///" + address, InsecureChannelCredentials.create())
                .maxInboundMessageSize(Integer.MAX_VALUE)
                .disableRetry()
                .directExecutor()
                .build();
    }

    static TortureSession open(Recorder recorder, int node, String address) {
        var session = new TortureSession(recorder, node, address);
        Thread.startVirtualThread(session::write);
        return session;
    }

    synchronized CompletableFuture<Operation> send(Call call) {
        var sent = new Sent(call, recorder.nowNanos(), new CompletableFuture<>());
        if (ended) {
            finish(sent, null);
        } else {
            unanswered.put(call.getTag(), sent);
            unsent.add(call);
        }
        return sent.result();
    }

    synchronized boolean ended() {
        return ended;
    }

    /// Whether a call has waited so long that the other end must have lost its power.
    synchronized boolean silentSince(long nanos) {
        return unanswered.values().stream().anyMatch(sent -> sent.startNanos() < nanos);
    }

    void end() {
        synchronized (this) {
            ended = true;
            unanswered.values().forEach(sent -> finish(sent, null));
            unanswered.clear();
        }
        channel.shutdownNow();
    }

    @Override
    public synchronized void onNext(Answers answers) {
        for (Answer answer : answers.getAnswersList()) {
            Sent sent = unanswered.remove(answer.getTag());
            if (sent != null) {
                finish(sent, answer);
            } else if (!ended) {
                // Recorded as the answer to an empty call, which the checker rejects.
                finish(new Sent(Call.getDefaultInstance(), recorder.nowNanos(), new CompletableFuture<>()), answer);
            }
        }
    }

    @Override
    public void onError(Throwable failure) {
        end();
    }

    @Override
    public void onCompleted() {
        end();
    }

    private void finish(Sent sent, @Nullable Answer answer) {
        var operation = new Operation(node, sent.startNanos(), recorder.nowNanos(), sent.call(), answer);
        recorder.history().add(operation);
        sent.result().complete(operation);
    }

    private void write() {
        StreamObserver<Calls> stream = LandfallGrpc.newStub(channel).session(this);
        try {
            while (!ended()) {
                Call first = unsent.poll(1, TimeUnit.SECONDS);
                if (first != null) {
                    var batch = new ArrayList<>(List.of(first));
                    unsent.drainTo(batch, MAX_BATCH - 1);
                    stream.onNext(Calls.newBuilder().addAllCalls(batch).build());
                }
            }
        } catch (InterruptedException _) {
            end();
        }
    }
}
