package io.landfall.bench.hops;

/// The stretches of a booking's critical path, in their order.
enum Leg {
    START("the benchmark starts it", Cause.CLIENT),
    RETRIES("attempts that lost", Cause.RIVALS),
    READ_OUT("read: client to node", Cause.CLIENT),
    READ_TO_LOOP("read: API thread to loop", Cause.MESSAGES),
    READ("read: at the leader, with its turn", Cause.RIVALS),
    READ_BACK("read: loop to client, and any other read", Cause.CLIENT),
    SUBMIT_OUT("submit: client to node", Cause.CLIENT),
    SUBMIT_TO_LOOP("submit: API thread to loop", Cause.MESSAGES),
    TO_COORDINATOR("submit: gateway to coordinator", Cause.MESSAGES),
    FUSED("checked and committed in one round", Cause.ROUNDS),
    LOOKUP("coordinator looks up the ID", Cause.DECIDING),
    PEND("PEND to the collection", Cause.MESSAGES),
    BEFORE_STAGING("admission, until the round begins", Cause.DECIDING),
    STAGING("round that stages", Cause.ROUNDS),
    STAGED("STAGED to the coordinator", Cause.MESSAGES),
    BEGIN("rest of BEGIN's round", Cause.ROUNDS),
    COMMIT("COMMIT to the collection", Cause.MESSAGES),
    BEFORE_COMMITTING("until the round begins", Cause.DECIDING),
    COMMITTING("round that commits", Cause.ROUNDS),
    COMMITTED("COMMITTED to the coordinator", Cause.MESSAGES),
    TO_GATEWAY("outcome: coordinator to gateway", Cause.MESSAGES),
    ANSWER("outcome: loop to client", Cause.CLIENT);

    enum Cause {
        CLIENT("client and gRPC", "#e69f00"),
        MESSAGES("messages and waits for a loop", "#56b4e9"),
        DECIDING("leaders deciding", "#009e73"),
        ROUNDS("replication and fsync", "#0072b2"),
        RIVALS("reads and rivals", "#d55e00");

        final String label;
        final String colour;

        Cause(String label, String colour) {
            this.label = label;
            this.colour = colour;
        }
    }

    final String label;
    final Cause cause;

    Leg(String label, Cause cause) {
        this.label = label;
        this.cause = cause;
    }
}
