package io.landfall.cli;

import com.google.protobuf.ByteString;
import io.landfall.api.Action;
import io.landfall.api.Entry;
import io.landfall.api.Put;
import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.StagedVerdicts.Verdict;
import io.landfall.server.process.UnderWay.Staged;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// Applies the staged parts that land to one copy's keys, as those pass through it in order.
final class StagedWrites implements Consumer<ExportedKey> {
    private record Write(Staged staged, Action action) {}

    private final NavigableMap<ByteString, List<Write>> writes =
            new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    private final Consumer<ExportedKey> next;

    StagedWrites(Map<Staged, Verdict> verdicts, Consumer<ExportedKey> next) {
        this.next = next;
        landing(verdicts).forEach(staged -> {
            for (Action action : staged.part().getActionsList()) {
                String key = action.hasPut()
                        ? action.getPut().getKey()
                        : action.hasAdd()
                                ? action.getAdd().getKey()
                                : action.getDelete().getKey();
                writes.computeIfAbsent(ByteString.copyFromUtf8(key), _ -> new ArrayList<>())
                        .add(new Write(staged, action));
            }
        });
    }

    static Stream<Staged> landing(Map<Staged, Verdict> verdicts) {
        return verdicts.entrySet().stream()
                .filter(each -> each.getValue() == Verdict.LANDS)
                .map(Map.Entry::getKey);
    }

    /// Tells the operator what becomes of each.
    static void report(Map<Staged, Verdict> verdicts) throws IOException {
        for (Map.Entry<Staged, Verdict> each : verdicts.entrySet()) {
            Staged staged = each.getKey();
            String fate = switch (each.getValue()) {
                case LANDS -> "and is included.";
                case LEFT_OUT -> "and is left out.";
                case IN_DOUBT ->
                    "and is in doubt: it is atomic and may have been confirmed, but these copies do not show it whole. It writes "
                            + ExportLines.print(staged.part());
            };
            System.err.println(Words.printable("landfall: '" + staged.id() + "' is only staged in "
                    + staged.part().getCollection() + ", " + fate));
        }
    }

    @Override
    public void accept(ExportedKey stored) {
        ByteString key = ByteString.copyFromUtf8(stored.entry().getKey());
        create(writes.headMap(key, false));
        apply(stored, Objects.requireNonNullElse(writes.remove(key), List.of()));
    }

    /// Call after the last stored key.
    void finish() {
        create(writes);
    }

    private void create(Map<ByteString, List<Write>> absent) {
        absent.forEach((key, own) ->
                apply(new ExportedKey(Entry.newBuilder().setKeyBytes(key).build()), own));
        absent.clear();
    }

    private void apply(ExportedKey stored, List<Write> own) {
        ExportedKey key = stored;
        for (Write write : own) {
            key = after(key, write);
        }
        if (key.entry().getValueCase() != Entry.ValueCase.VALUE_NOT_SET) {
            next.accept(key);
        }
    }

    /// Any write but a lapse's add ends the key's expiry. It gets no revision, since it has not landed.
    private static ExportedKey after(ExportedKey stored, Write write) {
        Entry before = stored.entry();
        Entry.Builder entry = Entry.newBuilder().setKey(before.getKey()).setTransaction(write.staged.id());
        Put put = write.action.getPut();
        switch (put.getValueCase()) {
            case TEXT -> entry.setText(put.getText());
            case INT -> entry.setInt(put.getInt());
            case BYTES -> entry.setBytes(put.getBytes());
            case VALUE_NOT_SET -> {}
        }
        if (write.action.hasAdd()) {
            entry.setInt(before.getInt() + write.action.getAdd().getDelta());
            if (write.staged.belongsToALapse()) {
                return new ExportedKey(entry.build(), stored.expiry());
            }
        }
        return new ExportedKey(
                entry.build(), put.toBuilder().clearKey().clearValue().build());
    }
}
