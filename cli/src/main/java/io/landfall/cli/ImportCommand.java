package io.landfall.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.landfall.api.Collection;
import io.landfall.client.Landfall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BinaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Loads the files that `export --to` wrote into a cluster, and creates their collections.",
            "It checks every file before it loads any, and never overwrites a key. Of several copies of one collection"
                    + " it loads the one whose log ends latest.",
            "After a crash or an error, run the same command again: nothing is applied twice."
        },
        footer = "%nExample: landfall import /mnt/rescue/*/*.jsonl --cluster new-1:7400")
final class ImportCommand implements Callable<Integer> {
    /// Raft's own rule for which of two logs is the more up to date.
    private static final Comparator<ExportFile> BY_LOG_END = Comparator.comparing(
            ExportFile::origin,
            Comparator.comparingInt(ExportFile.Origin::term).thenComparingLong(ExportFile.Origin::index));

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "A file that `export --to` wrote.")
    List<Path> paths = new ArrayList<>();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        Map<String, ExportFile> files = checkAndChoose();
        List<String> leftOut = new ArrayList<>();
        try (Landfall landfall = connection.open()) {
            List<String> existing =
                    landfall.listCollections().stream().map(Collection::getName).toList();
            for (ExportFile file : files.values()) {
                String collection = file.origin().collection();
                if (!existing.contains(collection)) {
                    var _ = landfall.createCollection(collection);
                }
                Importer.Result result = new Importer(landfall, connection.deadline, file).load();
                report(file, result);
                result.tooLarge().forEach(key -> leftOut.add("'" + Words.printable(key) + "' in " + collection));
            }
        }
        if (!leftOut.isEmpty()) {
            throw new IOException("all is loaded but " + String.join(", ", leftOut) + ", too large for a transaction"
                    + " with an import's name and check: put each with `landfall submit`, under a short ID");
        }
        return 0;
    }

    /// The file to load for each collection.
    private Map<String, ExportFile> checkAndChoose() throws IOException {
        Map<String, ExportFile> best = new TreeMap<>();
        for (Path path : paths) {
            System.err.println("Checking " + path);
            ExportFile file = ExportFile.read(path, _ -> {});
            ExportFile other = best.get(file.origin().collection());
            if (other != null && !other.origin().cluster().equals(file.origin().cluster())) {
                throw new IOException("%s and %s are both %s, but from different clusters: name only one"
                        .formatted(other.path(), path, file.origin().collection()));
            }
            best.merge(file.origin().collection(), file, BinaryOperator.maxBy(BY_LOG_END));
        }
        return best;
    }

    private void report(ExportFile file, Importer.Result result) {
        String collection = file.origin().collection();
        if (connection.json) {
            System.out.println(new ObjectMapper()
                    .createObjectNode()
                    .put("collection", collection)
                    .put("file", file.path().toString())
                    .put("keys", file.keys())
                    .put("loaded", result.loaded())
                    .put("loaded_earlier", result.loadedEarlier()));
        } else {
            System.out.println(collection + ": loaded " + result.loaded() + " keys from " + file.path() + "."
                    + (result.loadedEarlier() == 0
                            ? ""
                            : " An earlier run had loaded " + result.loadedEarlier() + "."));
        }
    }
}
