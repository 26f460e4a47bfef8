/// Keeps a node's disk from filling. Start at [io.landfall.server.disk.DiskWatch].
package io.landfall.server.disk;
