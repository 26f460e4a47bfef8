package io.landfall.core.runtime;

import io.landfall.core.model.BlockHeader;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.Roster;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.core.wire.Numbered;
import io.landfall.core.wire.Numbering;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/// Writes the log entries of a convoy, which [HeldEntries] reads. Any other entry is plain decisions.
public final class ConvoyEntry {
    /// The first byte of each. No decision of a collection or of a shard may have this number.
    static final byte TAG = 127;

    /// A share within an entry. It reaches to the next one, so it includes the plain decisions behind it.
    ///
    /// @param start how many bytes of the entry's decisions come before it
    public record Share(BlockHeader block, int start) {
        void write(Encoder out) {
            block.write(out).number(start);
        }

        static Share read(Decoder in) {
            return new Share(BlockHeader.read(in), in.integer());
        }
    }

    enum Kind implements Numbered {
        JOIN(0),
        SHARES(1),
        END(2),
        FORGET(3),
        WITHOUT(4),
        AMENDED_END(5);

        static final Numbering<Kind> ALL = Numbering.of(values());

        private final int number;

        Kind(int number) {
            this.number = number;
        }

        @Override
        public int number() {
            return number;
        }

        private Encoder begin(int bytes) {
            return new Encoder(bytes + 32).number(TAG).choice(this);
        }
    }

    private ConvoyEntry() {}

    /// Every replica must hold nothing when it gets here: a mark or an end in the log must cover all earlier shares.
    public static byte[] join(Roster roster) {
        return roster.write(Kind.JOIN.begin(4 * roster.terms().size())).toArray();
    }

    /// It belongs to the group's last JOIN. After that convoy's end it may have no share.
    ///
    /// @param mark every block through this one is settled
    /// @param shares in the order of their blocks, or none
    public static byte[] shares(long mark, List<Share> shares, Encoder decisions) {
        return Kind.SHARES
                .begin(24 * shares.size() + decisions.size())
                .number(mark)
                .list(shares, Share::write)
                .raw(decisions.buffer(), 0, decisions.size())
                .toArray();
    }

    public static byte[] mark(long settled) {
        return shares(settled, List.of(), new Encoder(0));
    }

    /// Applies what is held through that block, and discards the rest. It does nothing in a group that has an end of
    /// that convoy, or no record of it.
    public static byte[] end(ConvoyId convoy, long lastBlock) {
        return convoy.write(Kind.END.begin(0)).number(lastBlock).toArray();
    }

    /// The same, and then carries out these decisions.
    static byte[] amendedEnd(ConvoyId convoy, long lastBlock, byte[] decisions) {
        return convoy.write(Kind.AMENDED_END.begin(decisions.length))
                .number(lastBlock)
                .raw(decisions, 0, decisions.length)
                .toArray();
    }

    /// Only after the end.
    public static byte[] forget(ConvoyId convoy) {
        return convoy.write(Kind.FORGET.begin(0)).toArray();
    }

    /// From here on the group takes no end that rests on a report of those groups. They include any that it has named.
    public static byte[] without(ConvoyId convoy, Set<Integer> givenUp) {
        return convoy.write(Kind.WITHOUT.begin(0))
                .integers(new TreeSet<>(givenUp))
                .toArray();
    }

    /// Whether it may change more than a mark.
    public static boolean changesARecord(byte[] entry) {
        return isOne(entry) && entry[1] != Kind.SHARES.number;
    }

    /// The decisions in any entry of a collection or a shard, whether or not they have counted.
    public static byte[] decisionsOf(byte[] entry) {
        if (!isOne(entry)) {
            return entry;
        }
        Decoder in = new Decoder(entry, 1, entry.length);
        Kind kind = in.choice(Kind.ALL);
        if (kind == Kind.SHARES) {
            in.skipNumbers(1);
            var _ = in.list(Share::read);
        } else if (kind == Kind.AMENDED_END) {
            var _ = ConvoyId.read(in);
            in.skipNumbers(1);
        } else {
            return new byte[0];
        }
        return Arrays.copyOfRange(entry, in.position(), entry.length);
    }

    /// The decisions that a member held when it saved these rows, in their order.
    public static List<byte[]> heldIn(GroupRows.View saved) {
        return HeldEntries.decisionsIn(saved);
    }

    static boolean isOne(byte[] entry) {
        return entry.length > 0 && entry[0] == TAG;
    }
}
