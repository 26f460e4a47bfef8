package io.landfall.server.group;

import io.landfall.core.message.ToLedger;
import io.landfall.core.model.TransactionOutcome;
import java.util.function.Consumer;

/// Takes a group's own transactions to the ledger, from the group's loop.
public interface OwnSubmits {
    void submit(int loop, ToLedger.Submit submit, Consumer<TransactionOutcome> outcome);
}
