package io.landfall.core.directory;

/// How a cluster's founders were divided into cells. A cluster keeps its rule for life.
///
/// The rules differ only for over 25 founders with a zone too small to have its share in every 25.
public enum FoundingRule {
    /// Keeps cells small, although some then depend on one zone. The rule of format 4, and of early 5.
    CELLS_FIRST,
    /// Makes cells as large as it takes for each to survive the loss of any zone.
    ZONES_FIRST
}
