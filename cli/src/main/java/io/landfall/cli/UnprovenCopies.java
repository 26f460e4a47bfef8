package io.landfall.cli;

import java.util.ArrayList;
import java.util.List;

/// Tells the operator what an [ExportProof] leaves open, and what may come of that.
final class UnprovenCopies {
    private static final String WHY = "To show it complete takes the intact logs of a majority of its group,"
            + " or of all its members if they were exported after a reboot or on another machine.";

    static final String UNNOTED = "some logs were exported without their nodes' notes, as after a reboot, so nothing"
            + " shows where they should end. Every member's log is here, so a confirmed write is missing only if most"
            + " of its group's disks have lost it.";

    private UnprovenCopies() {}

    static List<String> ofCollections(ExportSet exports) {
        List<String> sentences = new ArrayList<>();
        if (exports.wereBeingRestored()) {
            sentences.add(
                    "these exports were made in the middle of a restore or an import, so any keys and outcomes may be"
                            + " missing. Load the backup or the first exports again instead.");
        }
        for (ExportFile file : exports.unproven()) {
            sentences.add("the best copy of " + file.origin().collection()
                    + " may lack confirmed writes, also of transactions that other collections have. " + WHY);
        }
        return sentences;
    }

    static String ofShard(int shard) {
        return "the best copy of shard " + shard + " of the ledger may lack outcomes, whose names could land again. "
                + WHY;
    }

    static String ofCatalog() {
        return "the best copy of the directory may lack collections, settings and revocations. " + WHY;
    }
}
