package io.landfall.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import io.grpc.StatusRuntimeException;
import io.landfall.api.AdminCall;
import io.landfall.api.AuditRequest;
import io.landfall.api.AuditResponse;
import io.landfall.api.CollectionChange;
import io.landfall.api.CollectionPatterns;
import io.landfall.api.LandedTransaction;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.api.Outcome;
import io.landfall.api.PartOutcome;
import io.landfall.api.Retirements;
import io.landfall.api.StepsBack;
import io.landfall.api.Write;
import io.landfall.client.Landfall;
import io.landfall.local.Admins;
import io.landfall.local.Health;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
        name = "audit",
        description = {
            "Lists the admin calls that the nodes have taken, and then which token wrote which keys.",
            "It exits with 1 if it cannot list them all."
        },
        footer = "%nExample: landfall audit --since 2027-01-08T15:00:00Z --collection invoices")
final class AuditCommand implements Callable<Integer> {
    private static final int MOST_KEYS_SHOWN = 3;
    private static final String NO_KEY = "(none)";

    enum Kind {
        admin,
        writes
    }

    @Mixin
    LandedSince landed = new LandedSince();

    @Option(
            names = "--token",
            paramLabel = "ID",
            converter = NotEmpty.class,
            description = "Only what the token with this ID did.")
    String token = "";

    @Option(names = "--only", split = ",", paramLabel = "admin|writes", description = "Lists only those.")
    List<Kind> kinds = new ArrayList<>();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    private boolean isComplete = true;

    @Override
    public Integer call() {
        Instant since = landed.since;
        if (since == null) {
            throw misused("give --since, as in 2027-01-08T15:04:05Z");
        }
        // It is not repeated, since it may be the secret token itself.
        if (!token.matches("|[0-9a-f]{16}")) {
            throw misused("--token takes a token's ID of 16 digits, as `landfall token list` shows it");
        }
        if (wants(Kind.admin) && landed.label.isEmpty()) {
            listAdminCalls(since);
        }
        if (wants(Kind.writes)) {
            try (Landfall landfall = connection.open();
                    var listing = new Listing<>(
                            connection.json,
                            List.of("TIME", "TOKEN", "ACTOR", "LABEL", "TRANSACTION", "COLLECTION", "KEYS"),
                            AuditCommand::rowsOf)) {
                landed.read(landfall, since, token, listing::add, this::passOver)
                        .ifPresent(doubt -> lacks("transactions", doubt));
            }
        }
        return isComplete ? 0 : 1;
    }

    private void passOver(LandedTransaction hidden) {
        lacks(Words.printable(hidden.getOutcome().getId()), LandedSince.WHY_HIDDEN);
    }

    private boolean wants(Kind kind) {
        return kinds.isEmpty() || kinds.contains(kind);
    }

    private void listAdminCalls(Instant since) {
        List<AdminCall> calls = new ArrayList<>();
        List<NodeInfo> gone = new ArrayList<>();
        try (Admins admins = new Admins()) {
            NodeStatus newest =
                    Health.ask(admins, connection.cluster.addresses()).newest();
            for (NodeInfo node : newest.getNodesList()) {
                if (node.getRetired() && !TokenCommand.stillRuns(admins, node, newest.getCluster())) {
                    gone.add(node);
                } else {
                    ask(admins, node, since)
                            .forEach(call -> calls.add(
                                    call.toBuilder().setNode(node.getId()).build()));
                }
            }
        }
        gone.forEach(node -> passOver(node, calls, since));
        try (var listing = new Listing<AdminCall>(
                connection.json, List.of("TIME", "TOKEN", "NODE", "ADMIN CALL", "RESULT"), AuditCommand::rowsOfCall)) {
            calls.stream()
                    .filter(call -> !Retirements.isOne(call)
                            && StepsBack.timeBefore(call).isEmpty()
                            && landed.covers(call.getTime())
                            && (token.isEmpty() || call.getBy().equals(token))
                            && CollectionPatterns.match(landed.collections, call.getCollection()))
                    .sorted(Comparator.comparing(AdminCall::getTime, Timestamps.comparator()))
                    .forEach(listing::add);
        }
    }

    private void passOver(NodeInfo retired, List<AdminCall> ofOthers, Instant since) {
        if (ofOthers.stream()
                .anyMatch(call -> Retirements.isOf(retired.getId(), call)
                        && Timestamps.toMillis(call.getTime()) >= since.toEpochMilli())) {
            lacks(retired, "it has been retired since, and does not answer. They are in its folder");
        } else {
            System.err.println("Node " + retired.getId() + " is retired. Its admin calls are only in its folder.");
        }
    }

