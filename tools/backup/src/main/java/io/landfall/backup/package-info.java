/// Backs a running cluster up to a folder, and loads a backup into an empty cluster. Start at [Backup] and [Restore].
package io.landfall.backup;
