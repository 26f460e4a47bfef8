package io.landfall.server;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.server.calls.ClientAnswer;
import io.landfall.server.calls.ClientCall;
import java.util.List;
import java.util.function.Consumer;

/// [NodeService#run], for one requester.
public interface CallRunner {
    void run(List<ClientCall> calls, Consumer<ClientAnswer> answers);

    /// The same, with protobuf objects.
    default void call(List<Call> calls, Consumer<Answer> answers) {
        run(calls.stream().map(ClientCall::of).toList(), answer -> answers.accept(answer.message()));
    }
}
