package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Entry;
import io.landfall.core.model.BlockHeader;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.Roster;
import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.HeldBlock;
import io.landfall.server.process.StagedVerdicts.Verdict;
import io.landfall.server.process.UnderWay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Two collections were in a convoy, and every block writes to both. Each has the keys `gone` and `k` at 0. A block
/// deletes the first, and puts its own number in the second and in a key of its own.
@SuppressWarnings("NullAway.Init")
class ExportedConvoysTest {
    private static final int A = 7;
    private static final int B = 8;
    private static final Roster ROSTER = new Roster(new ConvoyId(A, 1, 1), List.of(0), Map.of(A, 1, B, 1));
    private static final String NAME = "convoy-7.1.1";
    private static final String BEFORE = "gone=0 k=0";
    private static final String AFTER_ONE = "k=1 new1=1";
    private static final String AFTER_TWO = "k=2 new1=1 new2=2";

    private enum Copy {
        COMPLETE,
        LAGGING
    }

    @TempDir
    Path folder;

    private final List<Path> paths = new ArrayList<>();
    private final DoubtOptions doubts = new DoubtOptions();

    @Test
    void wholeBlocksLandAndCompleteCopiesRefuteTheRest() throws IOException {
        holding(A, Copy.COMPLETE, 0, 1, 2);
        holding(B, Copy.COMPLETE, 0, 1);

        assertLoads(Set.of(), AFTER_ONE, AFTER_ONE);
        assertThat(Files.readString(paths.getFirst())).startsWith("{\"landfallExport\":6,");
    }

    @Test
    void aMarkInOneCopyLandsWhatAnotherHolds() throws IOException {
        holding(A, Copy.LAGGING, 0, 1, 2);
        holding(B, Copy.LAGGING, 2);

        assertLoads(Set.of(), AFTER_TWO, BEFORE);
    }

    @Test
    void theEndInACompleteCopySettlesItAlone() throws IOException {
        holding(A, Copy.LAGGING, 0, 1, 2);
        write(B, Copy.COMPLETE, new ConvoyReport.Ended(B, 1), List.of());

        assertLoads(Set.of(), AFTER_ONE, BEFORE);
    }

    @Test
    void theEndInALaggingCopyIsOnlyAMark() throws IOException {
        holding(A, Copy.COMPLETE, 0, 1, 2);
        write(B, Copy.LAGGING, new ConvoyReport.Ended(B, 1), List.of());

        assertLoads(Set.of(NAME), AFTER_ONE, BEFORE);
    }

    @Test
    void aLaggingCopyRefutesNothingAndTheOperatorChooses() throws IOException {
        holding(A, Copy.COMPLETE, 0, 1, 2);
        holding(B, Copy.LAGGING, 0, 1);

        doubts.usual = Verdict.LANDS;
        assertLoads(Set.of(NAME), AFTER_TWO, AFTER_ONE);
        doubts.exceptions.add(NAME);
        assertLoads(Set.of(NAME), AFTER_ONE, AFTER_ONE);
    }

    @Test
    void norDoesAMissingOne() throws IOException {
        holding(A, Copy.COMPLETE, 0, 1);

        assertLoads(Set.of(NAME), BEFORE);
    }

    @Test
    void anotherChoiceGivesItsBatchesOtherNames() throws IOException {
        holding(A, Copy.COMPLETE, 0, 1);
        ExportSet without = new ExportSet(paths, _ -> Verdict.LEFT_OUT);
        ExportSet with = new ExportSet(paths, _ -> Verdict.LANDS);

        assertThat(with.digest(with.files().iterator().next()))
                .isNotEqualTo(without.digest(without.files().iterator().next()));
    }

    private void holding(int group, Copy copy, long mark, long... blocks) throws IOException {
        List<BlockHeader> held = Arrays.stream(blocks)
                .mapToObj(block -> BlockHeader.of(block, List.of(A, B)))
                .toList();
        write(group, copy, new ConvoyReport.Holding(group, mark, held, Set.of()), held);
    }

    private void write(int group, Copy copy, ConvoyReport report, List<BlockHeader> held) throws IOException {
        var end = new UnderWay.Group(group, 1, 50);
        List<UnderWay> facts = new ArrayList<>(List.of(end, UnderWay.Convoy.of(ROSTER, report)));
        if (copy == Copy.COMPLETE) {
            facts.add(new UnderWay.Log(end, 0, List.of(0), true));
        }
        List<HeldBlock> blocks = held.stream()
                .map(BlockHeader::number)
                .map(block -> new HeldBlock(
                        group,
                        block,
                        5 + block,
                        facts,
                        List.of("gone", "k", "new" + block),
                        List.of(key("k", block), key("new" + block, block)),
                        List.of(new byte[0])))
                .toList();
        Path path = folder.resolve(group + ".jsonl");
        var _ = ExportFile.write(
                path,
                new ExportFile.Origin("tide#5e1c09b7", "c" + group, 1, 50, 5),
                facts,
                List.of(key("gone", 0), key("k", 0))::forEach,
                _ -> {},
                () -> blocks);
        paths.add(path);
    }

    private static ExportedKey key(String name, long value) {
        return new ExportedKey(Entry.newBuilder().setKey(name).setInt(value).build());
    }

    private void assertLoads(Set<String> inDoubt, String... collections) throws IOException {
        ExportSet exports = new ExportSet(paths, doubts::choice);
        List<String> loaded = new ArrayList<>();
        for (ExportFile file : exports.files()) {
            List<String> keys = new ArrayList<>();
            exports.read(
                    file,
                    key -> keys.add(key.entry().getKey() + "=" + key.entry().getInt()));
            loaded.add(String.join(" ", keys));
        }
        assertThat(loaded).containsExactly(collections);
        assertThat(exports.inDoubt()).isEqualTo(inDoubt);
    }
}
