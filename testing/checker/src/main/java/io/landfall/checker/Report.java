package io.landfall.checker;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// A verdict for each promise, and figures that show what the run exercised.
public record Report(List<Verdict> verdicts, Map<String, Long> figures) {
    public boolean passed() {
        return verdicts.stream().allMatch(Verdict::kept);
    }

    public List<Verdict> broken() {
        return verdicts.stream().filter(verdict -> !verdict.kept()).toList();
    }

    public long figure(String name) {
        return figures.getOrDefault(name, 0L);
    }

    /// Adds what was observed outside the history.
    public Report and(Report more) {
        var allFigures = new LinkedHashMap<>(figures);
        allFigures.putAll(more.figures);
        return new Report(
                Stream.concat(verdicts.stream(), more.verdicts.stream()).toList(), allFigures);
    }

    public String toJson() {
        var gson = new Gson();
        var json = new JsonObject();
        json.addProperty("passed", passed());
        json.add("verdicts", gson.toJsonTree(verdicts));
        json.add("figures", gson.toJsonTree(figures));
        return json.toString();
    }

    @Override
    public String toString() {
        var text = new StringBuilder();
        figures.forEach((name, value) -> text.append("%,12d  %s%n".formatted(value, name)));
        for (Verdict verdict : verdicts) {
            String word = !verdict.kept() ? "BROKEN" : verdict.checked() == 0 ? "no case" : "kept";
            text.append("%-8s %-20s %,10d checked  %s%n"
                    .formatted(word, verdict.promise(), verdict.checked(), verdict.claim()));
            verdict.examples().forEach(example -> text.append("           - %s%n".formatted(example)));
            if (verdict.violations() > verdict.examples().size()) {
                text.append("           ... %,d in all%n".formatted(verdict.violations()));
            }
        }
        return text.append(passed() ? "Every promise was kept." : "Promises were BROKEN.")
                .toString();
    }
}
