package io.landfall.core.model;

import io.landfall.core.wire.Numbered;
import io.landfall.core.wire.Numbering;

/// How near a node's disk is to full.
public enum DiskLevel implements Numbered {
    ROOMY(0),
    /// Only its reserve and the room for merging are left.
    NEARLY_FULL(1),
    /// It has used much of its reserve too.
    FULL(2);

    static final Numbering<DiskLevel> ALL = Numbering.of(values());

    private final int number;

    DiskLevel(int number) {
        this.number = number;
    }

    @Override
    public int number() {
        return number;
    }
}
