package io.landfall.server;

import io.landfall.api.Change;
import io.landfall.core.collection.SavedChanges;
import io.landfall.core.group.Rows;
import io.landfall.core.message.ToGateway;
import io.landfall.server.gateway.Responses;
import io.landfall.storage.SetAsideFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/// What a file that a member set aside turned out to hold.
///
/// @param hasLaterEntries whether log entries follow the changes
public record SetAsideCopy(boolean isCollection, boolean hasLaterEntries) {
    /// Shows the visitor each change in the file, oldest first.
    public static SetAsideCopy read(Path file, Consumer<Change> visitor) throws IOException {
        SavedChanges changes = new SavedChanges(change -> visitor.accept(
                Responses.changes(new ToGateway.Changes(0, List.of(change))).getChanges(0)));
        byte[] entries =
                SetAsideFile.read(file, (table, key, row) -> changes.read(Rows.Table.valueOf(table.name()), key, row));
        return new SetAsideCopy(changes.isCollection(), entries.length > 0);
    }
}
