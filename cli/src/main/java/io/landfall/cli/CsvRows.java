package io.landfall.cli;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Reads CSV. The header is the first row that names all the columns that are needed, and the separator is the one
/// with which it does so. So neither is guessed from the data, and titles above the header do no harm.
final class CsvRows {
    private static final String SEPARATORS = ",;\t|";
    private static final int MOST_ROWS_TO_HEADER = 20;
    /// How a spreadsheet saves a long number, whose last digits are then gone.
    private static final Pattern ROUNDED = Pattern.compile("[0-9][.,][0-9]+E\\+[0-9]+");

    /// Trims cells that have no quotes, and notes one whose writer may have thought that it had.
    private static final class UnquotedCells implements FieldModifier {
        private static final CharMatcher QUOTES = CharMatcher.anyOf("\"“”„‟«»");

        private @Nullable String problem;

        /// The complaint about a quote that a cell of the latest record leaves open. Text may begin with one, as in
        /// `« Back`, so it counts only if the rest of the cell can be somewhere else.
        private @Nullable String unclosed;

        @Override
        public String modify(long line, int index, boolean quoted, String cell) {
            if (index == 0) {
                problem = null;
                unclosed = null;
            }
            if (quoted) {
                return cell;
            }
            String text = CharMatcher.whitespace().trimFrom(cell);
            if (problem == null && text.startsWith("\"")) {
                problem = "cell " + (index + 1)
                        + " has a no-break or other unusual space before its quote. Remove that space";
            } else if (problem == null && QUOTES.countIn(text) % 2 == 1) {
                problem = unclosed;
                if (QUOTES.matches(text.charAt(0))) {
                    unclosed =
                            "cell %d opens with the curly quote %s, which does not hold a cell together. Put the cell in plain \"quotes\""
                                    .formatted(index + 1, text.charAt(0));
                }
            }
            return text;
        }

        /// What is wrong with the latest record, if anything. With a single column, the rest of a cell that has two
        /// lines would pass for a row.
        @Nullable
        String problemIn(int columns) {
            return problem == null && columns == 1 ? unclosed : problem;
        }
    }

    private final char separator;
    private final long headerLine;
    private final List<String> names;
    private final List<String> quotedNames;
    private final Map<String, Integer> places = new HashMap<>();
    /// A spreadsheet may add empty columns after these.
    private int width;

    private CsvRows(char separator, CsvRecord header) {
        this.separator = separator;
        headerLine = header.getStartingLineNumber();
        names = header.getFields().stream().map(String::strip).toList();
        quotedNames = names.stream().map(name -> new TextNode(name).toString()).toList();
        for (int i = 0; i < names.size(); i++) {
            if (!names.get(i).isEmpty()) {
                places.put(Row.normal(names.get(i)), i);
                width = i + 1;
            }
        }
    }

    static void read(RowFile file, Set<String> needed, Consumer<Row> visitor) throws IOException {
        List<CsvRows> readings = new ArrayList<>();
        for (int i = 0; i < SEPARATORS.length(); i++) {
            readings.addAll(withHeader(file, SEPARATORS.charAt(i), needed));
        }
        CsvRows first = readings.stream()
                .min(Comparator.comparingLong((CsvRows reading) -> reading.headerLine)
                        .thenComparingInt(reading -> -reading.width))
                .orElseThrow(() -> new IOException(
                        "%s does not start with a JSON object, and has no header with the columns %s in its first %d rows."
                                        .formatted(file.path(), needed, MOST_ROWS_TO_HEADER)
                                + " Add one, or name other columns, as in --key 'shipper/{id}'."
                                + " If it is JSON, remove the comment or other text above its first object"));
        // Under a header of one column any line passes for a row, so no later check would notice a title.
        for (CsvRows other : readings) {
            if (first.width == 1 && other.width > 1) {
                throw new IOException(file.place(first.headerLine) + ": this or line " + other.headerLine
                        + " could be the header. Remove a title, or put that line in quotes if it is one cell");
            }
        }
        first.visit(file, visitor);
    }

    private static List<CsvRows> withHeader(RowFile file, char separator, Set<String> needed) throws IOException {
        List<CsvRows> readings = new ArrayList<>();
        try (CsvReader<CsvRecord> records = open(
                file, CsvReader.builder().fieldSeparator(separator).allowUnclosedQuote(true), new UnquotedCells())) {
            records.stream()
                    .limit(MOST_ROWS_TO_HEADER)
                    .map(header -> new CsvRows(separator, header))
                    .filter(reading -> reading.places.keySet().containsAll(needed))
                    .forEach(readings::add);
        } catch (CsvParseException _) {
            // If a header came first and this is its separator, reading the rows names the line.
        }
        return readings;
    }

