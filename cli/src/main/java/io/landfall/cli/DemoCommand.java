package io.landfall.cli;

import io.landfall.bench.Freight;
import io.landfall.cli.demo.DemoServer;
import io.landfall.cli.demo.Narrator;
import io.landfall.cli.demo.Stories;
import io.landfall.cli.demo.Story;
import io.landfall.client.Landfall;
import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import io.landfall.local.LocalSettings;
import io.landfall.local.Mishaps;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Starts five nodes and books freight on them. Ctrl-C stops it all.")
final class DemoCommand implements Callable<Integer> {
    private static final int CONSOLE_PORT_OFFSET = 50;
    private static final boolean SMALL_MACHINE = Runtime.getRuntime().availableProcessors() < 8;

    @Option(names = "--rate", paramLabel = "R", description = "Bookings a second (default here: ${DEFAULT-VALUE}).")
    int rate = SMALL_MACHINE ? 30 : 500;

    @Option(
            names = "--collections",
            paramLabel = "N",
            description = "A multiple of 5 (default here: ${DEFAULT-VALUE}).")
    int collections = SMALL_MACHINE ? 15 : 60;

    @Option(names = "--seconds", paramLabel = "S", description = "Stops by itself after booking for so long.")
    @Nullable
    Integer seconds;

    @Option(names = "--base-port", paramLabel = "P", description = "Default: 7400 if it is free, or else another.")
    @Nullable
    Integer basePort;

    private volatile boolean stopping;

    @Override
    public Integer call() throws IOException {
        if (rate < 1 || collections < 15 || collections % 5 != 0) {
            throw new IllegalArgumentException("--rate must be positive, and --collections 15, 20, 25 or so on");
        }
        int port = basePort != null ? basePort : FreePorts.base(ClusterCommand.DEFAULT_BASE_PORT);
        LocalSettings settings =
                LocalSettings.of(ClusterCommand.DEFAULT_NODES, port).withTestFaults(true);
        LocalCluster cluster = LocalCluster.create(Files.createTempDirectory("landfall-demo-"), settings);
        // Every way out passes here: Ctrl-C, a failure, and the end of --seconds.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopping = true;
            Mishaps.of(cluster).forEach(mishap -> System.err.println("landfall: " + mishap));
            cluster.destroy();
            System.out.println("\nStopped the nodes and deleted their data.");
        }));
        try {
            run(cluster);
            return Mishaps.of(cluster).isEmpty() ? 0 : 1;
        } catch (RuntimeException e) {
            if (!stopping) {
                throw e;
            }
        }
        return 0;
    }

    private void run(LocalCluster cluster) throws IOException {
        System.out.println("Starting five nodes in " + cluster.dir());
        cluster.up();
        System.out.println("Creating " + collections + " collections, and stocking the lanes");
        try (Landfall landfall = Landfall.connect(cluster.addresses())) {
            Freight freight = Freight.prepare(landfall, collections, rate);
            Narrator narrator = new Narrator(new Stories(cluster, landfall), line -> {
                if (!stopping) {
                    System.out.println("  >> " + line);
                }
            });
            DemoServer console =
                    DemoServer.start(cluster.settings().basePort() + CONSOLE_PORT_OFFSET, cluster, narrator);
            System.out.print("""
                    Console:        http://%1$s/
                    Read a lane:    curl %2$s/v1/collections/capacity-000/read -d '{"keys": ["lane/0"]}'
                    See health:     ./landfall status --cluster %2$s
                    Break things:   use the console's buttons, or type here and press Enter:
                                    k kills a coordinator, and c cuts capacity off to make a partial
                    Booking Tidewell's freight. Ctrl-C stops it all.
                    """.formatted(console.address(), cluster.node(0).api()));
            Thread.ofPlatform().daemon().start(() -> readRequests(narrator));
            Thread booking = Thread.currentThread();
            freight.bookUntilInterrupted(progress -> {
                // Seldom enough that the console's address and the stories stay on the screen.
                if (!stopping && (progress.seconds() <= 5 || progress.seconds() % 20 == 0)) {
                    System.out.println(progress);
                }
                if (seconds != null && progress.seconds() >= seconds) {
                    stopping = true;
                    booking.interrupt();
                }
            });
        } catch (InterruptedException _) {
            // The time is up.
        }
    }

    private static void readRequests(Narrator narrator) {
        var typed = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        try {
            typed.lines()
                    .map(String::strip)
                    .filter(line -> line.matches("[kc]"))
                    .forEach(line -> {
                        if (!narrator.start(line.equals("k") ? Story.KILL_A_COORDINATOR : Story.CUT_CAPACITY_OFF)) {
                            System.out.println("  >> Wait for this story to end.");
                        }
                    });
        } catch (UncheckedIOException _) {
            // It runs in the background, without a keyboard. The buttons still work.
        }
    }
}