    private List<AdminCall> ask(Admins admins, NodeInfo node, Instant since) {
        try {
            AuditResponse trail = admins.at(node.getApi())
                    .withDeadlineAfter(connection.deadline.toMillis(), MILLISECONDS)
                    .audit(AuditRequest.getDefaultInstance());
            reportGaps(node, trail, since);
            ClockSteps steps = new ClockSteps(since, landed.until);
            for (AdminCall call : trail.getCallsList().subList(trail.getSampled(), trail.getCallsCount())) {
                StepsBack.timeBefore(call).ifPresent(time -> steps.see(time, true));
                steps.see(LandedSince.instantOf(call.getTime()), true);
            }
            steps.doubt().ifPresent(doubt -> lacks(node, doubt));
            if (trail.getTrimmed() && trail.getCallsCount() > trail.getSampled()) {
                Timestamp wholeFrom = trail.getCalls(trail.getSampled()).getTime();
                if (Timestamps.toMillis(wholeFrom) > since.toEpochMilli()) {
                    String kept = trail.getSampled() > 0 ? "only some" : "none";
                    lacks(node, "it keeps " + kept + " from before " + Timestamps.toString(wholeFrom));
                }
            }
            return trail.getCallsList();
        } catch (StatusRuntimeException e) {
            lacks(node, String.valueOf(e.getStatus().getDescription()));
            return List.of();
        }
    }

    private void reportGaps(NodeInfo node, AuditResponse trail, Instant since) {
        if (trail.getMissing() > 0 && trail.getGapsCount() == 0) {
            lacks(node, "it failed to record " + trail.getMissing() + ", and does not know when");
        }
        for (AuditResponse.Gap gap : trail.getGapsList()) {
            Instant first = LandedSince.instantOf(gap.getFirst());
            Instant last = LandedSince.instantOf(gap.getLast());
            if (!last.isBefore(since) && (landed.until == null || first.isBefore(landed.until))) {
                lacks(node, "it failed to record " + gap.getCalls() + " between " + first + " and " + last);
            }
        }
    }

    private void lacks(NodeInfo node, String why) {
        lacks("admin calls to node " + node.getId(), why);
    }

    private void lacks(String what, String why) {
        isComplete = false;
        System.err.println("landfall: " + what + " may be missing: " + why);
    }

    private static List<List<String>> rowsOfCall(AdminCall call) {
        return List.of(List.of(
                Timestamps.toString(call.getTime()),
                call.getBy(),
                Integer.toString(call.getNode()),
                call.getMethod() + "(" + call.getRequest() + call.getCollection() + ")",
                call.getResult()));
    }

    private static List<List<String>> rowsOf(LandedTransaction landed) {
        Outcome outcome = landed.getOutcome();
        if (landed.getChangesCount() == 0) {
            String collections = outcome.getPartsList().stream()
                    .map(PartOutcome::getCollection)
                    .collect(Collectors.joining(", "));
            return List.of(rowOf(outcome, collections, NO_KEY));
        }
        return landed.getChangesList().stream()
                .map(change -> rowOf(outcome, change.getCollection(), keysOf(change)))
                .toList();
    }

    private static List<String> rowOf(Outcome outcome, String collection, String keys) {
        return List.of(
                Timestamps.toString(outcome.getTime()),
                outcome.getBy(),
                outcome.getActor(),
                outcome.getLabel(),
                outcome.getId() + (outcome.getOutcome() == Outcome.Kind.PARTIAL ? " (partial)" : ""),
                collection,
                keys);
    }

    private static String keysOf(CollectionChange change) {
        if (change.getWritesCount() == 0) {
            return change.getDropped()
                    ? "(collection dropped)"
                    : change.getGivenUp() ? "(collection given up)" : NO_KEY;
        }
        int more = change.getWritesCount() - MOST_KEYS_SHOWN;
        return change.getWritesList().stream()
                        .limit(MOST_KEYS_SHOWN)
                        .map(Write::getKey)
                        .collect(Collectors.joining(", "))
                + (more > 0 ? " and " + more + " more" : "");
    }

    private ParameterException misused(String why) {
        return new ParameterException(connection.command.commandLine(), why);
    }
}
