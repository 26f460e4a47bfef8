package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// How far one group has been loaded from a backup.
///
/// @param batches how many it has taken. The first is number 1
/// @param finished whether the last of them has opened it to applications
public record RestoreProgress(Source source, long batches, boolean finished) {
    /// What is being restored. The same source always gives the same batches, so a restore can resume.
    ///
    /// @param backup the ID of the full backup
    /// @param millis the cut's time
    /// @param bytes how much of the backup is read, since it may still be growing
    public record Source(long backup, long cut, long millis, long bytes) {}

    /// For a collection that is created after a restore, and whose only batch gives its first revision.
    public static final RestoreProgress OF_NO_ROWS = new RestoreProgress(new Source(0, 0, 0, 0), 0, true);

    public Encoder write(Encoder out) {
        return out.fixed(source.backup)
                .number(source.cut)
                .number(source.millis)
                .number(source.bytes)
                .number(batches)
                .flag(finished);
    }

    public static RestoreProgress read(Decoder in) {
        return new RestoreProgress(
                new Source(in.fixed(), in.number(), in.number(), in.number()), in.number(), in.flag());
    }
}
