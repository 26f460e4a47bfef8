package io.landfall.backup;

/// Tells the operator how a backup or a restore is going. Any thread may call.
public interface Reporter {
    void say(String sentence);

    /// Begins a stage.
    ///
    /// @param bytes how many it will take, or 0 if that is not known
    void begin(String stage, long bytes);

    void advance(long bytes);
}
