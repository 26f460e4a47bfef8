package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.landfall.api.ClusterNodes;
import io.landfall.api.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client runs in a JVM of its own, whose only name server is a file. */
class NameServerOutageTest {
    @Test
    void aBrokenLinkComesBackToItsOwnClusterWhileItsNameIsUnknown(@TempDir Path folder) throws IOException {
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 node.test\n");
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djdk.net.hosts.file=" + hosts,
                        "-Dsun.net.inetaddr.ttl=0",
                        "-Dsun.net.inetaddr.negative.ttl=0",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Child.class.getName(),
                        hosts.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(child.inputReader().lines())
                .containsExactly("connected: true", "back, for its own cluster: true", "by name again: true");
    }

    static final class Child {
        private Child() {}

        public static void main(String[] args) throws IOException, InterruptedException {
            Path hosts = Path.of(args[0]);
            ScriptedNode node = new ScriptedNode(call -> ScriptedNode.failure(Status.Code.INVALID_ARGUMENT));
            node.route = Route.newBuilder()
                    .setNodes(ClusterNodes.newBuilder().setFounding("ours"))
                    .build();
            try (node;
                    Cluster cluster = new Cluster(List.of("node.test:" + node.port()), Settings.defaults())) {
                System.out.println("connected: "
                        + soon(() -> !cluster.discovery().founding().isEmpty()));

                Files.writeString(hosts, "");
                System.out.println("back, for its own cluster: " + breaksAndComesBack(node, "ours"));

                Files.writeString(hosts, "127.0.0.1 node.test\n");
                System.out.println("by name again: " + breaksAndComesBack(node, ""));
            }
        }

        /** Ends every session until one has opened that is meant for that cluster. */
        private static boolean breaksAndComesBack(ScriptedNode node, String meant) throws InterruptedException {
            node.meantFor.clear();
            node.refuses = true;
            return soon(() -> node.meantFor.contains(meant));
        }

        private static boolean soon(BooleanSupplier condition) throws InterruptedException {
            long startNanos = System.nanoTime();
            while (!condition.getAsBoolean() && System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(40)) {
                Thread.sleep(20);
            }
            return condition.getAsBoolean();
        }
    }
}
