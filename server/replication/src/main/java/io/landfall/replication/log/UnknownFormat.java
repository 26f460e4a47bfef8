package io.landfall.replication.log;

import java.io.IOException;

/// The log is sound, but another release wrote it. It must be left as it is.
public final class UnknownFormat extends IOException {
    UnknownFormat(int found, int known) {
        super("has format " + found + ", and this version reads format " + known + ": run the version that wrote it");
    }
}
