package io.landfall.core.ledger;

import static java.util.Objects.requireNonNull;

import io.landfall.core.model.Closure;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.TransactionOutcome.Share;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Makes partials of the joints in blocks that count only because a collection was given up. Such a block may have been
/// confirmed, so it lands. But that collection may also lack its share, and have served rivals without it.
///
/// The rows are written again, and not changed as they are applied, since the convoy's leader may have applied them.
final class UnknownJoints {
    private UnknownJoints() {}

    /// Returns the decisions that must follow those of the blocks.
    static byte[] amend(List<Decoder> blocks, Set<Integer> givenUp) {
        Map<Bytes, IdRow> rows = new LinkedHashMap<>();
        blocks.forEach(decisions ->
                LoggedOutcomes.forEachPut(decisions, (key, stored) -> rows.put(key, IdRow.of(key, stored))));
        Encoder out = new Encoder();
        for (IdRow own : rows.values()) {
            // Only a joint's commit is put, since any other closes a ticket.
            if (own.outcome instanceof TransactionOutcome commit
                    && commit.kind() == TransactionOutcome.Kind.COMMITTED
                    && commit.parts().stream().anyMatch(part -> givenUp.contains(part.collection()))) {
                TransactionId id = IdKeys.id(own.key);
                IdRow name = requireNonNull(rows.get(IdKeys.of(id.name())));
                own.outcome = without(givenUp, commit);
                name.closure = Closure.open();
                id.write(out.choice(LedgerReplica.Decision.OPEN_PARTIAL));
                put(own, out);
                if (id.attempt() > 1) {
                    put(name, out);
                }
            }
        }
        return out.toArray();
    }

    private static TransactionOutcome without(Set<Integer> givenUp, TransactionOutcome commit) {
        List<Share> parts = commit.parts().stream()
                .map(part -> givenUp.contains(part.collection())
                                && part.partState() instanceof PartState.Committed(long revision)
                        ? new Share(part.collection(), new PartState.Unknown(revision))
                        : part)
                .toList();
        return new TransactionOutcome(TransactionOutcome.Kind.PARTIAL, Reason.NONE, 0, parts, commit.stamp());
    }

    private static void put(IdRow row, Encoder out) {
        out.choice(LedgerReplica.Decision.PUT).bytes(row.key).array(row.encode());
        if (IdKeys.millis(row.key) != IdKeys.UNTIMED) {
            out.choice(LedgerReplica.Decision.PUT)
                    .bytes(IdKeys.lasting(row.key))
                    .array(row.encode());
        }
    }
}
