package io.landfall.backup;

import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.model.TransactionOutcome;
import java.time.Instant;
import java.util.List;

/// A transaction that a backup has seen land.
public record LandedTransaction(String id, Instant time, boolean partial, List<String> collections) {
    static LandedTransaction of(LedgerRecords.Landed landed, Manifest manifest) {
        TransactionOutcome outcome = landed.outcome();
        return new LandedTransaction(
                landed.id().toString(),
                Instant.ofEpochMilli(outcome.stamp().millis()),
                outcome.kind() == TransactionOutcome.Kind.PARTIAL,
                outcome.parts().stream()
                        .map(part -> manifest.collection(part.collection()).getName())
                        .toList());
    }
}
