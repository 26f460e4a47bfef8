package io.landfall.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.grpc.StatusRuntimeException;
import io.landfall.api.KeepTokenRequest;
import io.landfall.api.NodeInfo;
import io.landfall.api.RevokeRequest;
import io.landfall.local.Admins;
import io.landfall.local.ClusterException;
import io.landfall.local.Health;
import io.landfall.security.Authority;
import io.landfall.security.Grant;
import io.landfall.security.IdScope;
import io.landfall.security.Secrets;
import io.landfall.security.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Creates, lists, revokes and keeps the tokens of a secured cluster.")
final class TokenCommand {
    static final class Folder {
        @Option(names = "--authority", required = true, paramLabel = "A", description = "From `landfall certs`.")
        Path path = Path.of("");

        @Option(names = "--json", description = "Prints JSON.")
        boolean json;
    }

    static final class Terms {
        @Parameters(index = "0", paramLabel = "NAME", description = "Whose it is.")
        String name = "";

        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "GRANT",
                description =
                        "read, write or admin, for all collections or for a prefix, as in write:orders-. Or backup or resume, for that command alone.")
        List<String> grants = new ArrayList<>();

        @Option(
                names = "--ids",
                converter = NotEmpty.class,
                paramLabel = "PREFIX",
                description = "It may use only IDs that start with this.")
        String idPrefix = "";

        @Option(
                names = "--own-ids",
                description = "It may use random UUIDs, and IDs that start as a write grant does (the default).")
        boolean ownIds;

        @Option(names = "--any-ids", description = "It may use any ID, even one that another application has yet to.")
        boolean anyIds;

        @Option(names = "--life", paramLabel = "TIME", description = "As in 30s, 15m, 12h or 90d (the default).")
        String life = "90d";

        @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write the token.")
        Path out = Path.of("");

        /// Empty if no option says.
        Optional<IdScope> ids() {
            List<IdScope> chosen = new ArrayList<>();
            if (!idPrefix.isEmpty()) {
                chosen.add(new IdScope.Prefix(idPrefix));
            }
            if (ownIds) {
                chosen.add(IdScope.OWN);
            }
            if (anyIds) {
                chosen.add(IdScope.ANY);
            }
            if (chosen.size() > 1) {
                throw new IllegalArgumentException("give only one of --ids, --own-ids and --any-ids");
            }
            return chosen.stream().findFirst();
        }

