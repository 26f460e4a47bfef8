package io.landfall.server.process;

import io.landfall.api.Outcome;
import io.landfall.api.PartOutcome;
import io.landfall.core.collection.LoggedDecision;
import io.landfall.core.collection.OfflineCollection;
import io.landfall.core.collection.SavedChanges;
import io.landfall.core.directory.Catalog;
import io.landfall.core.ledger.LoggedOutcomes;
import io.landfall.core.model.Part;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import io.landfall.core.runtime.ConvoyEntry;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.replication.log.DamagedSegment;
import io.landfall.replication.member.SetAsideEntries;
import io.landfall.server.calls.OutcomeMapper;
import io.landfall.storage.SetAsideFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// What a set-aside copy knows of transactions, beyond a collection's saved changes.
public final class SetAsideOutcomes {
    public enum Kind {
        COLLECTION,
        LEDGER,
        UNKNOWN
    }

    /// For an end whose beginning was in rows that are lost.
    private static final TransactionId UNKNOWN = new TransactionId(Bytes.EMPTY, 1);

    private SetAsideOutcomes() {}

    public static boolean isSegment(Path file) {
        return DamagedSegment.isSegment(file);
    }

    /// Reads one group's entries in files of a log. Returns those files in which nothing is intact.
    public static List<Path> readSegments(List<Path> files, int group, Kind kind, Consumer<Outcome> visitor)
            throws IOException {
        SetAsideEntries entries = new SetAsideEntries();
        List<Path> empty = new ArrayList<>();
        for (Path file : files) {
            if (!entries.addSegment(file, group)) {
                empty.add(file);
            }
        }
        try {
            var _ = SetAsideCopy.withoutRows(rows -> read(rows, entries, kind, visitor));
        } catch (Decoder.Malformed e) {
            throw new IOException("group " + group + " is of another kind: check --kind", e);
        }
        return empty;
    }

    /// @param files one copy, of which only the first file may have rows
    /// @param ifNoRows what to take a copy for that has only log entries
    public static void read(List<Path> files, Kind ifNoRows, Consumer<Outcome> visitor) throws IOException {
        Path file = files.getFirst();
        SetAsideEntries entries = entriesAlone(files.subList(1, files.size()));
        if (String.valueOf(file.getFileName()).startsWith("group-" + Catalog.DIRECTORY + ".")) {
            throw new IOException(file + " is a copy of the directory, which has no transactions");
        }
        try {
            Kind kind = SetAsideCopy.load(file, (rows, first) -> {
                entries.add(first);
                return read(rows, entries, ifNoRows, visitor);
            });
            if (kind == Kind.UNKNOWN) {
                throw new IOException(
                        file + " has no rows to tell its kind by: add --kind collection or --kind ledger");
            }
        } catch (Decoder.Malformed e) {
            throw new IOException(file + " is another kind of group's copy: check --kind", e);
        }
    }

    private static SetAsideEntries entriesAlone(List<Path> files) throws IOException {
        SetAsideEntries entries = new SetAsideEntries();
        for (Path file : files) {
            AtomicBoolean hasRows = new AtomicBoolean();
            entries.add(SetAsideFile.read(file, (_, _, _) -> hasRows.set(true)));
            if (hasRows.get()) {
                throw new IOException(file + " has rows, so a copy begins with it: name it first, or alone");
            }
        }
        return entries;
    }

    private static Kind read(GroupRows.View rows, SetAsideEntries entries, Kind ifNoRows, Consumer<Outcome> visitor) {
        Kind ofRows = SavedChanges.isCollection(rows) ? Kind.COLLECTION : Kind.LEDGER;
        Kind kind = SetAsideCopy.hasRows(rows) ? ofRows : ifNoRows;
        if (kind == Kind.UNKNOWN) {
            return kind;
        }
        // Only the other groups could say whether a held share counted, so it is listed like any entry of the log.
        List<byte[]> decisions = Stream.concat(
                        ConvoyEntry.heldIn(rows).stream(),
                        entries.payloads().stream().map(ConvoyEntry::decisionsOf))
                .toList();
        if (kind == Kind.COLLECTION) {
            ofCollection(rows, decisions, visitor);
        } else {
            ofShard(rows, decisions, visitor);
        }
        return kind;
    }

    private static void ofShard(GroupRows.View rows, List<byte[]> entries, Consumer<Outcome> visitor) {
        LoggedOutcomes.forEach(
                rows,
                entries,
                (id, outcome) ->
                        visitor.accept(OutcomeMapper.of(id == null ? UNKNOWN : id, outcome, StoppedNode::standInName)
                                .clearMessage()
                                .build()));
    }

    /// Gives each part that the entries end, and then each that stays open, as an outcome with that part and no kind.
    private static void ofCollection(GroupRows.View rows, List<byte[]> entries, Consumer<Outcome> visitor) {
        Map<Ticket, Outcome.Builder> open = new LinkedHashMap<>();
        for (OfflineCollection.Open part : new OfflineCollection(0, rows).openParts()) {
            open.put(part.ticket(), staged(part.header().id(), Part.decode(part.body())));
        }
        entries.stream().flatMap(entry -> LoggedDecision.allOf(entry).stream()).forEachOrdered(decision -> {
            if (decision instanceof LoggedDecision.Staged part) {
                open.put(part.ticket(), staged(part.header().id(), part.part()));
            } else if (decision instanceof LoggedDecision.Committed(Ticket ticket, long revision)) {
                Outcome.Builder ended = Objects.requireNonNullElse(open.remove(ticket), staged(UNKNOWN, Part.EMPTY));
                ended.getPartsBuilder(0).setState(PartOutcome.State.LANDED).setRevision(revision);
                visitor.accept(ended.build());
            } else if (decision instanceof LoggedDecision.Landed(TransactionId id, Part part, long revision)) {
                Outcome.Builder ended = staged(id, part);
                ended.getPartsBuilder(0).setState(PartOutcome.State.LANDED).setRevision(revision);
                visitor.accept(ended.build());
            } else if (decision instanceof LoggedDecision.Barred
                    && open.remove(decision.ticket()) instanceof Outcome.Builder ended) {
                ended.getPartsBuilder(0).setState(PartOutcome.State.NOT_LANDED);
                visitor.accept(ended.build());
            }
        });
        open.values().forEach(part -> visitor.accept(part.build()));
    }

    private static Outcome.Builder staged(TransactionId id, Part part) {
        Encoder body = new Encoder();
        part.write(body);
        return Outcome.newBuilder()
                .setId(id.toString())
                .addParts(PartOutcome.newBuilder()
                        .setState(PartOutcome.State.STAGED)
                        .addAllActions(OutcomeMapper.actions(body.toArray(), StoppedNode::standInName)));
    }
}
