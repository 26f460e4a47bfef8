package io.landfall.cli;

import io.landfall.local.HostNodes;
import io.landfall.local.Hosts;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "host",
        description = "Runs this machine's nodes of a cluster on many machines, in the background.",
        footer = "%nSee docs/scale.md.")
final class HostCommand {
    @Command(description = "Starts this machine's nodes that are not running. Returns when they listen.")
    void up(
            @Option(names = "--hosts", required = true, paramLabel = "FILE", description = "Lines of HOST ZONE NODES.")
                    Path file,
            @Option(names = "--dir", required = true, paramLabel = "D", description = "The folder for its nodes.")
                    Path dir,
            @Option(names = "--name", paramLabel = "HOST", description = "Its line (default: its host name).") @Nullable
                    String name,
            @Parameters(paramLabel = "OPTION", description = "After --: options for each `landfall node`.") @Nullable
                    List<String> nodeOptions)
            throws IOException, InterruptedException {
        Hosts.Host host = Hosts.read(file)
                .named(name != null ? name : InetAddress.getLocalHost().getHostName());
        new HostNodes(dir).up(host, nodeOptions == null ? List.of() : nodeOptions);
        System.out.println("Listening at " + String.join(",", host.apis())
                + "\nOnce every host is up, form a new cluster with: ./landfall init --hosts " + file);
    }

    @Command(description = "Stops this machine's nodes, and keeps their data.")
    void down(@Option(names = "--dir", required = true, paramLabel = "D", description = "Their folder.") Path dir)
            throws IOException {
        new HostNodes(dir).down();
        System.out.println("Stopped. The data stays in " + dir);
    }
}
