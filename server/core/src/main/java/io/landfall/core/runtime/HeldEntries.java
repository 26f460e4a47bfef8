package io.landfall.core.runtime;

import static java.util.Objects.requireNonNull;

import io.landfall.core.model.BlockHeader;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.Roster;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Stands between a group's committed entries and its replica. It holds each share of a convoy's block, and all
/// decisions behind it, until the block is known to count. The convoy's end discards what is still held.
///
/// Invariant: the replica has applied a prefix of the decisions that will count, so nothing is ever undone. The first
/// held piece is a share beyond the mark of the last convoy that the group joined, and that convoy has no end here.
final class HeldEntries {
    /// Carries out decisions, which are final.
    interface Target {
        /// @param endsEntry whether they are the last of an entry that has any
        void carryOut(Decoder decisions, boolean endsEntry);
    }

    /// A share with the plain decisions behind it in its entry, or only plain decisions.
    private record Piece(@Nullable BlockHeader block, byte[] entry, int start, int end, boolean endsEntry) {
        void write(Encoder out) {
            out.optional(block, BlockHeader::write).number(end - start).raw(entry, start, end - start);
        }

        /// No leader's count of entries outlasts its replica object, so a saved piece ends none.
        static Piece read(Decoder in) {
            BlockHeader block = in.optional(BlockHeader::read);
            byte[] decisions = in.array();
            return new Piece(block, decisions, 0, decisions.length, false);
        }
    }

    private final Target target;
    private final ConvoyRecords records;
    private final ArrayDeque<Piece> held = new ArrayDeque<>(0);
    private final HeldRows rows = new HeldRows();
    private boolean heldChanged;

    HeldEntries(GroupRows.View saved, Target target) {
        this.target = target;
        records = new ConvoyRecords(saved);
        byte[] pieces = records.current() == null ? new byte[0] : rows.read(saved);
        if (pieces.length > 0) {
            held.addAll(new Decoder(pieces).list(Piece::read));
        }
    }

    static List<byte[]> decisionsIn(GroupRows.View saved) {
        return new HeldEntries(saved, (_, _) -> {})
                .held.stream().map(Piece::entry).toList();
    }

    void apply(byte[] entry) {
        if (!ConvoyEntry.isOne(entry)) {
            addPlain(entry, 0, entry.length, entry.length > 0);
            return;
        }
        Decoder in = new Decoder(entry, 1, entry.length);
        switch (in.choice(ConvoyEntry.Kind.ALL)) {
            case JOIN -> join(Roster.read(in));
            case SHARES -> addShares(in.number(), in.list(ConvoyEntry.Share::read), entry, in.position());
            case END, AMENDED_END -> end(ConvoyId.read(in), in.number(), in);
            case WITHOUT -> doWithout(ConvoyId.read(in), in.integers());
            case FORGET -> forget(ConvoyId.read(in));
        }
    }

    /// Applies the blocks through that one. Says whether that was news.
    boolean release(ConvoyId convoy, long settled) {
        ConvoyRecords.Record record = records.current();
        return record != null && record.roster.id().equals(convoy) && raiseMark(record, settled);
    }

    long releaseNext() {
        long block = requireNonNull(held.element().block).number();
        var _ = raiseMark(requireNonNull(records.current()), block);
        return block;
    }

    private void join(Roster roster) {
        if (holdsShares()) {
            throw new IllegalStateException("convoy " + roster.id() + " is joined while another's shares are held");
        }
        records.join(roster);
    }

    private void addShares(long mark, List<ConvoyEntry.Share> shares, byte[] entry, int first) {
        ConvoyRecords.Record record = records.current();
        if (record != null) {
            var _ = raiseMark(record, mark);
        }
        boolean hasDecisions = first < entry.length;
        addPlain(entry, first, endBefore(shares, 0, entry, first), hasDecisions && shares.isEmpty());
        for (int at = 0; at < shares.size(); at++) {
            long settled = requireNonNull(record, "a share outside any convoy").mark();
            ConvoyEntry.Share share = shares.get(at);
            int end = endBefore(shares, at + 1, entry, first);
            boolean endsEntry = hasDecisions && at == shares.size() - 1;
            // The leader may learn that a block is settled before it applies the entry.
            if (held.isEmpty() && share.block().number() <= settled) {
                target.carryOut(new Decoder(entry, first + share.start(), end), endsEntry);
            } else {
                hold(new Piece(share.block(), entry, first + share.start(), end, endsEntry));
            }
        }
    }

