package io.landfall.core.coordinator;

import static java.util.Objects.requireNonNull;

import io.landfall.core.ledger.LedgerRecord;
import io.landfall.core.ledger.LedgerShard;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.NameFate;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.LongPolls;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProposalBatcher;

/// A shard's partial outcomes: listing them, following them, and closing one by acknowledgement. The other way to
/// close one is a repair, which is submitted like any transaction.
final class PartialsHandler {
    private final GroupContext context;
    private final LedgerShard ledger;
    private final ProposalBatcher proposals;
    private final TransactionTable transactions;
    private final LongPolls longPolls;

    PartialsHandler(GroupContext context, LedgerShard ledger, TransactionTable transactions) {
        this.context = context;
        this.ledger = ledger;
        this.transactions = transactions;
        proposals = ledger.proposals();
        longPolls = new LongPolls(context, proposals, ledger::partials);
    }

    void list(ReplyAddress from, ToLedger.ListPartials request) {
        ledger.listPartials(from, request);
    }

    void cancel(ReplyAddress from) {
        longPolls.cancel(from);
    }

    void feed(ReplyAddress from, ToLedger.FeedPartials request) {
        longPolls.await(from, request.after(), request.waitMillis(), () -> ledger.feedPartials(from, request));
    }

    /// An open repair may already have landed, so it keeps the partial from being closed any other way. A successor
    /// inherits that repair's ticket, and with it this rule.
    void acknowledge(ReplyAddress from, ToLedger.Acknowledge request, LedgerRecord record) {
        CoordinatedTransaction repair = transactions.ofName(request.id().repairName());
        if (record.outcome() == null && transactions.ofId(request.id()) == null) {
            NameFate fate = transactions.fateOf(request.id().name(), record);
            proposals.answer(
                    from, new ToGateway.Declined(ToGateway.Declined.Why.UNKNOWN_ID, "", fate.isBlank() ? null : fate));
        } else if (record.closure() == null) {
            decline(from, ToGateway.Declined.Why.NOT_PARTIAL, "'" + request.id() + "' is not a partial");
        } else if (repair != null) {
            context.mark(Metric.ACKNOWLEDGED_DURING_REPAIR);
            String what = "'" + repair.header().id() + "' is under way";
            proposals.answer(from, new ToGateway.Declined(ToGateway.Declined.Why.BEING_REPAIRED, what, record.fate()));
        } else {
            if (record.hasOpenPartial()) {
                context.mark(Metric.ACKNOWLEDGED);
                ledger.acknowledge(record, request.note());
            }
            proposals.answer(from, new ToGateway.OutcomeReply(requireNonNull(record.outcome()), false, record.fate()));
        }
    }

    void tick() {
        longPolls.tick();
    }

    private void decline(ReplyAddress from, ToGateway.Declined.Why why, String message) {
        proposals.answer(from, new ToGateway.Declined(why, message));
    }
}
