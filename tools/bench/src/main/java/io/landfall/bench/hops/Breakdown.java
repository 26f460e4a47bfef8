package io.landfall.bench.hops;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/// Where the traced bookings' time went, as a table and as a picture.
///
/// @param causes the same time again, by what it was spent on
public record Breakdown(int bookings, List<Row> legs, List<Row> causes, Row total) {
    /// Means over all bookings, over the fifth of them around the median, and over the slowest 2%.
    public record Row(String name, double meanMs, double medianMs, double slowestMs) {}

    private static final int ROW_HEIGHT = 20;
    private static final int LABELS_WIDTH = 290;
    private static final int PANEL_WIDTH = 380;
    private static final int BARS_WIDTH = 320;
    private static final int TOP = 70;

    static Breakdown of(List<CriticalPath> paths) {
        List<CriticalPath> sorted = paths.stream()
                .sorted(Comparator.comparingLong(CriticalPath::totalNanos))
                .toList();
        return new Breakdown(
                paths.size(),
                Arrays.stream(Leg.values())
                        .map(leg -> row(leg.label, sorted, leg::equals))
                        .toList(),
                Arrays.stream(Leg.Cause.values())
                        .map(cause -> row(cause.label, sorted, leg -> leg.cause == cause))
                        .toList(),
                row("total", sorted, _ -> true));
    }

    private static Row row(String name, List<CriticalPath> sorted, Predicate<Leg> counts) {
        List<Leg> legs = Arrays.stream(Leg.values()).filter(counts).toList();
        int size = sorted.size();
        return new Row(
                name,
                meanMs(sorted, legs),
                meanMs(sorted.subList(size * 4 / 10, Math.ceilDiv(size * 6, 10)), legs),
                meanMs(sorted.subList(size * 98 / 100, size), legs));
    }

    private static double meanMs(List<CriticalPath> paths, List<Leg> legs) {
        double nanos = paths.stream()
                .mapToLong(path -> legs.stream().mapToLong(path::nanos).sum())
                .average()
                .orElse(0);
        return Math.round(nanos / 1e3) / 1e3;
    }

    public void print(PrintWriter out) {
        out.printf("%-42s %7s %7s %10s%n", bookings + " traced bookings, in ms", "mean", "median", "slowest 2%");
        List<Row> rows = new ArrayList<>(legs);
        rows.add(total);
        rows.addAll(causes);
        for (Row row : rows) {
            String name = (causes.contains(row) ? "  " : "") + row.name;
            out.printf(Locale.ROOT, "%-42s %7.2f %7.2f %10.2f%n", name, row.meanMs, row.medianMs, row.slowestMs);
        }
        out.println();
    }

    /// Two waterfalls side by side, each to its own scale.
    public String toSvg(String title) {
        int legend = TOP + (legs.size() + 1) * ROW_HEIGHT;
        StringBuilder svg = new StringBuilder();
        add(
                svg,
                "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>",
                LABELS_WIDTH + 2 * PANEL_WIDTH,
                legend + (causes.size() + 1) * ROW_HEIGHT);
        add(svg, "<rect width='100%%' height='100%%' fill='white'/>");
        add(
                svg,
                "<text x='10' y='24' font-size='16'>%s: where the time of %,d bookings went, in ms</text>",
                title.replace("&", "&amp;").replace("<", "&lt;"),
                bookings);
        for (Leg leg : Leg.values()) {
            label(svg, TOP + leg.ordinal() * ROW_HEIGHT, leg.label);
        }
        for (Leg.Cause cause : Leg.Cause.values()) {
            label(svg, legend + cause.ordinal() * ROW_HEIGHT, "all " + cause.label);
        }
        panel(svg, LABELS_WIDTH, legend, "Around the median", Row::medianMs);
        panel(svg, LABELS_WIDTH + PANEL_WIDTH, legend, "The slowest 2%", Row::slowestMs);
        return svg.append("</svg>\n").toString();
    }

    private void panel(StringBuilder svg, int left, int legend, String title, ToDoubleFunction<Row> ms) {
        double whole = ms.applyAsDouble(total);
        double scale = BARS_WIDTH / Math.max(1e-3, whole);
        add(svg, "<text x='%d' y='%d' font-weight='bold'>%s: %.1f</text>", left, TOP - 12, title, whole);
        double x = left;
        for (Leg leg : Leg.values()) {
            x = bar(
                    svg,
                    x,
                    TOP + leg.ordinal() * ROW_HEIGHT,
                    ms.applyAsDouble(legs.get(leg.ordinal())),
                    scale,
                    leg.cause);
        }
        for (Leg.Cause cause : Leg.Cause.values()) {
            double spent = ms.applyAsDouble(causes.get(cause.ordinal()));
            bar(svg, left, legend + cause.ordinal() * ROW_HEIGHT, spent, scale, cause);
        }
    }

    /// Returns where it ends.
    private static double bar(StringBuilder svg, double x, int y, double ms, double scale, Leg.Cause cause) {
        double width = ms * scale;
        add(
                svg,
                "<rect x='%.1f' y='%d' width='%.1f' height='14' fill='%s'/>",
                x,
                y,
                Math.max(0.5, width),
                cause.colour);
        add(svg, "<text x='%.1f' y='%d'>%.2f</text>", x + width + 4, y + 11, ms);
        return x + width;
    }

    private static void label(StringBuilder svg, int y, String text) {
        add(svg, "<text x='%d' y='%d' text-anchor='end'>%s</text>", LABELS_WIDTH - 10, y + 11, text);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void add(StringBuilder svg, String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
