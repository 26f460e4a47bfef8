package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.landfall.api.BackupResponse;
import io.landfall.backup.BackupException;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.Soundness;
import io.landfall.backup.Target;
import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.model.Cut;
import io.landfall.core.model.Included;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.simulator.world.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Backups of format 1, with the faults of the release that wrote it.
class EarlyBackupTest {
    @AutoClose
    private final BackupScene old = new BackupScene(1);

    @AutoClose
    private final BackupScene restored = new BackupScene(2);

    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    @BeforeEach
    void beginTheBackup() throws IOException {
        old.access.create("money");
        old.backUp(folder);
    }

    @Test
    void aSoundOneRestoresWholeButIsNotCalledVerified() throws IOException {
        pay("pay", 10);
        old.backUp(folder);

        assertThat(verifyInFormatOne()).isEqualTo(Soundness.UNPROVEN);
        assertThat(restored.restore(folder, new Target.Latest())).isEmpty();
        assertThat(restored.counter("money")).isEqualTo(10);
    }

    /// That release compared no anchors, and nor does a backup that is told that they are pruned.
    @Test
    void oneThatJoinsTwoHistoriesRestoresOnlyTheFirst() throws IOException {
        List<Machine.Image> copies = old.copyDisks();
        pay("dropped", 3);
        long first = old.backUp(folder);
        old.returnTo(copies);
        pay("kept", 30);
        old.access.beforeStep = step -> {
            // A collection's anchor, which here is its third change, comes at the head of a page.
            if (step.getOneEntry() || (step.getGroup() == 3 && step.getLogAfter() == 2)) {
                throw new BackupException.FellBehind();
            }
        };
        old.backUp(folder);

        assertThatThrownBy(this::verifyInFormatOne).hasMessageContaining("joins two histories");
        assertThatThrownBy(() -> restored.restore(folder, new Target.Latest()))
                .hasMessageContaining("joins two histories");
        restored.restore(folder, new Target.AtCut(first));
        assertThat(restored.counter("money")).isEqualTo(3);
    }

    @Test
    void aCutThatLagsIsToldAndListsWhatItLacks() throws IOException {
        pay("pay", 10);
        backUpWithCuts(_ -> List.of(new Included(0, List.of()), new Included(0, List.of())));

        assertThat(verifyInFormatOne()).isEqualTo(Soundness.LAGS);
        assertThat(restored.restore(folder, new Target.Latest())).hasSize(10);
    }

    /// The first shard's outcomes vouch for revisions that the second's would call undone.
    @Test
    void aCutThatLagsInOneShardIsTorn() throws IOException {
        pay("pay", 10);
        backUpWithCuts(feeds -> List.of(feeds.getFirst(), new Included(0, List.of())));

        assertThatThrownBy(this::verifyInFormatOne).hasMessageContaining("disagree with the changes of 'money'");
    }

    private void pay(String prefix, int count) {
        for (int i = 0; i < count; i++) {
            old.commit(prefix + i, "money");
        }
    }

    private void backUpWithCuts(UnaryOperator<List<Included>> feeds) throws IOException {
        old.access.beforeStep = step ->
                old.access.afterStep = step.getGroup() == Cut.DRIVER && step.hasLogAfter() && !step.getOneEntry()
                        ? page -> withCuts(page, feeds)
                        : page -> page;
        old.backUp(folder);
    }

    private static BackupResponse withCuts(BackupResponse page, UnaryOperator<List<Included>> feeds) {
        byte[] records = page.getRecords().toByteArray();
        Encoder out = new Encoder();
        for (Decoder in = new Decoder(records), raw = new Decoder(records); in.hasMore(); ) {
            out.bytes(raw.bytes());
            byte[] stored = raw.array();
            out.array(
                    LedgerRecords.readEntry(in) instanceof LedgerRecords.CutKept(Cut cut)
                            ? new Cut(cut.number(), cut.millis(), feeds.apply(cut.feeds()))
                                    .write(new Encoder())
                                    .toArray()
                            : stored);
        }
        return page.toBuilder().setRecords(ByteString.copyFrom(out.toArray())).build();
    }

    /// Rewrites the manifest without its anchors.
    private Soundness verifyInFormatOne() throws IOException {
        Path manifest = folder.resolve("full-000001/manifest");
        byte[] bytes = Files.readAllBytes(manifest);
        Decoder in = new Decoder(bytes, bytes.length - Integer.BYTES);
        Encoder out = new Encoder().bytes(in.bytes()).number(1);
        assertThat(in.number()).isEqualTo(3);
        out.fixed(in.fixed()).array(in.array()).list(in.list(Decoder::number), (length, to) -> to.number(length));
        long groups = in.number();
        out.number(groups);
        for (long group = 0; group < groups; group++) {
            out.flag(in.flag())
                    .bytes(in.bytes())
                    .number(in.number())
                    .number(in.number())
                    .number(in.number());
            var _ = in.number();
            var _ = in.fixedInt();
        }
        CRC32C crc = new CRC32C();
        crc.update(out.rest(in).toArray());
        Files.write(manifest, out.fixedInt((int) crc.getValue()).toArray());
        return new BackupFolder(folder).chains().getFirst().get().verify(_ -> {});
    }
}
