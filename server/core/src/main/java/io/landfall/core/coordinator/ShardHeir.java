package io.landfall.core.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.core.ledger.LedgerShard;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.AttemptStamp;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionMetadata;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Ends the parts that shards which were given up have left open. They report to the first living shard.
///
/// Only the dead shard knew a ticket's collections, so all are asked, again and again, and nothing is kept between
/// two such surveys.
///
/// Invariants:
/// - No part that may have been confirmed is dropped.
/// - An atomic transaction that was confirmed has a part or a commit's receipt in each of its collections, dropped ones
///   too, for as long as any of its parts is open. So one that has fewer is lost, even if its refusal is forgotten.
/// - A transaction that may not end whole or lost is listed with the partials before any part of it lands. Its own name
///   has no outcome, so it is listed under one that this shard keeps.
final class ShardHeir {
    private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(500);
    private static final int MOST_BYTES_OF_AN_ID = 200;

    /// What the collections know of one ticket.
    private static final class Orphan {
        final List<Integer> openIn = new ArrayList<>();
        final List<Integer> committedIn = new ArrayList<>();
        boolean hasWritten;
        boolean isBarred;
    }

    private final GroupContext context;
    private final LedgerShard ledger;
    private final TransactionTable transactions;
    private final LedgerRecordLoader records;
    private final int shards;

    private final Set<Integer> awaited = new TreeSet<>();
    private final Map<Integer, ToLedger.Orphans> answers = new TreeMap<>();
    private List<Integer> dead = List.of();
    private long survey;
    private long nextAskNanos;

    ShardHeir(
            GroupContext context,
            LedgerShard ledger,
            TransactionTable transactions,
            LedgerRecordLoader records,
            int shards) {
        this.context = context;
        this.ledger = ledger;
        this.transactions = transactions;
        this.records = records;
        this.shards = shards;
        survey = (long) ledger.proposals().term() << Integer.SIZE;
        nextAskNanos = context.nanoTime();
    }

    /// A part of another shard has asked about itself. It goes on asking while it is open, so this needs no timer.
    void overdue(Ticket ticket) {
        long now = context.nanoTime();
        if (!context.isGivenUp(ticket.shard())
                || context.clusterVersion() < ClusterVersion.UNKNOWN_PARTS
                || now - nextAskNanos < 0) {
            return;
        }
        nextAskNanos = now + context.patienceNanos(ASK_AGAIN_NANOS);
        awaited.forEach(context::doubt);
        if (awaited.isEmpty()) {
            survey++;
            dead = IntStream.rangeClosed(1, shards)
                    .filter(context::isGivenUp)
                    .boxed()
                    .toList();
            collections().forEach(awaited::add);
        }
        awaited.removeIf(context::isGivenUp);
        awaited.forEach(collection -> context.send(collection, new ToCollection.ListOrphans(survey, dead)));
        settleIfAllHaveAnswered();
    }

    /// A catalog that has a shard as given up also has every collection that the shard can have used.
    private IntStream collections() {
        return IntStream.iterate(shards + 1, context::exists, group -> group + 1);
    }

    void onAnswer(ToLedger.Orphans answer) {
        if (answer.survey() == survey && awaited.remove(answer.collection())) {
            answers.put(answer.collection(), answer);
            settleIfAllHaveAnswered();
        }
    }

    private void settleIfAllHaveAnswered() {
        if (!awaited.isEmpty()) {
            return;
        }
        Map<Ticket, TransactionHeader> open = new TreeMap<>();
        Map<Ticket, Orphan> orphans = new TreeMap<>();
        answers.forEach((collection, answer) -> {
            for (ToLedger.Orphans.Open part : answer.open()) {
                open.put(part.ticket(), part.header());
                orphans.computeIfAbsent(part.ticket(), _ -> new Orphan()).openIn.add(collection);
            }
        });
        answers.forEach((collection, answer) -> {
            for (ToLedger.Orphans.Ended part : answer.ended()) {
                if (orphans.get(part.ticket()) instanceof Orphan orphan) {
                    orphan.isBarred |= !part.isCommitted();
                    orphan.hasWritten |= part.revision() > 0;
                    if (part.isCommitted()) {
                        orphan.committedIn.add(collection);
                    }
                }
            }
        });
        answers.clear();
        long unasked = collections().filter(context::isGivenUp).count();
        orphans.forEach((ticket, orphan) -> settle(ticket, requireNonNull(open.get(ticket)), orphan, unasked));
    }

    /// @param unasked how many collections have been given up too, where any part may have landed
    private void settle(Ticket ticket, TransactionHeader header, Orphan orphan, long unasked) {
        boolean mayAllBeStaged = orphan.openIn.size() + orphan.committedIn.size() + unasked >= header.countedParts();
        boolean mayBeConfirmed = header.mayBeConfirmedEarly() && !orphan.isBarred && mayAllBeStaged;
        boolean isWhole = header.isAtomic() && !orphan.isBarred && !orphan.committedIn.isEmpty();
        boolean lands = mayBeConfirmed || isWhole || orphan.hasWritten;
        Runnable end =
                () -> order(!lands ? Verb.DISCARD : header.isAtomic() ? Verb.COMMIT : Verb.FINISH, ticket, orphan);
        if (unasked == 0 && (isWhole || !lands)) {
            end.run();
            return;
        }
        TransactionId listed = new TransactionId(nameToList(ticket, header.id()), 1);
        records.withEntry(listed, record -> {
            if (record.outcome() == null && !record.isDecided() && transactions.ofName(listed.name()) == null) {
                ledger.listUnknown(record, unknown(header.id(), orphan));
            }
            ledger.proposals().afterCommit(end);
        });
    }

    /// Sent once, since the next survey finds a part that it did not reach.
    private void order(Verb verb, Ticket ticket, Orphan orphan) {
        orphan.openIn.forEach(
                collection -> context.send(collection, new ToCollection.Step(verb, ticket, Long.MAX_VALUE)));
    }

    private TransactionOutcome unknown(TransactionId id, Orphan orphan) {
        List<TransactionOutcome.Share> parts = Stream.concat(orphan.committedIn.stream(), orphan.openIn.stream())
                .map(collection -> new TransactionOutcome.Share(collection, PartState.Unknown.UNRECORDED))
                .toList();
        TransactionMetadata metadata = new TransactionMetadata(
                TransactionMetadata.OF_A_GIVEN_UP_SHARD, id.bytes(), Bytes.EMPTY, Bytes.EMPTY, 0);
        return new TransactionOutcome(
                TransactionOutcome.Kind.PARTIAL,
                Reason.NONE,
                0,
                parts,
                new AttemptStamp(context.wallMillis(), 0, metadata));
    }

    /// The same in every term, so that a ticket is listed once.
    private Bytes nameToList(Ticket ticket, TransactionId id) {
        String text = id.toString().replace('~', '-');
        while (Bytes.of(text).array().length > MOST_BYTES_OF_AN_ID) {
            text = text.substring(0, text.offsetByCodePoints(text.length(), -1));
        }
        String stem = "unknown:" + text + ":" + ticket.term() + "." + ticket.sequence() + ".";
        return IntStream.iterate(0, tried -> tried + 1)
                .mapToObj(tried -> Bytes.of(stem + tried))
                .filter(name -> Catalog.shardOf(name, shards) == context.group())
                .findFirst()
                .orElseThrow();
    }
}
