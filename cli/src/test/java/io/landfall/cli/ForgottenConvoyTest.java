package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.BackupCatalog;
import io.landfall.core.ledger.BeginRecord;
import io.landfall.core.ledger.OutcomeTerms;
import io.landfall.core.model.BlockHeader;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.Roster;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import io.landfall.server.process.HeldBlock;
import io.landfall.server.process.ImportedGroups;
import io.landfall.server.process.StagedVerdicts.Verdict;
import io.landfall.server.process.UnderWay;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// One group's copy lags, and ends in held blocks of a convoy that the other copies have forgotten. A transaction is
/// written as `x a5 b7`, if it has revision 5 in `a` and 7 in `b`. A block lists its transactions with commas.
@SuppressWarnings("NullAway.Init")
class ForgottenConvoyTest {
    private static final int SHARD = 1;
    private static final int A = 2;
    private static final int B = 3;
    private static final List<Integer> ALL = List.of(SHARD, A, B);
    private static final Roster ROSTER =
            new Roster(new ConvoyId(SHARD, 1, 1), List.of(0), Map.of(SHARD, 1, A, 1, B, 1));
    private static final Path RECORDED = Path.of("src/test/resources/forgotten-convoy");
    private static final String TIMED = "01900000-0000-7000-8000-000000000000";

    private enum Copy {
        COMPLETE,
        LAGGING
    }

    @TempDir
    Path folder;

    private final List<Path> paths = new ArrayList<>();
    private int termOfOutcomes = ROSTER.termOf(SHARD);

    @ParameterizedTest
    @EnumSource
    void aCollectionsBlocksLandIfTheLedgerHasTheirRevisions(Copy ledger) throws IOException {
        holding(B, "x b7, y~2 b8", "", "z b9");
        applied(SHARD, ledger, "x a5 b7, y~2 b8, z b9, later b10");

        assertFates("lands lands lands");
    }

    @Test
    void aBlockWhoseTransactionsLandedLaterOrNeverIsLeftOut() throws IOException {
        holding(B, "x b7", "y b8, z b9", "");
        applied(SHARD, Copy.COMPLETE, "x b7, other b8, y b9");

        assertFates("lands out out");
    }

    @Test
    void anOutcomeOfALaterTermMayBeOfOtherWrites() throws IOException {
        holding(B, "x b7");
        termOfOutcomes = ROSTER.termOf(SHARD) + 1;
        applied(SHARD, Copy.COMPLETE, "x b7");

        assertFates("doubt");
    }

