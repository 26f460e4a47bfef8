package io.landfall.bench.verify;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/// What atomic commits claim about one collection. Their answers have no revisions, so each claim waits here, under the
/// hash of its transaction's ID, until the collection's changes show where that landed.
final class UnnumberedParts {
    /// @param what which claim it is, and so what its three numbers mean; see [Claims]
    interface Visitor {
        void visit(long transactionHash, long what, long first, long second, long third);
    }

    private static final int CLAIM_LONGS = 5;

    private final LongList claims = new LongList();

    void add(long transactionHash, long what, long first, long second, long third) {
        claims.add(transactionHash);
        claims.add(what);
        claims.add(first);
        claims.add(second);
        claims.add(third);
    }

    long size() {
        return claims.size() / CLAIM_LONGS;
    }

    void forEach(Visitor visitor) {
        for (long at = 0; at < claims.size(); at += CLAIM_LONGS) {
            visitor.visit(
                    claims.get(at), claims.get(at + 1), claims.get(at + 2), claims.get(at + 3), claims.get(at + 4));
        }
    }

    void write(DataOutput out) throws IOException {
        out.writeLong(claims.size());
        for (long at = 0; at < claims.size(); at++) {
            out.writeLong(claims.get(at));
        }
    }

    void addFrom(DataInput in) throws IOException {
        for (long left = in.readLong(); left > 0; left--) {
            claims.add(in.readLong());
        }
    }
}
