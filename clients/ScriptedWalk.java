import module java.base;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.transact.Clocks;
import io.landfall.transact.Cluster;
import io.landfall.transact.FinishedRun;
import io.landfall.transact.TurnPolicy;

/// Lends a node's side of `transact` to the scripted nodes of the Node.js and Python tests:
///
///     ./landfall java clients/ScriptedWalk.java
///
/// Each line of input is a number and a message in hexadecimal. The first with a number is a finish or a
/// function's read, and each later one is the answer to its last step. Each gets one line: `step CALL`, or at
/// last `done ANSWER`.
class ScriptedWalk implements Cluster, Clocks {
    record Step(Call call, Consumer<Answer> answered) {}

    final Deque<Step> steps = new ArrayDeque<>();
    Answer answer;

    static void main() throws IOException {
        Map<String, ScriptedWalk> open = new HashMap<>();
        for (String line; (line = IO.readln()) != null; ) {
            String[] words = line.split(" ", -1);
            byte[] message = HexFormat.of().parseHex(words[1]);
            ScriptedWalk walk = open.computeIfAbsent(words[0], _ -> new ScriptedWalk());
            if (walk.steps.isEmpty()) {
                walk.start(Call.parseFrom(message));
            } else {
                walk.steps.remove().answered().accept(Answer.parseFrom(message));
            }
            if (walk.steps.isEmpty()) {
                IO.println("done " + HexFormat.of().formatHex(open.remove(words[0]).answer.toByteArray()));
            } else {
                IO.println("step " + HexFormat.of().formatHex(walk.steps.peek().call().toByteArray()));
            }
        }
    }

    void start(Call call) {
        Consumer<Answer> done = last -> answer = last;
        if (call.hasTransact()) {
            new FinishedRun(call.getTransact(), this, this, nanoTime(), call.getDeadlineMillis(), done)
                    .start(call.getBegun());
        } else {
            call(call.toBuilder().setRead(TurnPolicy.plain(call.getRead(), nowMicros())).build(), done);
        }
    }

    @Override
    public void call(Call call, Consumer<Answer> answered) {
        steps.add(new Step(call, answered));
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long nowMicros() {
        return System.currentTimeMillis() * 1_000;
    }
}