    /// See "`import --allow-missing` can give a transaction the result of a run that was discarded" among the known
    /// issues. It mirrors the case above: the shard holds the first run of `x`, and the collections have applied a
    /// second, in a later term. Their files have no term for a change, so nothing here can say that.
    @Test
    void knownIssueAShardsDiscardedBlockLandsIfItsTransactionRanAgainAtTheSameRevisions() throws IOException {
        holding(SHARD, "x a5 b7");
        applied(A, Copy.COMPLETE, "x a5");
        applied(B, Copy.COMPLETE, "x b7");

        assertThatThrownBy(() -> assertFates("doubt"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("lands");
    }

    @Test
    void aLedgerThatMayLagDeniesNothing() throws IOException {
        holding(B, "x b7", "y b8");
        applied(SHARD, Copy.LAGGING, "x b7");

        assertFates("lands doubt");
    }

    @Test
    void aBlockOfWhichOnlySomeLandedStaysInDoubtWithAllBehindIt() throws IOException {
        holding(B, "x b7, y b8", "z b9");
        applied(SHARD, Copy.COMPLETE, "x b7, other b8, z b9");

        assertFates("doubt doubt");
    }

    @Test
    void aBlockThatWritesNothingHasNoWitness() throws IOException {
        holding(B, "x b7", "");
        applied(SHARD, Copy.COMPLETE, "x b7");

        assertFates("lands doubt");
    }

    @Test
    void aCommitWhoseTicketIsStillOpenIsNotDenied() throws IOException {
        var header = new TransactionHeader(TransactionId.parse(Bytes.of("x")), 1, 1, 1);
        var begin = new BeginRecord(header, List.of(A, B), CallOrigin.NONE, 1);
        holding(B, "x b7");
        applied(SHARD, Copy.COMPLETE, "", UnderWay.Binding.of(new Ticket(SHARD, 1, 1), begin));

        assertFates("doubt");
    }

    @Test
    void norIsOneWhoseNameHasExpired() throws IOException {
        holding(B, TIMED + " b7");
        applied(SHARD, Copy.COMPLETE, "", new UnderWay.Horizon(SHARD, 1L << 44));

        assertFates("doubt");
    }

    /// A collection that is given up is answered for with no revision.
    @Test
    void norIsOneWhoseRevisionTheLedgerNeverHeard() throws IOException {
        holding(B, "x b7");
        applied(SHARD, Copy.COMPLETE, "x a5 b0");

        assertFates("doubt");
    }

    @Test
    void anotherCollectionCannotVouchForARevision() throws IOException {
        holding(B, "x b7");
        applied(A, Copy.COMPLETE, "x a5");
        applied(SHARD, Copy.LAGGING, "");

        assertFates("doubt");
    }

    /// `x` was sent again, and got the revision that it had in the discarded block.
    @Test
    void aMatchInOneCollectionDoesNotLandTheBlockInAnother() throws IOException {
        holding(A, "x a5");
        holding(B, "y b7");
        applied(SHARD, Copy.COMPLETE, "x a5");

        assertFates("lands out");
    }

    @ParameterizedTest
    @EnumSource
    void aShardsBlocksLandIfTheCollectionsHaveTheirRevisions(Copy collections) throws IOException {
        holding(SHARD, "x a5 b7", "y a0 b8");
        applied(A, collections, "x a5");
        applied(B, collections, "x b7, y b8");

        assertFates("lands lands");
    }

    @Test
    void aShardsBlockIsLeftOutIfACompleteCollectionLacksIt() throws IOException {
        holding(SHARD, "x a5 b7");
        applied(A, Copy.COMPLETE, "other a5, x a6");

        assertFates("out");
    }

    @Test
    void aCollectionThatHasPrunedOrMayLagDeniesNothing() throws IOException {
        holding(SHARD, "x a5 b7");
        applied(A, Copy.COMPLETE, "? a9");
        applied(B, Copy.LAGGING, "");

        assertFates("doubt");
    }

    @Test
    void norDoesOneThatWasDropped() throws IOException {
        holding(SHARD, "x a5");
        applied(A, Copy.COMPLETE, "", new UnderWay.Dropped(9, true));

        assertFates("doubt");
    }

    @Test
    void aTransactionThatOnlyChecksKeepsAShardsBlockInDoubt() throws IOException {
        holding(SHARD, "x a5, check a0");
        applied(A, Copy.COMPLETE, "x a5");

        assertFates("doubt");
    }

    @Test
    void twoCopiesThatOnlyHoldABlockDoNotConfirmEachOther() throws IOException {
        holding(SHARD, "x a5 b7");
        holding(B, "x b7");
        applied(A, Copy.COMPLETE, "x a5");

        assertFates("doubt doubt");
    }

    @Test
    void nobodyIsAskedAboutTheBlocksOfADroppedCollection() throws IOException {
        holding(B, "x b7");
        write(B, List.of(new UnderWay.Group(B, 0, 0), new UnderWay.Dropped(9, false)), "", List.of());

        ExportSet exports = new ExportSet(paths, _ -> Verdict.IN_DOUBT);

        assertThat(exports.files()).isEmpty();
        assertThat(exports.inDoubt()).isEmpty();
    }

    /// A real node was exported just after a fused commit, and again after a restart and one more.
    @ParameterizedTest
    @ValueSource(strings = {"b", ExportFile.LEDGER})
    void aRecordedBlockLands(String lagging) throws IOException {
        for (String name : List.of("a", "b", ExportFile.LEDGER)) {
            paths.add(RECORDED.resolve(name.equals(lagging) ? "held" : "later").resolve(name + ".jsonl"));
        }

        assertFates("lands");
    }

    /// @param expected of each held block, the ledger's first. One is in doubt if the operator's choice decides it
    private void assertFates(String expected) throws IOException {
        List<Boolean> without = landed(new ExportSet(paths, _ -> Verdict.LEFT_OUT));
        List<Boolean> with = landed(new ExportSet(paths, _ -> Verdict.LANDS));
        List<String> fates = new ArrayList<>();
        for (int at = 0; at < with.size(); at++) {
            fates.add(without.get(at) ? "lands" : with.get(at) ? "doubt" : "out");
        }
        assertThat(String.join(" ", fates)).isEqualTo(expected);
        assertThat(new ExportSet(paths, _ -> Verdict.IN_DOUBT).inDoubt())
                .isEqualTo(fates.contains("doubt") ? Set.of("convoy-1.1.1") : Set.of());
    }

    private static List<Boolean> landed(ExportSet exports) {
        return Stream.concat(exports.ledgers().stream(), exports.files().stream())
                .flatMap(file -> file.held().stream().map(file.landed()::contains))
                .toList();
    }

    private void holding(int group, String... blocks) throws IOException {
        List<BlockHeader> headers = new ArrayList<>();
        while (headers.size() < blocks.length) {
            headers.add(BlockHeader.of(headers.size() + 1, ALL));
        }
        List<UnderWay> facts = List.of(
                new UnderWay.Group(group, 1, 50),
                UnderWay.Convoy.of(ROSTER, new ConvoyReport.Holding(group, 0, headers, Set.of())));
        List<HeldBlock> held = new ArrayList<>();
        for (String block : blocks) {
            held.add(new HeldBlock(
                    group,
                    held.size() + 1,
                    0,
                    group == SHARD ? List.of() : facts,
                    List.of(),
                    List.of(),
                    List.of(page(group, block))));
        }
        write(group, facts, "", held);
    }

    private void applied(int group, Copy copy, String transactions, UnderWay... more) throws IOException {
        var end = new UnderWay.Group(group, 2, 90);
        List<UnderWay> facts = new ArrayList<>(List.of(end));
        facts.addAll(List.of(more));
        if (copy == Copy.COMPLETE) {
            facts.add(new UnderWay.Log(end, 0, List.of(0), true));
        }
        write(group, facts, transactions, List.of());
    }

    private void write(int group, List<UnderWay> own, String transactions, List<HeldBlock> held) throws IOException {
        var end = (UnderWay.Group) own.getFirst();
        List<UnderWay> facts = new ArrayList<>(own);
        if (group == SHARD) {
            facts.add(new UnderWay.Directory(
                    1, BackupCatalog.newBuilder().setLedgerShards(1).build()));
        }
        String name = List.of(ExportFile.LEDGER, "a", "b").get(group - SHARD);
        byte[] page = page(group, transactions);
        Path path = folder.resolve(paths.size() + ".jsonl");
        var _ = ExportFile.write(
                path,
                new ExportFile.Origin("tide#5e1c09b7", name, end.term(), end.index(), 0),
                facts,
                _ -> {},
                pages -> pages.accept(page, group),
                () -> held);
        paths.add(path);
    }

    private byte[] page(int group, String transactions) throws IOException {
        return group == SHARD ? OutcomeTerms.set(outcomes(transactions), termOfOutcomes) : writers(group, transactions);
    }

    /// The ID `?` stands for those that are pruned.
    private static byte[] writers(int collection, String transactions) {
        Encoder page = new Encoder();
        for (String transaction : transactions.split(", ", -1)) {
            List<String> words = List.of(transaction.split(" ", -1));
            words.stream()
                    .skip(1)
                    .filter(part -> part.charAt(0) - 'a' == collection - A)
                    .forEach(part -> page.number(Long.parseLong(part.substring(1)))
                            .bytes(Bytes.of(words.getFirst().replace("?", ""))));
        }
        return page.toArray();
    }

    /// An import makes these rows for writers that no ledger knows.
    private static byte[] outcomes(String transactions) throws IOException {
        try (ImportedGroups groups = new ImportedGroups(1)) {
            List.of(A, B).forEach(collection -> groups.addWriters(writers(collection, transactions), collection));
            groups.settle(new AllAreWhole());
            Encoder page = new Encoder();
            groups.readLedger((row, _) -> page.raw(row, 0, row.length));
            return page.toArray();
        }
    }

    private record AllAreWhole() implements ImportedGroups.Gaps {
        @Override
        public void lacksParts(String id, List<Integer> collections, boolean isPartial, boolean isRepaired) {}

        @Override
        public void lacksOutcome(String id) {}

        @Override
        public void lacksNames(int collection) {}

        @Override
        public boolean hasLanded(String id, List<Integer> collections) {
            return true;
        }

        @Override
        public boolean isWhole(String id, List<Integer> collections) {
            return true;
        }
    }
}
