package io.landfall.server;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import java.util.List;
import java.util.function.Consumer;

/// [NodeService#call], for one requester.
public interface CallRunner {
    void call(List<Call> calls, Consumer<Answer> answers);
}
