package io.landfall.server.process;

import io.landfall.api.Change;
import io.landfall.core.collection.SavedChanges;
import io.landfall.core.message.ToGateway;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.RevisionAges;
import io.landfall.server.calls.ResponseMapper;
import io.landfall.server.group.StoredRows;
import io.landfall.storage.RocksStore;
import io.landfall.storage.SetAsideFile;
import io.landfall.storage.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/// What a file that a member set aside turned out to hold.
///
/// @param hasRows if not, the file may be of any kind of group
/// @param hasLaterEntries whether log entries follow the changes
/// @param prunedThrough the changes up to this revision were past their retention
/// @param holes the revisions that the file should have and lacks, in words
public record SetAsideCopy(
        boolean hasRows, boolean isCollection, boolean hasLaterEntries, long prunedThrough, List<String> holes) {
    private static final int GROUP = 0;

    /// Shows the visitor each change in the file, oldest first. A change may need its key's row, so the file is first
    /// loaded into a store in the temporary folder.
    public static SetAsideCopy read(Path file, Consumer<Change> visitor) throws IOException {
        return load(file, (rows, entries) -> {
            boolean isCollection = SavedChanges.isCollection(rows);
            List<String> holes = isCollection ? show(rows, visitor) : List.of();
            return new SetAsideCopy(
                    hasRows(rows), isCollection, entries.length > 0, new RevisionAges(rows).prunedThrough(), holes);
        });
    }

    /// @param reader is given the file's rows and its log entries
    static <T> T load(Path file, BiFunction<GroupRows.View, byte[], T> reader) throws IOException {
        return inScratchStore(store -> {
            byte[] entries = SetAsideFile.load(file, store.startImport(GROUP));
            return store.readNow(GROUP, stored -> reader.apply(StoredRows.view(stored), entries));
        });
    }

    static <T> T withoutRows(Function<GroupRows.View, T> reader) throws IOException {
        return inScratchStore(store -> store.readNow(GROUP, stored -> reader.apply(StoredRows.view(stored))));
    }

    private interface StoreReader<T> {
        T read(Store store) throws IOException;
    }

    private static <T> T inScratchStore(StoreReader<T> reader) throws IOException {
        Path scratch = Files.createTempDirectory("landfall-set-aside");
        try (Store store = RocksStore.open(scratch, _ -> {})) {
            return reader.read(store);
        } finally {
            new FileTree.Local().delete(scratch);
        }
    }

    static boolean hasRows(GroupRows.View rows) {
        AtomicBoolean found = new AtomicBoolean();
        for (GroupRows.Table table : GroupRows.Table.values()) {
            rows.scan(table, new byte[0], (_, _) -> {
                found.set(true);
                return false;
            });
        }
        return found.get();
    }

    private static List<String> show(GroupRows.View rows, Consumer<Change> visitor) {
        List<ToGateway.Missing> holes = SavedChanges.forEach(
                rows,
                change -> visitor.accept(ResponseMapper.changes(new ToGateway.Changes(0, List.of(change)), false)
                        .getChanges(0)));
        return holes.stream().map(ToGateway.Missing::revisions).toList();
    }
}
