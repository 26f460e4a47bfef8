package io.landfall.cli;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.landfall.api.Entry;
import io.landfall.server.common.RequestLimits;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Makes a key and its value of each [Row].
///
/// @param value null if each row's columns decide
record RowMapping(
        Template collection, Template key, @Nullable Column value) {
    enum Kind {
        TEXT,
        INT,
        BYTES
    }

    record Column(String name, Kind kind) {}

    /// Leaves room in a transaction for the key, twice, and for the names.
    private static final int MOST_VALUE_BYTES = RequestLimits.TRANSACTION_BYTES - 4 * RequestLimits.KEY_BYTES;
    /// Three zeros could be thousands.
    private static final Pattern ZERO_FRACTION = Pattern.compile("[.,]00?$");

    private static final List<Column> VALUES = List.of(
            new Column("value", Kind.TEXT),
            new Column("text", Kind.TEXT),
            new Column("int", Kind.INT),
            new Column("bytes", Kind.BYTES));
    /// What `scan --json` prints beside a value.
    private static final Set<String> BESIDE_VALUE = Set.of("key", "revision", "transaction");

    /// The columns that every row must have.
    Set<String> columns() {
        Set<String> columns = new LinkedHashSet<>(key.columns());
        columns.addAll(collection.columns());
        if (value != null) {
            columns.add(value.name);
        }
        return columns;
    }

    Entry entry(Row row) {
        Entry.Builder entry = Entry.newBuilder().setKeyBytes(utf8("key", key.fill(row), RequestLimits.KEY_BYTES));
        Column column = value != null ? value : onlyValue(row);
        if (column == null) {
            return entry.setTextBytes(utf8("value", row.json(), MOST_VALUE_BYTES))
                    .build();
        }
        String cell = row.cell(column.name);
        return switch (column.kind) {
            case TEXT ->
                entry.setTextBytes(utf8("value", cell, MOST_VALUE_BYTES)).build();
            case INT ->
                entry.setInt(integer(column.name, cell.strip().replace('\u2212', '-')))
                        .build();
            case BYTES -> entry.setBytes(bytes(cell)).build();
        };
    }

    /// Null unless the row is nothing but a key and its value.
    private static @Nullable Column onlyValue(Row row) {
        Set<String> columns = row.columns();
        for (Column value : VALUES) {
            if (columns.contains(value.name)) {
                boolean isScanned = row.hasScannedRevision() && !value.name.equals("value");
                if (isScanned && expires(columns)) {
                    throw new Row.Bad("its key expires, and a copy would either stay for ever or give back a second"
                            + " time what it has taken. To load only the values, name their column with --text or"
                            + " --int, or remove the expiries from the file");
                }
                Set<String> beside = isScanned ? BESIDE_VALUE : Set.of("key");
                return columns.stream().allMatch(name -> name.equals(value.name) || beside.contains(name))
                        ? value
                        : null;
            }
        }
        return null;
    }

    /// As `scan --json` and `export --json` print that.
    private static boolean expires(Set<String> columns) {
        return columns.contains("expiry") || (columns.contains("ttl") && columns.contains("transaction"));
    }

    private static long integer(String column, String cell) {
        try {
            return Long.parseLong(
                    cell.endsWith("0") ? ZERO_FRACTION.matcher(cell).replaceFirst("") : cell);
        } catch (NumberFormatException _) {
            throw new Row.Bad("'%s' is '%s', but must be a whole number of 64 bits in plain digits, such as -1200"
                    .formatted(column, Ascii.truncate(cell, 40, "...")));
        }
    }

    private static ByteString bytes(String cell) {
        try {
            return within("value", ByteString.copyFrom(Base64.getDecoder().decode(cell)), MOST_VALUE_BYTES);
        } catch (IllegalArgumentException _) {
            throw new Row.Bad("'bytes' is not in base64");
        }
    }

    private static ByteString within(String what, ByteString bytes, int mostBytes) {
        if (bytes.size() > mostBytes) {
            throw new Row.Bad("its %s has %d bytes, and may have %d at most".formatted(what, bytes.size(), mostBytes));
        }
        return bytes;
    }

    private static ByteString utf8(String what, String text, int mostBytes) {
        ByteString bytes = within(what, ByteString.copyFromUtf8(text), mostBytes);
        if (!bytes.toStringUtf8().equals(text)) {
            throw new Row.Bad("its " + what + " has half a surrogate pair, which UTF-8 cannot hold");
        }
        return bytes;
    }
}
