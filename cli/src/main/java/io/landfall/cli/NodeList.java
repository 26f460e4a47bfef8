package io.landfall.cli;

import io.landfall.local.ClusterException;
import io.landfall.local.Hosts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Every node of a cluster, as the operator lists them. It has no default.
final class NodeList {
    @Parameters(
            split = ",",
            converter = Address.class,
            paramLabel = "HOST:PORT",
            description = "Every node's API address.")
    List<String> listed = new ArrayList<>();

    @Option(
            names = "--cluster",
            split = ",",
            converter = Address.class,
            paramLabel = "HOST:PORT",
            description = "The same, as an option.")
    List<String> named = new ArrayList<>();

    @Option(names = "--hosts", paramLabel = "FILE", description = "The same, from the file of `landfall host up`.")
    @Nullable
    Path hosts;

    List<String> addresses(String command) {
        List<String> all = Stream.of(
                        named,
                        listed,
                        hosts == null ? List.<String>of() : Hosts.read(hosts).apis())
                .flatMap(List::stream)
                .toList();
        if (all.isEmpty()) {
            throw new ClusterException(
                    "name every node's API address, as in: " + command + " a:7400 b:7400 c:7400 d:7400 e:7400");
        }
        return all;
    }
}
