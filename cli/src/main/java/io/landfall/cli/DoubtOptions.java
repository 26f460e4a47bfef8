package io.landfall.cli;

import io.landfall.server.process.StagedVerdicts.Verdict;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/// What the operator makes of the transactions that exports cannot settle.
final class DoubtOptions {
    /// It has no default: leaving one out may lose a confirmed write, and including it may land half of one.
    /// See journal/bugs/export-drops-staged-writes.md.
    @Option(
            names = "--in-doubt",
            paramLabel = "CHOICE",
            converter = Parser.class,
            description = "include or leave-out, for the transactions that the exports cannot settle."
                    + " Without it, they stop the import before it loads anything.")
    Verdict usual = Verdict.IN_DOUBT;

    @Option(
            names = "--except",
            paramLabel = "ID",
            description = "Does the opposite of --in-doubt with this transaction. May be repeated.")
    Set<String> exceptions = new LinkedHashSet<>();

    /// Gets a cluster back when its last copies lack confirmed writes. Off, since a file may just have been left out.
    /// See journal/bugs/import-forgets-outcomes.md.
    @Option(
            names = "--allow-missing",
            description = "Goes on although the exports lack, or may lack, confirmed writes or outcomes.")
    boolean allowsMissing;

    /// Takes every member's log for whole, though no note shows where it should end. Off, since old copies of three
    /// disks look the same. See journal/bugs/import-passes-logs-without-notes.md.
    @Option(
            names = "--without-notes",
            description = "Goes on with logs that were exported after a reboot, if every member's is there."
                    + " You vouch that they are no old copies, and have lost nothing.")
    boolean trustsUnnotedLogs;

    static final class Parser implements ITypeConverter<Verdict> {
        @Override
        public Verdict convert(String word) {
            return switch (word) {
                case "include" -> Verdict.LANDS;
                case "leave-out" -> Verdict.LEFT_OUT;
                default -> throw new TypeConversionException("give include or leave-out");
            };
        }
    }

    boolean areGiven() {
        return usual != Verdict.IN_DOUBT || !exceptions.isEmpty() || allowsMissing || trustsUnnotedLogs;
    }

    Verdict choice(String id) {
        if (usual == Verdict.IN_DOUBT || !exceptions.contains(id)) {
            return usual;
        }
        return usual == Verdict.LANDS ? Verdict.LEFT_OUT : Verdict.LANDS;
    }

    void requireAllowsMissing() throws IOException {
        if (!allowsMissing) {
            throw new IOException("nothing was loaded, because of what is or may be missing above."
                    + " Name every file of every node's export. If it is still missing, add --allow-missing");
        }
    }

    void requireTrustIn(ExportSet exports) throws IOException {
        if (exports.restOnUnnotedLogs() && !trustsUnnotedLogs && !allowsMissing) {
            throw new IOException("nothing was loaded, because the logs have no notes. If these are the nodes' own"
                    + " disks, and not old copies, and most of them have lost nothing, add --without-notes");
        }
    }

    void requireChoiceFor(Set<String> inDoubt) throws IOException {
        if (usual == Verdict.IN_DOUBT && !inDoubt.isEmpty()) {
            throw new IOException("nothing was loaded, because of the transactions above that are in doubt."
                    + " Name every file of every node's export. If some remain, check them against your application's"
                    + " records, and add --in-doubt include or --in-doubt leave-out, with --except ID for the others");
        }
        for (String id : exceptions) {
            if (!inDoubt.contains(id)) {
                throw new IOException(
                        "nothing was loaded: --except names '" + Words.printable(id) + "', which is not in doubt");
            }
        }
    }
}
