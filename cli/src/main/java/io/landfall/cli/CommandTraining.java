package io.landfall.cli;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.landfall.api.Answer;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.Entry;
import io.landfall.api.LandfallGrpc;
import io.landfall.api.Outcome;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/// Runs the commands for data against a stand-in for a node, so that the JDK can keep the classes that they load.
/// Loading
/// those is most of such a command's time. The launcher calls it when it has no cache. See journal/each-feature.md.
public final class CommandTraining extends LandfallGrpc.LandfallImplBase {
    private static final List<String> COMMANDS =
            List.of("get a k", "scan a --json", "changes a", "submit --put a/k=v --add a/n=1 --check a/k=0");

    private CommandTraining() {}

    public static void main(String[] args) throws IOException {
        Server standIn = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
                .addService(new CommandTraining())
                .build()
                .start();
        int failures = 0;
        for (String command : COMMANDS) {
            failures +=
                    Main.commandLine().execute((command + " --cluster 127.0.0.1:" + standIn.getPort()).split(" ", -1));
        }
        System.exit(failures);
    }

    @Override
    public StreamObserver<Calls> session(StreamObserver<Answers> answers) {
        return new StreamObserver<>() {
            @Override
            public void onNext(Calls calls) {
                for (Call call : calls.getCallsList()) {
                    answers.onNext(
                            Answers.newBuilder().addAnswers(answerTo(call)).build());
                }
            }

            @Override
            public void onError(Throwable closed) {}

            @Override
            public void onCompleted() {
                answers.onCompleted();
            }
        };
    }

    private static Answer.Builder answerTo(Call call) {
        Answer.Builder answer = Answer.newBuilder().setTag(call.getTag());
        Entry entry = Entry.newBuilder().setKey("k").setRevision(1).setText("v").build();
        switch (call.getRequestCase()) {
            case READ -> answer.getReadBuilder().addEntries(entry);
            case SCAN -> answer.getScanBuilder().addEntries(entry);
            case CHANGES -> answer.getChangesBuilder().setRevision(0);
            case SUBMIT -> answer.getOutcomeBuilder().setId("t").setOutcome(Outcome.Kind.COMMITTED);
            default -> answer.getFailureBuilder().setCode(Status.Code.INVALID_ARGUMENT.value());
        }
        return answer;
    }
}
