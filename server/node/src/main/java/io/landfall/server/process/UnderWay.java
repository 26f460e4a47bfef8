package io.landfall.server.process;

import io.landfall.api.BackupCatalog;
import io.landfall.api.Part;
import io.landfall.core.ledger.BeginRecord;
import io.landfall.core.ledger.OfflineShard;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.LapseNames;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Roster;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.Watermark;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Base64;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/// What a stopped node knows beside its rows, above all of the transactions that were under way. No one copy can tell
/// how they ended.
public sealed interface UnderWay {
    /// The file speaks for the whole of a group's copy, whose log ended here. So a ticket that it lacks is not open.
    record Group(int group, int term, long index) implements UnderWay {}

    /// The node's log of that group ends here, and as far as its disk shows, has all that it has acknowledged.
    ///
    /// @param voters of that log's latest configuration
    /// @param noted whether the node's note shows that too. Never in format 4
    record Log(Group end, int node, List<Integer> voters, boolean noted) implements UnderWay {}

    /// Whether a restore or an import had begun and not ended, as of that many of the directory's events.
    record Restore(int version, boolean unfinished) implements UnderWay {}

    /// The collection was dropped at that revision, so its file has no keys.
    ///
    /// @param reached whether this copy has the drop, and so knows how each of its recent parts ended
    record Dropped(long revision, boolean reached) implements UnderWay {}

    /// The collection that a name in the file's expiries stands for. It may have been dropped since.
    record Target(String name, int group) implements UnderWay {}

    /// A part that has not landed in this copy of its collection.
    record Staged(Ticket ticket, String id, boolean atomic, boolean revoked, Part part) implements UnderWay {
        public TransactionId parsedId() {
            return TransactionId.parse(Bytes.of(id));
        }

        /// Not named like a getter, which an export would write as one more field.
        public boolean belongsToALapse() {
            return LapseNames.homeOf(Bytes.of(id)).isPresent();
        }
    }

    /// The group's record of a convoy. Of several, the oldest comes first.
    ///
    /// @param record a [Roster] and a [ConvoyReport] in Base64
    record Convoy(int group, String record) implements UnderWay {
        public static Convoy of(Roster roster, ConvoyReport report) {
            Encoder out = roster.write(new Encoder());
            report.write(out);
            return new Convoy(report.group(), Base64.getEncoder().encodeToString(out.toArray()));
        }

        public Roster roster() {
            return Roster.read(new Decoder(Base64.getDecoder().decode(record)));
        }

        public ConvoyReport report() {
            Decoder in = new Decoder(Base64.getDecoder().decode(record));
            var _ = Roster.read(in);
            return ConvoyReport.read(in);
        }
    }

    /// The value of a key that a revoked part adds to.
    record Counter(String key, long value) implements UnderWay {}

    /// How the ticket's part has ended in this copy of its collection, or ends if it never lands.
    ///
    /// @param state a [PartState] in Base64
    record Standing(Ticket ticket, String state) implements UnderWay {
        public static Standing of(Ticket ticket, PartState state) {
            Encoder out = new Encoder();
            state.write(out);
            return new Standing(ticket, Base64.getEncoder().encodeToString(out.toArray()));
        }

        public PartState decoded() {
            return PartState.read(new Decoder(Base64.getDecoder().decode(state)));
        }
    }

    /// This copy of a collection has forgotten the receipts of these tickets, which have ended.
    ///
    /// @param watermark a [Watermark] in Base64
    record Forgotten(String watermark) implements UnderWay {
        public static Forgotten of(Watermark watermark) {
            Encoder out = new Encoder();
            watermark.write(out);
            return new Forgotten(Base64.getEncoder().encodeToString(out.toArray()));
        }

        public Watermark decoded() {
            return Watermark.read(new Decoder(Base64.getDecoder().decode(watermark)));
        }
    }

    /// All that BEGIN has recorded of a ticket that is [Begun], in Base64.
    record Binding(Ticket ticket, String begin) implements UnderWay {
        public static Binding of(Ticket ticket, BeginRecord begin) {
            return new Binding(ticket, Base64.getEncoder().encodeToString(OfflineShard.encode(begin)));
        }

        public byte[] decoded() {
            return Base64.getDecoder().decode(begin);
        }
    }

    /// The shard's names with an earlier time have expired.
    record Horizon(int shard, long millis) implements UnderWay {}

    /// The cluster's collections and settings, as of that many of the directory's events.
    record Directory(int version, BackupCatalog catalog) implements UnderWay {}

    /// How the ticket's part ended in this copy of its collection.
    record Receipt(Ticket ticket, boolean committed) implements UnderWay {}

    /// A copy of the ticket's shard has its BEGIN, and no outcome.
    record Begun(Ticket ticket, Group shard, List<Integer> collections) implements UnderWay {}

    /// A copy of the ticket's shard has an outcome for its ID.
    ///
    /// @param revisions of the parts that landed, by group, and [#UNKNOWN] for one whose collection was given up.
    ///     If the transaction is committed all the same, that part has a revision which no copy has reached
    record Ended(Ticket ticket, Group shard, SortedMap<Integer, Long> revisions) implements UnderWay {
        public static final long UNKNOWN = -1;

        public static Ended of(Ticket ticket, Group shard, TransactionOutcome outcome) {
            SortedMap<Integer, Long> revisions = new TreeMap<>();
            for (TransactionOutcome.Share share : outcome.parts()) {
                if (share.partState() instanceof PartState.Committed(long revision)) {
                    revisions.put(share.collection(), revision);
                } else if (share.partState() instanceof PartState.Unknown) {
                    boolean isOwed = outcome.kind() == TransactionOutcome.Kind.COMMITTED;
                    revisions.put(share.collection(), isOwed ? Long.MAX_VALUE : UNKNOWN);
                }
            }
            return new Ended(ticket, shard, revisions);
        }
    }

    /// A copy of the ticket's shard has neither.
    record Unknown(Ticket ticket, Group shard) implements UnderWay {}
}