        Duration life() {
            if (!life.matches("[1-9][0-9]{0,4}[smhd]")) {
                throw new IllegalArgumentException("write --life like 30s, 15m, 12h or 90d");
            }
            return Duration.parse((life.endsWith("d") ? "P" : "PT") + life);
        }
    }

    @Command(description = "Signs a new token. The cluster need not be running.")
    void create(@Mixin Folder folder, @Mixin Terms terms) throws IOException, GeneralSecurityException {
        List<Grant> grants = terms.grants.stream().map(Grant::parse).toList();
        Authority authority = Authority.open(folder.path);
        if (terms.ids().isEmpty()) {
            requireSameIds(authority.issued(), terms.name, grants);
        }
        Authority.Issued issued =
                authority.issue(terms.name, grants, terms.ids().orElse(IdScope.OWN), terms.life());
        Secrets.write(terms.out, issued.secret() + "\n");
        Token token = issued.token();
        System.out.println(
                folder.json
                        ? json(token)
                        : "Token %s is in %s, and expires at %s.%s"
                                .formatted(token.id(), terms.out, token.expires(), idsOf(token)));
    }

    /// A replacement that narrowed an application's IDs by default would stop it, long after this command had ended.
    private static void requireSameIds(List<Token> issued, String name, List<Grant> grants) {
        Optional<Token> replaced = issued.reversed().stream()
                .filter(token -> token.name().equals(name) && token.allowsSomewhere(Grant.Level.WRITE))
                .findFirst();
        boolean writes = grants.stream().anyMatch(Grant::writes);
        if (writes
                && replaced.isPresent()
                && replaced.get().ids() instanceof IdScope.Prefix(String prefix)
                && !IdScope.OWN.covers(prefix, grants)) {
            throw new IllegalArgumentException(
                    "the last token of '%s' could use %s, so say which this one may: --ids PREFIX if the application's IDs all start alike, --own-ids if they are random UUIDs or start as its write grants do, or --any-ids, which lets it take other applications' IDs too"
                            .formatted(name, prefix.isEmpty() ? "any ID" : "the IDs that start with '" + prefix + "'"));
        }
    }

    private static String idsOf(Token token) {
        List<String> prefixes = token.idPrefixes();
        return prefixes.isEmpty() || prefixes.contains("")
                ? ""
                : " (IDs from " + String.join(" or ", prefixes)
                        + (token.ids().equals(IdScope.OWN) ? ", or random UUIDs)" : ")");
    }

    @Command(description = "Lists every token that the authority has signed, revoked or not.")
    void list(@Mixin Folder folder) throws IOException {
        List<Token> tokens = Authority.open(folder.path).issued();
        if (folder.json) {
            System.out.println(tokens.stream().map(TokenCommand::json).toList());
            return;
        }
        String row = "%-18s%-22s%-20s %s%n";
        System.out.printf(row, "ID", "EXPIRES", "NAME", "GRANTS");
        for (Token token : tokens) {
            System.out.printf(row, token.id(), token.expires(), token.name(), token.scope() + idsOf(token));
        }
    }

    private static ObjectNode json(Token token) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("id", token.id())
                .put("name", token.name())
                .put("grants", token.scope())
                .put("ids", token.ids() instanceof IdScope.Prefix(String prefix) ? prefix : "")
                .put("ownIds", token.ids().equals(IdScope.OWN))
                .put("expires", token.expires().toString());
    }

    /// One node would do, since the others hear within moments. Asking each shows that they have.
    @Command(description = "Revokes a token for good. Exits with 0 once every node refuses it. Harmless to repeat.")
    void revoke(
            @Parameters(paramLabel = "ID", description = "From `token list`.") String id,
            @Mixin ClusterOption cluster) {
        RevokeRequest request = RevokeRequest.newBuilder().setTokenId(id).build();
        AtomicBoolean isRecorded = new AtomicBoolean();
        Map<String, String> unconfirmed = new ConcurrentSkipListMap<>();
        List<NodeInfo> nodes;
        try (Admins admins = new Admins()) {
            Health health = Health.ask(admins, cluster.addresses());
            Consumer<NodeInfo> ask = node -> {
                try {
                    var _ = admins.at(node.getApi()).revoke(request);
                    isRecorded.set(true);
                } catch (StatusRuntimeException e) {
                    if (!refusesByItself(admins, node, request)) {
                        unconfirmed.put(
                                node.getApi(), String.valueOf(e.getStatus().getDescription()));
                    }
                }
            };
            nodes = health.nodes().stream().filter(node -> !node.getRetired()).toList();
            forAllAtOnce(nodes, ask);
            if (unconfirmed.size() == nodes.size()) {
                throw new ClusterException("the token may not be revoked: "
                        + unconfirmed.values().stream().findFirst().orElse("no node of a formed cluster answers"));
            }
            // A retired node only confirms what a member has recorded, so these come second.
            forAllAtOnce(health.nodes().stream().filter(NodeInfo::getRetired).toList(), node -> {
                if (stillRuns(admins, node, health.cluster().orElse(""))) {
                    ask.accept(node);
                }
            });
        }
        if (!unconfirmed.isEmpty()) {
            throw new ClusterException("the token is revoked, but these nodes did not confirm it, and may accept it"
                    + " until they hear from the directory: " + unconfirmed);
        }
        System.out.println("All " + nodes.size() + " nodes refuse token " + id + "."
                + (isRecorded.get() ? "" : " The directory did not answer, and they will tell it once it does."));
    }

    /// For a node that may be cut off from the directory.
    private static boolean refusesByItself(Admins admins, NodeInfo node, RevokeRequest request) {
        try {
            var _ = admins.at(node.getApi())
                    .revoke(request.toBuilder().setWithoutDirectory(true).build());
            return true;
        } catch (StatusRuntimeException _) {
            return false;
        }
    }

    @Command(
            description = {
                "Accepts tokens that were made before the cluster's restore or import.",
                "Name only those that you know were not revoked after the backup's end. Harmless to repeat."
            })
    void keep(
            @Parameters(arity = "1..*", paramLabel = "ID", description = "From `token list`.") List<String> ids,
            @Mixin ClusterOption cluster) {
        try (Admins admins = new Admins()) {
            Health health = Health.ask(admins, cluster.addresses());
            for (String id : ids) {
                KeepTokenRequest request =
                        KeepTokenRequest.newBuilder().setTokenId(id).build();
                var _ = admins.at(health.takingOrders()).keepToken(request);
                System.out.println("Token " + id + " is kept.");
            }
        }
    }

    private static void forAllAtOnce(List<NodeInfo> nodes, Consumer<NodeInfo> action) {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            nodes.forEach(node -> threads.execute(() -> action.accept(node)));
        }
    }

    /// Its address may have been given to another node, of any cluster.
    static boolean stillRuns(Admins admins, NodeInfo retired, String cluster) {
        try {
            return admins.status(retired.getApi(), false)
                    .filter(status -> status.getCluster().equals(cluster)
                            && status.getSelf().getId() == retired.getId())
                    .isPresent();
        } catch (ClusterException _) {
            // It does not take this cluster's credentials.
            return false;
        }
    }
}
