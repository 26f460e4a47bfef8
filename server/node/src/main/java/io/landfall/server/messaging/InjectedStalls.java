package io.landfall.server.messaging;

import io.landfall.api.Faults.Stall;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import java.util.List;
import java.util.function.Supplier;

/// Messages that a test has asked this node to lose. There are none unless it was started with `--test-faults`.
public final class InjectedStalls {
    private final Supplier<Catalog> catalog;
    private volatile List<Stall> stalls = List.of();

    public InjectedStalls(Supplier<Catalog> catalog) {
        this.catalog = catalog;
    }

    public void set(List<Stall> replacement) {
        stalls = List.copyOf(replacement);
    }

    /// A fused transaction sends no messages, so it would pass by the stalls that make partials.
    public boolean allowsFusing() {
        return stalls.isEmpty() || stalls.stream().allMatch(stall -> stall.getStep() == Stall.Step.GROUP_WRITE);
    }

    public boolean holdsEntriesOf(int group) {
        return !stalls.isEmpty()
                && ((isLedger(group) && matches(Stall.Step.LEDGER_WRITE, group))
                        || (group != Catalog.DIRECTORY && matches(Stall.Step.GROUP_WRITE, group)));
    }

    /// @param group the group that a request is for, or that a reply is from
    boolean drops(int group, Message message) {
        return !stalls.isEmpty() && matches(stepOf(message), group);
    }

    private boolean isLedger(int group) {
        return group != Catalog.DIRECTORY && !catalog.get().isCollection(group);
    }

    private boolean matches(Stall.Step step, int group) {
        Catalog.Group placed = catalog.get().group(group);
        String name = placed == null ? "" : placed.name();
        return step != Stall.Step.STEP_UNSPECIFIED
                && stalls.stream()
                        .anyMatch(stall -> stall.getStep() == step
                                && (stall.getCollection().isEmpty()
                                        || stall.getCollection().equals(name)));
    }

    private static Stall.Step stepOf(Message message) {
        return switch (message) {
            case ToCollection.Pend _ -> Stall.Step.PEND;
            case ToCollection.Step step ->
                switch (step.verb()) {
                    case INQUIRE, LOST -> Stall.Step.INQUIRE;
                    case RESTAGE -> Stall.Step.RESTAGE;
                    case COMMIT, FINISH -> Stall.Step.COMMIT;
                    case CANCEL, DISCARD, FREEZE -> Stall.Step.CANCEL;
                    case PEEK -> Stall.Step.STEP_UNSPECIFIED;
                };
            case ToLedger.AskLanding _ -> Stall.Step.INQUIRE;
            case ToLedger.PartReply _, ToLedger.Yielded _ -> Stall.Step.PART_REPLY;
            case ToGateway.OutcomeReply _ -> Stall.Step.OUTCOME_REPLY;
            default -> Stall.Step.STEP_UNSPECIFIED;
        };
    }
}
