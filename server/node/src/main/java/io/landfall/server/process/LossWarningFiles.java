package io.landfall.server.process;

import io.landfall.replication.LossWarning;
import io.landfall.replication.loop.Halt;
import io.landfall.server.common.LossWarnings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/// Keeps each warning as an empty file in the data folder. The operator clears it by deleting that.
public final class LossWarningFiles implements LossWarnings {
    private final Path root;
    private final FileTree files;
    /// Only these are looked for again, so the status of a node that has had none never waits for the disk.
    private final Set<LossWarning> seen = new ConcurrentSkipListSet<>();

    public LossWarningFiles(Path root, FileTree files) {
        this.root = root;
        this.files = files;
        Stream.of(LossWarning.values()).filter(this::isOnDisk).forEach(seen::add);
    }

    @Override
    public void raise(LossWarning warning) {
        if (raised().contains(warning)) {
            return;
        }
        Path file = root.resolve(warning.file());
        try {
            files.write(file, new byte[0]);
            files.sync(root);
        } catch (IOException e) {
            throw Halt.because(
                    "cannot write " + file + " (" + e.getMessage() + "): free some space, or check the disk", e);
        }
        seen.add(warning);
    }

    @Override
    public List<LossWarning> raised() {
        return seen.stream().filter(this::mayBeOnDisk).toList();
    }

    private boolean mayBeOnDisk(LossWarning warning) {
        try {
            return isOnDisk(warning);
        } catch (UncheckedIOException _) {
            return true;
        }
    }

    private boolean isOnDisk(LossWarning warning) {
        return files.exists(root.resolve(warning.file()));
    }
}
