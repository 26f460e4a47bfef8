package io.landfall.storage;

import java.io.File;

/// A file system's size. One that reports none, or does not answer, is not thereby full: it counts as large and empty.
record DiskSize(long totalBytes, long freeBytes) {
    private static final DiskSize UNKNOWN = new DiskSize(1L << 44, 1L << 44);

    static DiskSize of(File folder) {
        long totalBytes = folder.getTotalSpace();
        return totalBytes > 0 ? new DiskSize(totalBytes, folder.getUsableSpace()) : UNKNOWN;
    }
}
