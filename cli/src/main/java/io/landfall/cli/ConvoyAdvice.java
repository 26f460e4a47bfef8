package io.landfall.cli;

import static java.util.function.Predicate.not;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.landfall.api.Convoys;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.local.Health;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/// What the nodes say of convoys that cannot end, and what to do about those.
record ConvoyAdvice(Health health) {
    /// Each sentence on a line of its own, after a newline.
    String text() {
        String text = "";
        if (!stopped().isEmpty() && !awaited().isEmpty()) {
            text += "\nThese groups serve nothing, since they cannot tell whether their last writes count: %s."
                    .formatted(StatusReport.some(stopped()));
            List<String> alive = awaited().stream().filter(this::isAlive).toList();
            List<String> silent = awaited().stream().filter(not(this::isAlive)).toList();
            if (!alive.isEmpty()) {
                text += ("\nTheir convoy is waiting for %s to catch up. Enough of its members run, so all go on by"
                                + " themselves.")
                        .formatted(StatusReport.some(alive));
            }
            if (!silent.isEmpty()) {
                text += ("\nTheir convoy is waiting for %s. Bring its members back. If it is dead for good, see:"
                                + " landfall give-up --help")
                        .formatted(StatusReport.some(silent));
            }
        } else if (!awaited().isEmpty()) {
            text += ("\nA past convoy is waiting for %s. Meanwhile its other groups serve, but move late, and are not"
                            + " removed after a drop.")
                    .formatted(StatusReport.some(awaited()));
        }
        if (!givenUp().isEmpty()) {
            text += "\nGiven up for good: " + StatusReport.some(givenUp())
                    + (givenUp().stream().anyMatch(group -> group.startsWith("ledger/"))
                            ? ". A shard's names get no answer, and no backup, snapshot or erasure can finish:"
                                    + " move to a new cluster."
                            : ". Calls that need it fail, and backups leave it out. Export what you want of it,"
                                    + " and then drop it: landfall collections --drop NAME");
        }
        return text;
    }

    /// Adds nothing while no convoy has had to wait.
    void addTo(ObjectNode status) {
        if (!awaited().isEmpty() || !givenUp().isEmpty()) {
            ObjectNode convoys = status.putObject("convoys");
            awaited().forEach(convoys.putArray("waiting_for")::add);
            stopped().forEach(convoys.putArray("stopped")::add);
            givenUp().forEach(convoys.putArray("given_up")::add);
        }
    }

    List<String> givenUp() {
        return all().flatMap(convoys -> convoys.getGivenUpList().stream())
                .distinct()
                .toList();
    }

    /// Whether it can serve again with the members that run now.
    boolean isAlive(String group) {
        return health.groups().stream()
                .anyMatch(each -> each.name().equals(group) && (each.led() || each.spare() >= 0));
    }

    Optional<NodeInfo> nodeThatWaitsFor(String group) {
        return health.nodes().stream()
                .filter(node -> health.statusOf(node).stream()
                        .flatMap(status -> status.getConvoys().getWaitsList().stream())
                        .anyMatch(wait -> wait.getWaitingForList().contains(group)))
                .findFirst();
    }

    private List<String> awaited() {
        return named(Convoys.Wait::getWaitingForList);
    }

    private List<String> stopped() {
        return named(Convoys.Wait::getStoppedList);
    }

    private List<String> named(Function<Convoys.Wait, List<String>> groups) {
        return all().flatMap(convoys -> convoys.getWaitsList().stream())
                .flatMap(wait -> groups.apply(wait).stream())
                .distinct()
                .sorted()
                .toList();
    }

    private Stream<Convoys> all() {
        return health.nodes().stream()
                .flatMap(node -> health.statusOf(node).stream())
                .map(NodeStatus::getConvoys);
    }
}
