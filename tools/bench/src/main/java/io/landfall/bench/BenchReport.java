package io.landfall.bench;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Joiner;
import io.landfall.bench.hops.Breakdown;
import io.landfall.bench.traffic.Demand;
import io.landfall.bench.verify.Audit;
import io.landfall.bench.verify.Problems;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/// The result of a run. docs/reference/benchmark.md says what each figure means.
@JsonInclude(JsonInclude.Include.NON_NULL)
record BenchReport(
        String workload,
        long offered,
        long committed,
        long refused,
        long repeated,
        long starved,
        long shed,
        long partial,
        long failed,
        long wrong,
        long unchecked,
        long replicasCompared,
        double measuredSeconds,
        double committedPerSecond,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double maxMs,
        double infiniteMs,
        Waits.Summary hot,
        Waits.Summary notHot,
        Waits.Summary sixPart,
        Waits.Summary reads,
        double attemptsPerBooking,
        double serverCpuMsPerBooking,
        int nodesMeasured,
        double benchCpuMsPerBooking,
        Usage.PerBooking perBooking,
        Usage.PerNode perNode,
        List<Usage.MachineUse> machines,
        double mostStealCores,
        double longestStartLagMs,
        double loadSeconds,
        double checkSeconds,
        Demand.@Nullable Summary drawn,
        @Nullable Breakdown hops,
        Rivals.@Nullable Summary rivals,
        @Nullable Sale sale,
        @Nullable List<Tally.Second> timeline,
        @Nullable List<Double> p99MsBySixth,
        List<String> problems,
        List<String> notChecked,
        List<String> errors,
        List<String> mishaps) {

    static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private static final int MACHINES_SHOWN = 16;

    record Sale(long stock, long sold) {}

    record Extras(
            Demand.@Nullable Summary drawn,
            @Nullable Breakdown hops,
            double loadSeconds,
            double checkSeconds,
            long replicasCompared,
            Rivals.@Nullable Summary rivals,
            @Nullable Sale sale,
            @Nullable List<Tally.Second> timeline,
            List<String> mishaps) {}

    static BenchReport of(String workload, Tally tally, Usage usage, Extras extras, Audit audit, Problems errors) {
        Waits.Summary all = tally.all.summary();
        return new BenchReport(
                workload,
                tally.ended(),
                tally.count(BookingFate.COMMITTED),
                tally.count(BookingFate.REFUSED),
                tally.count(BookingFate.REPEATED),
                tally.count(BookingFate.STARVED),
                tally.count(BookingFate.SHED),
                tally.count(BookingFate.PARTIAL),
                tally.count(BookingFate.FAILED),
                audit.problems().count(),
                audit.unchecked().count(),
                extras.replicasCompared,
                rounded(usage.seconds()),
                rounded(usage.committedPerSecond()),
                all.p50Ms(),
                all.p99Ms(),
                all.p999Ms(),
                all.maxMs(),
                Waits.INFINITE_MS,
                tally.hot.summary(),
                tally.notHot.summary(),
                tally.sixPart.summary(),
                tally.reads.summary(),
                rounded(tally.attemptsPerBooking()),
                rounded(usage.serverCpuMsPerBooking()),
                usage.nodes().size(),
                rounded(usage.ownCpuMsPerBooking()),
                usage.perBooking(),
                usage.perNode(),
                usage.machines(),
                usage.mostStealCores(),
                rounded(tally.longestLagMs()),
                rounded(extras.loadSeconds),
                rounded(extras.checkSeconds),
                extras.drawn,
                extras.hops,
                extras.rivals,
                extras.sale,
                extras.timeline,
                extras.timeline == null ? null : tally.p99MsBySixth(),
                audit.problems().examples(),
                audit.unchecked().examples(),
                errors.examples(),
                extras.mishaps);
    }

    static double rounded(double value) {
        return Math.round(value * 1e3) / 1e3;
    }

    String toJson() throws JsonProcessingException {
        return JSON.writeValueAsString(this);
    }

    void print(PrintWriter out) {
        if (timeline != null) {
            printTimeline(out, timeline);
        }
        if (hops != null) {
            hops.print(out);
        }
        out.printf(
                Locale.ROOT,
                "%s: %,.0f committed a second over %.1f s%n",
                workload,
                committedPerSecond,
                measuredSeconds);
        out.printf(
                Locale.ROOT,
                "%,d offered: %,d committed, %,d refused, %,d repeated, %,d starved, %,d shed, %,d partial, %,d failed%n%n",
                offered,
                committed,
                refused,
                repeated,
                starved,
                shed,
                partial,
                failed);
        out.printf("%-10s %11s %11s %11s %11s%n", "wait", "p50", "p99", "p99.9", "max");
        printWaits(out, "bookings", new Waits.Summary(offered, p50Ms, p99Ms, p999Ms, maxMs));
        if (hot.count() > 0) {
            printWaits(out, "hot", hot);
            printWaits(out, "not hot", notHot);
        }
        printWaits(out, "six-part", sixPart);
        printWaits(out, "reads", reads);
        if (maxMs >= infiniteMs) {
            out.println("(never: starved, shed, partial and failed bookings count as infinitely late)");
        }
        out.printf(
                Locale.ROOT,
                "%nFor each booking: %.3f attempts, %.3f ms of CPU on %d nodes, and %.3f ms in the benchmark.%n",
                attemptsPerBooking,
                serverCpuMsPerBooking,
                nodesMeasured,
                benchCpuMsPerBooking);
        out.printf(
                Locale.ROOT,
                "It took %,.0f bytes in %.2f packets on the wire, and %.2f messages in %.2f frames between nodes. The nodes allocated %,.0f bytes, the machines wrote %,.0f to disk, and the benchmark allocated %,.0f.%n",
                perBooking.wireBytes(),
                perBooking.packets(),
                perBooking.peerMessages(),
                perBooking.peerFrames(),
                perBooking.serverAllocatedBytes(),
                perBooking.diskBytes(),
                perBooking.benchAllocatedBytes());
        out.printf(
                Locale.ROOT,
                "A node used %.2f cores (the busiest %.2f), had %.0f connections to peers (at most %d), and sent them %,.0f messages a second in %,.0f frames.%n",
                perNode.cores(),
                perNode.mostCores(),
                perNode.connections(),
                perNode.mostConnections(),
                perNode.messagesPerSecond(),
                perNode.framesPerSecond());
        out.printf(
                Locale.ROOT,
                "It made %,.0f socket writes a second (the busiest %,.0f), %,.0f of them to peers, with a mean gap of %.2f ms. The busiest machine sent %,.0f TCP segments a second.%n",
                perNode.writesPerSecond(),
                perNode.mostWritesPerSecond(),
                perNode.peerWritesPerSecond(),
                perNode.gapMs(),
                machines.stream()
                        .mapToDouble(Usage.MachineUse::tcpSegmentsPerSecond)
                        .max()
                        .orElse(0));
        out.printf(
                "A booking's messages between nodes: %s.%n",
                Joiner.on(", ").withKeyValueSeparator(" ").join(perBooking.peerMessagesByKind()));
        printMachines(out);
        out.printf(
                Locale.ROOT,
                "The benchmark started a booking at most %s late. Loading took %.1f s, and checking %.1f s, with %,d replicas compared.%n",
                Waits.format(longestStartLagMs),
                loadSeconds,
                checkSeconds,
                replicasCompared);
        if (rivals != null) {
            out.printf(
                    Locale.ROOT,
                    "Of %d clients the slowest committed %,d and the fastest %,d. Longest wait: %s.%n",
                    rivals.clients(),
                    rivals.fewestCommits(),
                    rivals.mostCommits(),
                    Waits.format(rivals.longestWaitMs()));
        }
        if (sale != null) {
            out.printf(Locale.ROOT, "Sold %,d of %,d.%n", sale.sold, sale.stock);
        }
        errors.forEach(error -> out.println("failed: " + error));
        problems.forEach(problem -> out.println("WRONG: " + problem));
        notChecked.forEach(problem -> out.println("NOT CHECKED: " + problem));
        mishaps.forEach(mishap -> out.println("MISHAP: " + mishap));
        out.println(
                wrong == 0 && unchecked == 0
                        ? "Every answer agrees with the stored data."
                        : "Wrong answers: " + wrong + ". Could not be checked: " + unchecked + ".");
    }

    boolean passed() {
        return wrong == 0 && unchecked == 0 && mishaps.isEmpty();
    }

    /// The JSON has them all. Of a large cluster's, those that lost most to their hosts matter.
    private void printMachines(PrintWriter out) {
        machines.stream()
                .sorted(Comparator.comparingDouble(Usage.MachineUse::stealCores).reversed())
                .limit(MACHINES_SHOWN)
                .forEach(machine -> out.printf(
                        Locale.ROOT,
                        "%s: steal %.2f cores, busy %.1f of %d, sent %.1f MB and %,.0f packets a second, and wrote %.0f MB.%n",
                        machine.name(),
                        machine.stealCores(),
                        machine.busyCores(),
                        machine.cores(),
                        machine.sentBytesPerSecond() / 1e6,
                        machine.sentPacketsPerSecond(),
                        machine.writtenBytesPerSecond() / 1e6));
    }

    private static void printTimeline(PrintWriter out, List<Tally.Second> timeline) {
        out.printf("%6s %9s %9s %11s %11s%n", "second", "offered", "committed", "p50", "p99");
        for (Tally.Second second : timeline) {
            out.printf(
                    "%6d %9d %9d %11s %11s%n",
                    second.second(),
                    second.offered(),
                    second.committed(),
                    Waits.format(second.p50Ms()),
                    Waits.format(second.p99Ms()));
        }
        out.println();
    }

    private static void printWaits(PrintWriter out, String label, Waits.Summary waits) {
        if (waits.count() > 0) {
            out.printf(
                    "%-10s %11s %11s %11s %11s%n",
                    label,
                    Waits.format(waits.p50Ms()),
                    Waits.format(waits.p99Ms()),
                    Waits.format(waits.p999Ms()),
                    Waits.format(waits.maxMs()));
        }
    }
}
