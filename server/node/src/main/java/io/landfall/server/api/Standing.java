package io.landfall.server.api;

import io.landfall.server.budget.FairScheduler;

/// What one connection has shown of its caller, and so whose turns it takes. Use it on the connection's thread.
///
/// Until it has presented a good token, its input takes the strangers' turns, and so does its TLS handshake. Strangers
/// wait for each other, by address and then by connection, but nobody is refused for what another connection did.
final class Standing {
    private final FairScheduler known;
    private final FairScheduler strangers;
    private final int client;
    private boolean isProven;
    private boolean hasForged;
    private String justRefused = "";
    private int waitingChecks;

    Standing(FairScheduler known, FairScheduler strangers, int client) {
        this.known = known;
        this.strangers = strangers;
        this.client = client;
    }

    /// Input stays behind the checks that wait, so only one turn's requests can wait at a time.
    void inTurn(Runnable input) {
        if (waitingChecks == 0) {
            justRefused = "";
        }
        if (isProven && waitingChecks == 0) {
            known.run(client, 0, input);
        } else {
            strangers.runLater(client, input);
        }
    }

    boolean isProven() {
        return isProven;
    }

    void prove() {
        isProven = true;
    }

    void noteForged(String authorization) {
        hasForged = true;
        justRefused = authorization;
    }

    boolean hasForged() {
        return hasForged;
    }

    /// A caller with a wrong token may have sent many calls at once, and one check answers them all.
    boolean wasJustRefused(String authorization) {
        return justRefused.equals(authorization);
    }

    void queueCheck(Runnable check) {
        waitingChecks++;
        strangers.runLater(client, () -> {
            waitingChecks--;
            check.run();
        });
    }
}
