package io.landfall.checker.promises;

import io.landfall.checker.Findings;
import io.landfall.checker.facts.Facts;
import java.util.List;
/// One thing that the documents promise. docs/verification.md says where.

public abstract class Promise {
    private final String name;
    private final String claim;

    Promise(String name, String claim) {
        this.name = name;
        this.claim = claim;
    }

    public static List<Promise> all() {
        return List.of(
                new OneOutcome(),
                new OutcomesAreTrue(),
                new AppliedOnce(),
                new OneAttemptLands(),
                new ReuseIsAnError(),
                new FatesAreTrue(),
                new DeclinesHold(),
                new FunctionsEnd(),
                new ReplaysAreMarked(),
                new MetadataIsKept(),
                new ChecksHeld(),
                new RefusalsWereTrue(),
                new RealTimeOrder(),
                new OneSerialOrder(),
                new ReadsAreRight(),
                new TentativeReads(),
                new ReplicasAgree(),
                new PartialsNeedARival(),
                new PartialsAreListed(),
                new ClosedOnce(),
                new FeedHasEachPartialOnce(),
                new StreamHasEachLandingOnce(),
                new ExpiryIsFinal(),
                new AtomicsAreWhole(),
                new AtomicsAreSeen(),
                new AnswersAreWellFormed(),
                new EverythingFinishes());
    }

    public static Promise serializable() {
        return new OneSerialOrder();
    }

    public final String name() {
        return name;
    }

    public final String claim() {
        return claim;
    }

    public abstract void check(Facts facts, Findings findings);
}
