package io.landfall.checker;

import io.landfall.api.Transaction;

/// What the workloads' transactions say of themselves.
public final class Labels {
    private Labels() {}

    /// Gives each of the four fields to half of all calls. It draws nothing, so a call's resends are alike.
    ///
    /// @param call differs between two deliveries of one request, which so disagree
    public static Transaction.Builder say(Transaction.Builder transaction, String name, int call) {
        int choice = name.hashCode() ^ call;
        return transaction
                .setLabel((choice & 1) == 0 ? "" : "step-" + (choice & 3))
                .setContext((choice & 2) == 0 ? "" : "context of " + name)
                .setResult((choice & 4) == 0 ? "" : "result № " + call)
                .setActor((choice & 8) == 0 ? "" : "user:" + name);
    }
}
