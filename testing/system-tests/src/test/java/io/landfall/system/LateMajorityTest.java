package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static java.util.stream.Collectors.joining;

import io.landfall.local.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// In a cell of seven, three late nodes are a minority of some groups and a majority of others.
class LateMajorityTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(
            7, settings -> settings.withLedgerShards(2).withNodeOptions("--replace-after", "0", "--ignore-load"));

    private record Scene(String collection, List<Integer> late) {}

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void proceedingWithoutNodesKeepsWhatTheyCommittedInTheGroupsThatWaitForThem() {
        List<String> collections = cluster.newCollections("c", 14);
        cluster.awaitFullStrength();
        Map<String, List<Integer>> voters = cluster.voters();
        Scene scene = collections.stream()
                .flatMap(name -> threeOf(voters.getOrDefault(name, List.of())).map(three -> new Scene(name, three)))
                .filter(each -> suits(each.late(), voters))
                .findFirst()
                .orElseThrow();
        List<Integer> late = scene.late();
        List<Integer> rest =
                nodes.members().stream().filter(node -> !late.contains(node)).toList();
        ConfirmedWrite.to(scene.collection(), cluster.client());
        voters.getOrDefault(scene.collection(), List.of()).stream()
                .filter(rest::contains)
                .forEach(nodes::kill);
        ConfirmedWrite write = ConfirmedWrite.to(scene.collection(), cluster.clientOf(late.getFirst()));
        cluster.runTheTimer();
        nodes.killAll();
        nodes.members().forEach(nodes::forgetPosition);

        cluster.start(rest);
        Await.until(
                "they wait for the late nodes",
                () -> nodes.health().waitingFor().equals(late));
        String ids = late.stream().map(String::valueOf).collect(joining(","));
        var _ = landfall("proceed-without", ids, "--cluster", cluster.addresses(), "--wait", 1);
        Await.until(
                "the other groups go on",
                () -> nodes.health().groups().stream()
                        .allMatch(group -> group.isServing() || !goesOnWithout(late, group.voters())));
        var client = cluster.clientOf(rest.getFirst());
        write.assertNotDenied(client, Duration.ofSeconds(2));

        cluster.start(late);
        write.assertServed(client);
        cluster.awaitFullStrength();
        nodes.kill(late.getFirst());
        nodes.up();
        write.assertServed(client);
    }

    /// The directory and the ledger can do without the three, and each of them is in some group that can.
    private static boolean suits(List<Integer> late, Map<String, List<Integer>> voters) {
        return voters.entrySet().stream()
                        .allMatch(group -> !group.getKey().contains("/") || goesOnWithout(late, group.getValue()))
                && late.stream()
                        .allMatch(node -> voters.values().stream()
                                .anyMatch(group -> group.contains(node) && goesOnWithout(late, group)));
    }

    private static boolean goesOnWithout(List<Integer> late, List<Integer> voters) {
        return voters.stream().filter(node -> !late.contains(node)).count() >= 3;
    }

    private static Stream<List<Integer>> threeOf(List<Integer> five) {
        return five.stream()
                .flatMap(a -> five.stream()
                        .filter(b -> b > a)
                        .map(b -> five.stream()
                                .filter(c -> !c.equals(a) && !c.equals(b))
                                .toList()));
    }
}