    private static CsvReader<CsvRecord> open(RowFile file, CsvReader.CsvReaderBuilder dialect, UnquotedCells unquoted)
            throws IOException {
        return dialect.extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .skipEmptyLines(false)
                .trimWhitespacesAroundQuotes(true)
                .build(CsvRecordHandler.of(handler -> handler.fieldModifier(unquoted)), file.open());
    }

    private void visit(RowFile file, Consumer<Row> visitor) throws IOException {
        if (places.size() < names.stream().filter(name -> !name.isEmpty()).count()) {
            throw new IOException(file.place(headerLine) + ": two columns have the same name. Rename one");
        }
        CsvRecord last = null;
        UnquotedCells unquoted = new UnquotedCells();
        try (CsvReader<CsvRecord> records =
                open(file, CsvReader.builder().fieldSeparator(separator).allowUnclosedQuote(false), unquoted)) {
            for (CsvRecord cells : records) {
                last = cells;
                if (cells.getStartingLineNumber() > headerLine && !isBlank(cells, 0)) {
                    visitor.accept(new CsvRow(cells, unquoted.problemIn(width)));
                }
            }
        } catch (CsvParseException e) {
            throw new IOException(
                    file.place(last == null ? 1 : lineAfter(last))
                            + ": a quoted cell is never closed, or text follows its closing quote. Inside quotes, write \" as \"\"",
                    e);
        }
    }

    private static long lineAfter(CsvRecord cells) {
        return cells.getStartingLineNumber()
                + (String.join(",", cells.getFields()) + ",").lines().count();
    }

    private static boolean isBlank(CsvRecord cells, int from) {
        for (int i = from; i < cells.getFieldCount(); i++) {
            if (!cells.getField(i).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    private final class CsvRow implements Row {
        private final CsvRecord cells;
        private final @Nullable String problem;

        CsvRow(CsvRecord cells, @Nullable String problem) {
            this.cells = cells;
            this.problem = problem;
        }

        @Override
        public long line() {
            return cells.getStartingLineNumber();
        }

        @Override
        public Set<String> columns() {
            return places.keySet();
        }

        @Override
        public String cell(String column) {
            // Even an empty cell too many may be the last column's, pushed out by a separator in an unquoted cell.
            if (cells.getFieldCount() > names.size()) {
                throw new Bad(("it has %d cells, and the header has %d. Put a cell that has a separator in \"quotes\","
                                + " and end no row with a separator unless the header ends so")
                        .formatted(cells.getFieldCount(), names.size()));
            }
            if (problem != null) {
                throw new Bad(problem);
            }
            if (cells.getFieldCount() < width || !isBlank(cells, width)) {
                throw new Bad("it has %d cells, and the header has %d".formatted(cells.getFieldCount(), width));
            }
            if (cells.getField(0).equals(names.getFirst()) && cells.getFields().equals(names)) {
                throw new Bad("it repeats the header");
            }
            Integer place = places.get(column);
            if (place == null) {
                throw new Bad("it has no '" + column + "'");
            }
            return cells.getField(place);
        }

        @Override
        public String nameIn(String column) {
            String cell = cell(column);
            if (cell.contains("E+") && ROUNDED.matcher(cell).matches()) {
                throw new Bad("'%s' is %s, which a spreadsheet has rounded: save that column as text"
                        .formatted(column, cell));
            }
            return cell;
        }

        @Override
        public boolean hasScannedRevision() {
            return false;
        }

        @Override
        public String json() {
            StringBuilder json = new StringBuilder(256);
            for (int i = 0; i < width; i++) {
                if (!names.get(i).isEmpty()) {
                    json.append(json.isEmpty() ? "{" : "\",").append(quotedNames.get(i));
                    JsonStringEncoder.getInstance().quoteAsString(cells.getField(i), json.append(":\""));
                } else if (!cells.getField(i).isEmpty()) {
                    throw new Bad(
                            "column " + (i + 1) + " has a value but no name: name it in the header, or remove it");
                }
            }
            return json.append("\"}").toString();
        }
    }
}
