package io.landfall.cli;

import java.util.Locale;
import java.util.Set;

/// One record of a CSV or JSON Lines file. Columns are asked for by their [#normal] names.
interface Row {
    /// What is wrong with one row. The rows after it can still be read.
    final class Bad extends RuntimeException {
        Bad(String problem) {
            super(problem, null, false, false);
        }
    }

    /// The line of the file on which it starts.
    long line();

    Set<String> columns();

    /// @throws Bad if it has none
    String cell(String column);

    /// A cell that becomes part of a key, or of a collection's name.
    default String nameIn(String column) {
        return cell(column);
    }

    /// Whether it has a revision as `scan --json` prints one. Otherwise every column is the user's own.
    boolean hasScannedRevision();

    /// The whole row as one JSON object.
    String json();

    static String normal(String column) {
        return column.strip().toLowerCase(Locale.ROOT);
    }
}
