package io.landfall.core.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.Rounds;
import io.landfall.core.message.Address;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/// Those who wait for one transaction's outcome.
final class Callers {
    private record Caller(Address address, long deadlineNanos) {}

    private final Host host;
    private final Rounds rounds;
    private final Supplier<Outcome> soFar;
    private final List<Caller> callers = new ArrayList<>(1);

    Callers(Host host, Rounds rounds, Supplier<Outcome> soFar) {
        this.host = host;
        this.rounds = rounds;
        this.soFar = soFar;
    }

    void add(Address address, int waitMillis) {
        if (waitMillis == 0) {
            answerPending(address);
            return;
        }
        for (Caller caller : callers) {
            if (caller.address.equals(address)) {
                return;
            }
        }
        callers.add(new Caller(address, host.nanoTime() + MILLISECONDS.toNanos(waitMillis)));
    }

    void answerImpatient(long nowNanos) {
        for (int i = callers.size() - 1; i >= 0; i--) {
            if (nowNanos - callers.get(i).deadlineNanos >= 0) {
                answerPending(callers.remove(i).address);
            }
        }
    }

    /// "Committed everywhere" need not wait for the ledger, since any successor would find the same. The rest must.
    void answerAll(Outcome outcome) {
        ToGateway.Verdict verdict = new ToGateway.Verdict(outcome, false);
        if (outcome.kind() == Outcome.Kind.COMMITTED) {
            host.mark(Mark.COMMITTED);
            callers.forEach(caller -> host.reply(caller.address, verdict));
        } else {
            host.mark(outcome.kind() == Outcome.Kind.LOST ? Mark.LOST : Mark.PARTIAL);
            callers.forEach(caller -> rounds.answer(caller.address, verdict));
        }
    }

    private void answerPending(Address address) {
        rounds.answer(address, new ToGateway.Verdict(soFar.get(), false));
    }
}
