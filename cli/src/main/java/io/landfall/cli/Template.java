package io.landfall.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// Text in which `{COLUMN}` stands for a cell of a [Row].
///
/// @param texts what stands before each column, and then after the last
record Template(List<String> texts, List<String> columns) {
    private static final Pattern COLUMN = Pattern.compile("\\{([^{}]+)}");

    static final class Parser implements ITypeConverter<Template> {
        @Override
        public Template convert(String text) {
            return of(new NotEmpty().convert(text));
        }
    }

    static Template of(String text) {
        List<String> texts = new ArrayList<>();
        List<String> columns = new ArrayList<>();
        int at = 0;
        for (Matcher column = COLUMN.matcher(text); column.find(); at = column.end()) {
            texts.add(text.substring(at, column.start()));
            columns.add(Row.normal(column.group(1)));
        }
        texts.add(text.substring(at));
        if (texts.stream().anyMatch(plain -> plain.contains("{") || plain.contains("}"))) {
            throw new TypeConversionException("braces must enclose the name of a column, as in shipper/{id}");
        }
        return new Template(texts, columns);
    }

    String fill(Row row) {
        String filled = texts.getFirst();
        for (int i = 0; i < columns.size(); i++) {
            String cell = row.nameIn(columns.get(i));
            if (cell.isEmpty()) {
                throw new Row.Bad("'" + columns.get(i) + "' is empty");
            }
            filled += cell + texts.get(i + 1);
        }
        return filled;
    }
}
