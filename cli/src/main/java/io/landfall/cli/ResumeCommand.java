package io.landfall.cli;

import static java.util.Objects.requireNonNull;

import io.landfall.api.NodeStatus;
import io.landfall.local.Admins;
import io.landfall.local.Health;
import io.landfall.local.ListedNode;
import io.landfall.local.Resumption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "resume",
        description = {
            "Lets a cluster go on after a power cut, if its nodes are the ones that you list. Harmless to repeat.",
            "Take the list from your inventory, never from status or from a node's disk: old disks list the nodes of"
                    + " their own time. Run it from a timer, and a power cut needs nobody.",
            "Write each node as in its --api. If it must be called elsewhere, write API=ELSEWHERE.",
            "Exits with 0 once the cluster serves."
        })
final class ResumeCommand implements Callable<Integer> {
    @Mixin
    NodeList nodes = new NodeList();

    @Option(names = "--wait", paramLabel = "S", description = "Seconds to wait until it serves (default: 60).")
    int waitSeconds = 60;

    @Option(names = "--json", description = "Prints the status as JSON.")
    boolean json;

    @Override
    public Integer call() {
        List<ListedNode> listed =
                nodes.addresses("resume").stream().map(ListedNode::parse).toList();
        List<String> addresses = listed.stream().map(ListedNode::reachedAt).toList();
        try (Admins admins = new Admins()) {
            BooleanSupplier serves = () -> {
                Map<String, NodeStatus> answers = admins.statuses(addresses, false);
                listed.stream()
                        .filter(node -> answers.containsKey(node.reachedAt()))
                        .forEach(node -> node.requireSpelledAsIn(requireNonNull(answers.get(node.reachedAt()))));
                return !answers.isEmpty() && servesAllThatCan(Health.ask(admins, addresses));
            };
            if (!json && serves.getAsBoolean() && !Health.ask(admins, addresses).isBeingRestored()) {
                System.out.println("The cluster serves, and needs no order.");
                return 0;
            }
            boolean serving = new Resumption(admins, listed, false).offerUntil(Duration.ofSeconds(waitSeconds), serves);

            Health health = Health.ask(admins, addresses);
            new StatusReport(health).print(json);
            return serving && !health.isBeingRestored() ? 0 : 1;
        }
    }

    /// No order brings back a group that was given up.
    static boolean servesAllThatCan(Health health) {
        List<String> givenUp = new ConvoyAdvice(health).givenUp();
        return health.groupsUnheardOf() == 0
                && health.groups().stream().allMatch(group -> group.isServing() || givenUp.contains(group.name()));
    }
}
