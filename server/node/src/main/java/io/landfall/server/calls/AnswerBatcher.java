package io.landfall.server.calls;

import io.landfall.replication.loop.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/// Hands a loop's small answers to the API together, at the end of its turn. One by one, the first would wake a
/// session's thread, and the rest would take further messages, each of which costs as much as dozens of answers.
final class AnswerBatcher {
    /// A larger answer goes at once, since nobody is charged for it here.
    private static final int MOST_HELD_BYTES = 1 << 10;

    final AnswerWriter writer = new AnswerWriter();

    private final Loop loop;
    private final Runnable deliver = this::deliver;
    private final List<ClientAnswer> answers = new ArrayList<>();
    private final List<Consumer<ClientAnswer>> receivers = new ArrayList<>();

    AnswerBatcher(Loop loop) {
        this.loop = loop;
    }

    void add(ClientAnswer.Encoded answer, Consumer<ClientAnswer> receiver) {
        if (answer.length() > MOST_HELD_BYTES) {
            receiver.accept(answer);
            return;
        }
        if (answers.isEmpty()) {
            loop.beforeSending(deliver);
        }
        answers.add(answer);
        receivers.add(receiver);
    }

    private void deliver() {
        for (int i = 0; i < answers.size(); i++) {
            receivers.get(i).accept(answers.get(i));
        }
        answers.clear();
        receivers.clear();
    }
}
