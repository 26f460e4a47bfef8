package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Collection;
import java.util.HexFormat;

/// What a transaction says of itself, and who sent it. Only the ledger has it, and it decides nothing.
///
/// Whatever holds one keeps its earlier form while it [#isEmpty], so none costs no byte. A gateway gives a submit
/// none before [ClusterVersion#METADATA]. See `journal/labels.md`.
///
/// @param label UTF-8, as are the next three. Each is empty if it was not given
/// @param by the ID of the token that submitted it, or 0
public record TransactionMetadata(Bytes label, Bytes context, Bytes result, Bytes actor, long by) {
    public static final TransactionMetadata NONE =
            new TransactionMetadata(Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, 0);

    /// The label of a partial that stands for a transaction whose shard was given up. Its context is that one's ID.
    public static final Bytes OF_A_GIVEN_UP_SHARD = Bytes.of("given-up-shard");

    /// Stands for a context in a feed's copy of a partial that an erasure has taken from. No UTF-8 has this byte.
    private static final Bytes ERASED = new Bytes(new byte[] {(byte) 0xFF});

    private static final int HAS_LABEL = 1;
    private static final int HAS_CONTEXT = 2;
    private static final int HAS_RESULT = 4;
    private static final int HAS_ACTOR = 8;
    private static final int HAS_BY = 16;

    public boolean isEmpty() {
        return by == 0 && textBytes() == 0;
    }

    public int textBytes() {
        return label.array().length + context.array().length + result.array().length + actor.array().length;
    }

    /// As tokens are listed and revoked. Empty if there is none.
    public String tokenId() {
        return by == 0 ? "" : HexFormat.of().toHexDigits(by);
    }

    public TransactionMetadata sentBy(long token) {
        return token == by ? this : new TransactionMetadata(label, context, result, actor, token);
    }

    public TransactionMetadata withoutContext() {
        return context.isEmpty() ? this : new TransactionMetadata(label, Bytes.EMPTY, result, actor, by);
    }

    public TransactionMetadata markedAsErased() {
        return new TransactionMetadata(label, ERASED, result, actor, by);
    }

    public boolean isMarkedAsErased() {
        return context.equals(ERASED);
    }

    /// As clients see it.
    public String contextText() {
        return isMarkedAsErased() ? "" : context.toString();
    }

    /// For an open partial that lacks what its repair needs. Repair workers choose partials by their labels.
    public TransactionMetadata keptFromWorkers() {
        return new TransactionMetadata(Bytes.of("erased:" + label), Bytes.EMPTY, result, actor, by);
    }

    TransactionMetadata withoutResult() {
        return result.isEmpty() ? this : new TransactionMetadata(label, context, Bytes.EMPTY, actor, by);
    }

    public Encoder write(Encoder out) {
        out.number((label.isEmpty() ? 0 : HAS_LABEL)
                | (context.isEmpty() ? 0 : HAS_CONTEXT)
                | (result.isEmpty() ? 0 : HAS_RESULT)
                | (actor.isEmpty() ? 0 : HAS_ACTOR)
                | (by == 0 ? 0 : HAS_BY));
        writeUnlessEmpty(label, out);
        writeUnlessEmpty(context, out);
        writeUnlessEmpty(result, out);
        writeUnlessEmpty(actor, out);
        return by == 0 ? out : out.fixed(by);
    }

    private static void writeUnlessEmpty(Bytes text, Encoder out) {
        if (!text.isEmpty()) {
            out.bytes(text);
        }
    }

    static TransactionMetadata read(Decoder in) {
        int flags = readFlags(in);
        return new TransactionMetadata(
                (flags & HAS_LABEL) == 0 ? Bytes.EMPTY : in.bytes(),
                (flags & HAS_CONTEXT) == 0 ? Bytes.EMPTY : in.bytes(),
                (flags & HAS_RESULT) == 0 ? Bytes.EMPTY : in.bytes(),
                (flags & HAS_ACTOR) == 0 ? Bytes.EMPTY : in.bytes(),
                (flags & HAS_BY) == 0 ? 0 : in.fixed());
    }

    private static int readFlags(Decoder in) {
        int flags = in.integer();
        if (flags == 0 || flags >= 2 * HAS_BY) {
            throw new Decoder.Malformed("unknown metadata " + flags);
        }
        return flags;
    }

    /// Writes itself, unless it is empty, and then a transaction's collections. Every transaction has one, so a
    /// count of 0 is free to say that metadata come first.
    public Encoder writeBefore(Collection<Integer> collections, Encoder out) {
        return (isEmpty() ? out : write(out.number(0))).integers(collections);
    }

    /// Reads up to the collections, which are a [List] of integers.
    public static TransactionMetadata readBeforeCollections(Decoder in) {
        return in.skipIfZero() ? read(in) : NONE;
    }

    public static void skipBeforeCollections(Decoder in) {
        if (in.skipIfZero()) {
            int flags = readFlags(in);
            for (int texts = Integer.bitCount(flags & ~HAS_BY); texts > 0; texts--) {
                in.skipArray();
            }
            in.skip((flags & HAS_BY) == 0 ? 0 : Long.BYTES);
        }
    }
}
