package io.landfall.cli;

import java.io.IOException;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/// Notices keys that a spreadsheet or a data frame has probably made, and that nobody meant.
final class DoubtfulKeys {
    private static final Pattern WHOLE_WITH_POINT = Pattern.compile("[0-9]+[.,]0");
    private static final Pattern TOTAL = Pattern.compile("(grand )?(totals?|sum):?", Pattern.CASE_INSENSITIVE);
    private static final String ADVICE = " Nothing was loaded. Mend the file, or add --as-written";

    private final Collection<String> columns;

    /// Those in which every cell so far is like `17.0`.
    private final Set<String> withPoints;

    private final Map<RowFile, Row> lastRows = new IdentityHashMap<>();

    /// @param columns those that keys are made of
    DoubtfulKeys(Collection<String> columns) {
        this.columns = columns;
        withPoints = new LinkedHashSet<>(columns);
    }

    void add(RowFile file, Row row) {
        withPoints.removeIf(
                column -> !WHOLE_WITH_POINT.matcher(row.cell(column).strip()).matches());
        lastRows.put(file, row);
    }

    void requireNone() throws IOException {
        for (Map.Entry<RowFile, Row> last : lastRows.entrySet()) {
            String place = last.getKey().place(last.getValue().line());
            for (String column : columns) {
                String cell = last.getValue().cell(column).strip();
                if (withPoints.contains(column)) {
                    throw new IOException(
                            "every '%s' has a fraction of 0, such as '%s' in %s, and the keys would keep it."
                                            .formatted(column, cell, place)
                                    + ADVICE);
                }
                if (TOTAL.matcher(cell).matches()) {
                    throw new IOException(
                            "%s looks like a row of totals, and would become the key '%s'.".formatted(place, cell)
                                    + ADVICE);
                }
            }
        }
    }
}
