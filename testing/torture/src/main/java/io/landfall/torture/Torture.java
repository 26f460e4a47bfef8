package io.landfall.torture;

import io.landfall.checker.Checker;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.checker.HistoryFile;
import io.landfall.checker.Report;
import io.landfall.local.LocalCluster;
import io.landfall.local.LocalNode;
import io.landfall.local.LocalSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;

/// Puts a cluster under load and faults, and judges what its clients were told.
///
/// @param evidence gets `history.jsonl`, `report.txt` and the nodes' logs, if a promise is broken or `keep` is set
public record Torture(TorturePlan plan, Path evidence, boolean keep, Consumer<String> progress) {
    private static final int NODES = 5;

    /// Starts a cluster of its own, and removes it afterwards.
    public Report local(Scenario scenario) throws IOException {
        LocalSettings settings = scenario.lastsALifetime()
                ? Lifetime.settings(plan, scenario)
                : LocalSettings.forTests(NODES)
                        .withLedgerShards(scenario.ledgerShards())
                        .withNodeOptions(scenario.nodeOptions());
        // A lifetime draws its nodes and their loops, and most such clusters are never gathered.
        boolean gathers = plan.convoys() && !scenario.lastsALifetime();
        if (plan.convoys()) {
            settings = settings.withNodeOptions("--convoys");
        }
        if (gathers) {
            settings = settings.withNodeOptions(BothWays.loopsToGather(NODES));
        }
        Files.createDirectories(evidence);
        LocalCluster cluster = LocalCluster.create(Files.createTempDirectory(evidence, "cluster"), settings);
        var onInterrupt = new Thread(cluster::destroy);
        Runtime.getRuntime().addShutdownHook(onInterrupt);
        boolean passed = false;
        try {
            scenario.prepare(cluster);
            cluster.up();
            try (var run = new Run(plan, cluster.addresses(), scenario.conditions(), progress)) {
                var nodes = new Nodes(run, cluster);
                run.note(scenario + " with seed " + plan.seed());
                try (var timer = new TortureTimer(run, nodes)) {
                    try (var ways = new BothWays(run, gathers)) {
                        scenario.play(run, nodes, timer, ways);
                    }
                    nodes.heal();
                    new Ending(run).finish();
                }
                nodes.noticeExits();
                scenario.playAfterCensus(run, nodes);
                cluster.killAll();
                Report report = judge(run);
                passed = report.passed();
                return report;
            }
        } finally {
            try {
                if (keep || !passed) {
                    keepLogs(cluster);
                }
            } finally {
                cluster.destroy();
                Runtime.getRuntime().removeShutdownHook(onInterrupt);
            }
        }
    }

    /// Only the load and the verdicts: any faults come from outside, and must end within the plan's patience.
    public Report existing(List<String> addresses) throws IOException {
        try (var run = new Run(plan, addresses, Conditions.ANY_FAULTS, progress)) {
            var clients = new MixedClients(run);
            try (var _ = Traffic.start(plan.rate(), run.splitRandom(), clients)) {
                run.note("load for " + plan.length().toSeconds() + " s");
                for (long second = 1; second <= plan.length().toSeconds(); second++) {
                    Crowd.sleepMillis(1000);
                    if (second % 5 == 0) {
                        run.note(clients.commits() + " committed");
                    }
                }
            }
            new Ending(run).finish();
            return judge(run);
        }
    }

    private Report judge(Run run) throws IOException {
        History history = run.recorder().history().build();
        Report report = Checker.check(history).and(run.report());
        if (keep || !report.passed()) {
            Files.createDirectories(evidence);
            HistoryFile.write(history, evidence.resolve("history.jsonl"));
            Files.writeString(evidence.resolve("report.txt"), report + "\n");
            progress.accept("The history is in " + evidence);
        }
        return report;
    }

    private void keepLogs(LocalCluster cluster) throws IOException {
        for (LocalNode node : cluster.nodes()) {
            Path log = Path.of(node.log());
            if (Files.exists(log)) {
                Files.copy(log, evidence.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
