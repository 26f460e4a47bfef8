package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.core.wire.Numbered;
import io.landfall.core.wire.Numbering;
import java.util.ArrayList;
import java.util.List;

/// What became of a transaction.
///
/// @param reason why it was lost
/// @param otherAttempt for [Reason#OTHER_ATTEMPT], the attempt that stood in its way; else 0
public record TransactionOutcome(Kind kind, Reason reason, int otherAttempt, List<Share> parts, AttemptStamp stamp) {
    public enum Kind implements Numbered {
        COMMITTED(0),
        LOST(1),
        PARTIAL(2),
        PENDING(3);

        private static final Numbering<Kind> ALL = Numbering.of(values());

        private final int number;

        Kind(int number) {
            this.number = number;
        }

        @Override
        public int number() {
            return number;
        }
    }

    /// Added to the number of its kind, if metadata follow its stamp.
    private static final int HAS_METADATA = 4;

    /// Only a partial keeps its context, and only a landing its result. One that is undone may have told its result.
    public TransactionOutcome {
        if (stamp.metadata().textBytes() > 0) {
            TransactionMetadata kept =
                    kind == Kind.PARTIAL ? stamp.metadata() : stamp.metadata().withoutContext();
            boolean hadLanded = kind == Kind.COMMITTED || kind == Kind.PARTIAL || reason == Reason.UNDONE;
            stamp = stamp.with(hadLanded ? kept : kept.withoutResult());
        }
    }

    /// One part, as last heard.
    public record Share(int collection, PartState partState) {}

    public static TransactionOutcome pending(List<Share> parts) {
        return new TransactionOutcome(Kind.PENDING, Reason.NONE, 0, parts, AttemptStamp.NONE);
    }

    /// A part is [PartState.Unknown] here only if it was staged for good, and its collection was then given up.
    public static TransactionOutcome committed(List<Share> parts) {
        return new TransactionOutcome(Kind.COMMITTED, Reason.NONE, 0, parts, AttemptStamp.NONE);
    }

    /// Only for a transaction of which no COMMIT can ever be sent, or none has had any effect.
    public static TransactionOutcome lost(Reason reason, List<Share> parts) {
        List<Share> causes = new ArrayList<>(parts.size());
        for (Share part : parts) {
            PartState cause = switch (part.partState) {
                case PartState.Refused refused -> refused;
                case PartState.Dropped dropped -> new PartState.Dropped(dropped.reason(), dropped.key(), new byte[0]);
                default -> PartState.absent();
            };
            causes.add(new Share(part.collection, cause));
        }
        return new TransactionOutcome(Kind.LOST, reason, 0, causes, AttemptStamp.NONE);
    }

    /// The outcome once every part is final. Parts without actions leave no effects, so they cannot make a partial.
    /// One that is unknown may have landed, and been read.
    public static TransactionOutcome of(List<Share> parts) {
        boolean allCommitted = true;
        boolean anyEffects = false;
        for (Share part : parts) {
            if (part.partState instanceof PartState.Committed(long revision)) {
                anyEffects |= revision > 0;
            } else {
                allCommitted = false;
                anyEffects |= part.partState instanceof PartState.Unknown;
            }
        }
        if (allCommitted || anyEffects) {
            return new TransactionOutcome(
                    allCommitted ? Kind.COMMITTED : Kind.PARTIAL, Reason.NONE, 0, parts, AttemptStamp.NONE);
        }
        return lost(cause(parts), parts);
    }

    /// The first reason that a collection gave. A refused write is final, so it counts only if no other part was
    /// turned away: it may have come from a read whose check has failed, or was never made.
    ///
    /// An add that fitted when it was staged never counts: the rival that overtook it may have changed such a read.
    public static Reason cause(List<Share> parts) {
        Reason refusedWrite = null;
        for (Share part : parts) {
            Reason reason = switch (part.partState) {
                case PartState.Refused refused -> refused.reason() == Reason.SATURATED ? Reason.BUSY : refused.reason();
                case PartState.Dropped dropped -> causeOf(dropped);
                default -> Reason.NONE;
            };
            if (reason.isRefusedWrite()) {
                refusedWrite = refusedWrite == null ? reason : refusedWrite;
            } else if (reason != Reason.NONE) {
                return reason;
            }
        }
        return refusedWrite == null ? Reason.INTERRUPTED : refusedWrite;
    }

    private static Reason causeOf(PartState.Dropped part) {
        return part.reason().isFailedAdd() ? Reason.BUSY : part.reason();
    }

    public TransactionOutcome stamped(AttemptStamp begun) {
        return new TransactionOutcome(kind, reason, otherAttempt, parts, begun);
    }

    /// Whether it is an atomic transaction's commit, of which some part has yet to get its revision. It is stored so
    /// only if that part's collection was given up.
    public boolean lacksRevisions() {
        for (int i = 0; kind == Kind.COMMITTED && i < parts.size(); i++) {
            if (!(parts.get(i).partState instanceof PartState.Committed)) {
                return true;
            }
        }
        return false;
    }

    public boolean hasUnknownPart() {
        return parts.stream().anyMatch(part -> part.partState instanceof PartState.Unknown);
    }

    public boolean landed() {
        return kind == Kind.COMMITTED || kind == Kind.PARTIAL;
    }

    public void write(Encoder out) {
        boolean hasMetadata = !stamp.metadata().isEmpty();
        out.number(kind.number() + (hasMetadata ? HAS_METADATA : 0));
        if (kind == Kind.LOST) {
            out.choice(reason).number(otherAttempt);
        }
        out.list(parts, (part, o) -> part.partState.write(o.number(part.collection)));
        stamp.write(out);
        if (hasMetadata) {
            stamp.metadata().write(out);
        }
    }

    public static TransactionOutcome read(Decoder in) {
        int head = in.integer();
        Kind kind = Kind.ALL.find(head & ~HAS_METADATA);
        if (kind == null) {
            throw new Decoder.Malformed("unknown choice " + head);
        }
        Reason reason = kind == Kind.LOST ? in.choice(Reason.ALL) : Reason.NONE;
        int otherAttempt = kind == Kind.LOST ? in.integer() : 0;
        List<Share> parts = in.list(i -> new Share(i.integer(), PartState.read(i)));
        AttemptStamp stamp = AttemptStamp.read(in);
        return new TransactionOutcome(
                kind,
                reason,
                otherAttempt,
                parts,
                (head & HAS_METADATA) == 0 ? stamp : stamp.with(TransactionMetadata.read(in)));
    }
}
