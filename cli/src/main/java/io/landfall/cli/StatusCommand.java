package io.landfall.cli;

import io.landfall.local.Admins;
import io.landfall.local.Health;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Asks every node how it is. Exits with 1 unless applications are served.")
final class StatusCommand implements Callable<Integer> {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--json", description = "Prints one JSON object.")
    boolean json;

    @Override
    public Integer call() {
        try (Admins admins = new Admins()) {
            Health health = Health.pastHandovers(() -> Health.ask(admins, cluster.addresses()));
            new StatusReport(health).print(json);
            return health.servesApplications() ? 0 : 1;
        }
    }
}
