package io.landfall.cli;

import io.landfall.bench.Freight;
import io.landfall.client.Landfall;
import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import io.landfall.local.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Starts five nodes and books freight on them. Ctrl-C stops it all.")
final class DemoCommand implements Callable<Integer> {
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
        Settings settings = Settings.of(ClusterCommand.DEFAULT_NODES, port);
        LocalCluster cluster = LocalCluster.create(Files.createTempDirectory("landfall-demo-"), settings);
        // Every way out passes here: Ctrl-C, a failure, and the end of --seconds.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopping = true;
            cluster.destroy();
            System.out.println("\nStopped the nodes and deleted their data.");
        }));
        try {
            run(cluster);
        } catch (RuntimeException e) {
            if (!stopping) {
                throw e;
            }
        }
        return 0;
    }

    private void run(LocalCluster cluster) {
        System.out.println("Starting five nodes in " + cluster.dir());
        cluster.up();
        System.out.println("Creating " + collections + " collections, and stocking the lanes");
        try (Landfall landfall = Landfall.connect(cluster.addresses())) {
            Freight freight = Freight.prepare(landfall, collections, rate);
            System.out.print(
                    """

                    Console:        http://%1$s/
                    Read a lane:    curl %1$s/v1/collections/capacity-000/read -d '{"keys": ["lane/0"]}'
                    See health:     ./landfall status --cluster %1$s
                    Kill a node:    kill -9 %2$d
                    Bring it back:  ./landfall cluster start 4 --dir %3$s

                    Booking Tidewell's freight. Ctrl-C stops it all.
                    """.formatted(cluster.node(0).api(), cluster.node(4).pid(), cluster.dir()));
            Thread booking = Thread.currentThread();
            freight.bookUntilInterrupted(progress -> {
                if (!stopping) {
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
}
