package io.landfall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// How `import` reads CSV and JSON Lines.
final class RowOptions {
    @Option(
            names = {"--into", "--collection"},
            paramLabel = "C",
            converter = Template.Parser.class,
            description = "The collection for CSV or JSON Lines. {COLUMN} in it stands for each row's cell.")
    @Nullable
    Template collection;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            converter = Template.Parser.class,
            description = "The column that has the keys, or text with columns in it: shipper/{id} (default: key).")
    @Nullable
    Template key;

    @Option(
            names = "--text",
            paramLabel = "COLUMN",
            converter = NotEmpty.class,
            description = "Stores this column as text. By default a value is its whole row, as JSON.")
    @Nullable
    String text;

    @Option(
            names = "--int",
            paramLabel = "COLUMN",
            converter = NotEmpty.class,
            description = "Stores this column as an integer.")
    @Nullable
    String integer;

    @Option(names = "--encoding", paramLabel = "NAME", description = "Such as windows-1252 or UTF-16 (default: UTF-8).")
    Charset encoding = UTF_8;

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    /// Null if the files are exports.
    @Nullable
    RowMapping mapping(boolean dryRun) {
        if (collection == null) {
            if (dryRun || key != null || text != null || integer != null || !encoding.equals(UTF_8)) {
                throw new ParameterException(
                        command.commandLine(), "these options are for CSV and JSON Lines, and need --into");
            }
            return null;
        }
        if (text != null && integer != null) {
            throw new ParameterException(command.commandLine(), "give either --text or --int, not both");
        }
        Template keys = key == null ? Template.of("key") : key;
        return new RowMapping(
                collection,
                keys.columns().isEmpty() ? Template.of("{" + keys.texts().getFirst() + "}") : keys,
                value());
    }

    RowFile file(Path path) {
        return new RowFile(path, encoding);
    }

    private RowMapping.@Nullable Column value() {
        if (integer != null) {
            return new RowMapping.Column(Row.normal(integer), RowMapping.Kind.INT);
        }
        return text == null ? null : new RowMapping.Column(Row.normal(text), RowMapping.Kind.TEXT);
    }
}
