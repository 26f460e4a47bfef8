/// The cluster's metadata and its placement driver. [Catalog] is the metadata, and [PlacementScheduler] moves groups
/// and their leaders. Start at [DirectoryLeader].
package io.landfall.core.directory;