    private static int endBefore(List<ConvoyEntry.Share> shares, int next, byte[] entry, int first) {
        return next < shares.size() ? first + shares.get(next).start() : entry.length;
    }

    private void addPlain(byte[] entry, int start, int end, boolean endsEntry) {
        if (start == end) {
            return;
        }
        if (held.isEmpty()) {
            target.carryOut(new Decoder(entry, start, end), endsEntry);
        } else {
            hold(new Piece(null, entry, start, end, endsEntry));
        }
    }

    private void hold(Piece piece) {
        held.add(piece);
        heldChanged = true;
    }

    private boolean raiseMark(ConvoyRecords.Record record, long settled) {
        if (!records.raiseMark(record, settled)) {
            return false;
        }
        for (Piece next = held.peek();
                next != null && (next.block == null || next.block.number() <= settled);
                next = held.peek()) {
            held.remove();
            heldChanged = true;
            target.carryOut(new Decoder(next.entry, next.start, next.end), next.endsEntry);
        }
        return true;
    }

    private void end(ConvoyId convoy, long lastBlock, Decoder amendments) {
        ConvoyRecords.Record record = records.find(convoy);
        if (record == null) {
            return;
        }
        if (record.equals(records.current())) {
            var _ = raiseMark(record, lastBlock);
            heldChanged |= !held.isEmpty();
            held.clear();
            if (amendments.hasMore()) {
                target.carryOut(amendments, false);
            }
        }
        records.end(record, lastBlock);
    }

    /// The groups that it has logged that it does without, if that convoy's shares are held. Else none.
    Set<Integer> without(ConvoyId convoy) {
        ConvoyRecords.Record record = records.current();
        return record != null && record.roster.id().equals(convoy) && holdsShares() ? record.without() : Set.of();
    }

    /// The decisions that an end would apply, from the first share beyond that mark.
    List<Decoder> decisionsBetween(long mark, long lastBlock) {
        return held.stream()
                .dropWhile(piece -> piece.block == null || piece.block.number() <= mark)
                .takeWhile(piece -> piece.block == null || piece.block.number() <= lastBlock)
                .map(piece -> new Decoder(piece.entry, piece.start, piece.end))
                .toList();
    }

    private void doWithout(ConvoyId convoy, List<Integer> groups) {
        if (records.find(convoy) instanceof ConvoyRecords.Record record) {
            records.doWithout(record, groups);
        }
    }

    private void forget(ConvoyId convoy) {
        ConvoyRecords.Record record = records.find(convoy);
        if (record != null) {
            records.forget(record);
        }
    }

    boolean holdsShares() {
        return !held.isEmpty();
    }

    List<Roster> convoys() {
        return records.rosters();
    }

    /// The mark of the last convoy that the group joined, or 0 after its end.
    long mark() {
        ConvoyRecords.Record record = records.current();
        return record == null ? 0 : record.mark();
    }

    /// @param appliedTerm a group with no end reports only from a later term than the roster's
    Optional<ConvoyReport> report(ConvoyId convoy, int group, int appliedTerm) {
        ConvoyRecords.Record record = records.find(convoy);
        if (record == null) {
            return Optional.empty();
        }
        if (record.hasEnded()) {
            return Optional.of(new ConvoyReport.Ended(group, record.mark()));
        }
        if (appliedTerm <= record.roster.termOf(group)) {
            return Optional.empty();
        }
        List<BlockHeader> blocks = record.equals(records.current())
                ? held.stream().map(Piece::block).filter(Objects::nonNull).toList()
                : List.of();
        return Optional.of(new ConvoyReport.Holding(group, record.mark(), blocks, record.without()));
    }

    boolean hasUnsaved() {
        return heldChanged || records.hasUnsaved();
    }

    /// @param rowBytes the most that one row takes
    Consumer<GroupRows.Writer> takeUnsaved(int rowBytes) {
        Consumer<GroupRows.Writer> writes = records.takeUnsaved();
        if (heldChanged) {
            byte[] pieces = held.isEmpty()
                    ? new byte[0]
                    : new Encoder().list(List.copyOf(held), Piece::write).toArray();
            writes = writes.andThen(rows.replace(pieces, rowBytes));
        }
        heldChanged = false;
        return writes;
    }
}
