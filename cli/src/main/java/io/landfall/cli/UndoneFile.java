package io.landfall.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.landfall.backup.BackupException;
import io.landfall.backup.LandedTransaction;
import io.landfall.backup.Restore;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The list of what a restore undid. It is the only record of what must be made good outside Landfall.
///
/// Invariant: once it is synced, the file has this restore's list and no other, and what it held before is in a
/// numbered file beside it.
final class UndoneFile implements Restore.UndoneList, AutoCloseable {
    private final Path file;
    private @Nullable BufferedWriter out;
    private @Nullable Path earlier;
    private long count;
    private long pending;
    private long unnamed;
    private long lapses;

    UndoneFile(Path file) {
        this.file = file;
    }

    /// Nobody has to make a lapse good, since its keys are back with their timers.
    @Override
    public void add(LandedTransaction undone) {
        if (undone.isLapse()) {
            lapses++;
        } else {
            write(RestoreOptions.asJson(undone));
            count++;
            pending += undone.outcome() == LandedTransaction.Kind.PENDING ? 1 : 0;
        }
    }

    @Override
    public void addUnnamed(String collection, long commits) {
        ObjectNode line = JsonNodeFactory.instance.objectNode().put("unnamed", commits);
        line.putArray("collections").add(collection);
        write(line.toString());
        unnamed += commits;
    }

    /// What follows the sentence that names the cut.
    String summary() {
        return (count == 0
                        ? ""
                        : " Transactions that had landed after it, and are undone: " + count + ", listed in " + file)
                + (pending == 0
                        ? ""
                        : "\nOf those, listed as PENDING since they were still open, and may or may not have been confirmed: "
                                + pending)
                + (unnamed == 0
                        ? ""
                        : "\nChanges that are undone, and whose names had expired before a backup copied them: "
                                + unnamed + ", counted by collection in " + file)
                + (lapses == 0
                        ? ""
                        : "\nThe cluster's own transactions for expired keys are undone too, and not listed: " + lapses)
                + (earlier == null ? "" : "\nWhat " + file + " held before is now in " + earlier);
    }

    private void write(String line) {
        try {
            open().append(line).append('\n');
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    /// It copies and does not move, since the name may be a link, or a file that a shell has opened.
    private BufferedWriter open() throws IOException {
        if (out == null) {
            if (hasLines()) {
                earlier = Files.copy(file, freeName());
                force(earlier);
            }
            out = Files.newBufferedWriter(file);
        }
        return out;
    }

    private boolean hasLines() throws IOException {
        return Files.isRegularFile(file) && Files.size(file) > 0;
    }

    private Path freeName() throws IOException {
        for (int number = 1; ; number++) {
            Path name = Path.of(file.toRealPath() + "." + number);
            if (!Files.exists(name, NOFOLLOW_LINKS)) {
                return name;
            }
        }
    }

    @Override
    public void sync() {
        try {
            if (out == null && !hasLines()) {
                return;
            }
            open().flush();
            // A pipe or a terminal cannot be synced.
            if (Files.isRegularFile(file)) {
                force(file);
            }
            // An interrupted run of this restore leaves the start of the same list.
            if (earlier != null && List.of(-1L, Files.size(earlier)).contains(Files.mismatch(earlier, file))) {
                Files.delete(earlier);
                earlier = null;
            }
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    private static void force(Path file) throws IOException {
        Path real = file.toRealPath();
        for (Path each : List.of(real, real.resolveSibling("."))) {
            try (FileChannel channel = FileChannel.open(each)) {
                channel.force(true);
            }
        }
    }

    private BackupException cannotWrite(IOException cause) {
        return new BackupException("cannot list the undone transactions in " + file + " (" + cause.getMessage()
                + "); the same command goes on with the restore, also with another --undone");
    }

    @Override
    public void close() throws IOException {
        if (out != null) {
            out.close();
        }
    }
}
