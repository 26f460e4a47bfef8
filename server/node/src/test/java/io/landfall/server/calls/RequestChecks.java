package io.landfall.server.calls;

import io.landfall.api.Call;
import io.landfall.api.Transaction;
import io.landfall.core.directory.Catalog;
import io.landfall.core.model.Part;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.NodeSettings;
import io.landfall.transact.BadRun;
import io.landfall.transact.FinishedRun;
import java.util.List;
import java.util.stream.IntStream;

/// The checks that a call passes before it reaches a loop, in a cluster with collections `a` and `b`.
public final class RequestChecks {
    private static final List<Integer> NODES = List.of(0, 1, 2, 3, 4);
    static final RequestMapper REQUESTS = new RequestMapper(NodeSettings.defaults(), () -> 1, 0);
    private static final Catalog.Birth BORN = new Catalog.Birth(List.of(), List.of(), true);
    static final Catalog CATALOG = Catalog.founded(
                    IntStream.range(0, 5)
                            .mapToObj(id -> new Catalog.Node(id, "api" + id, "peer" + id, "", ""))
                            .toList(),
                    1)
            .with(List.of(new Catalog.Group(2, "a", BORN, NODES, 0, 0), new Catalog.Group(3, "b", BORN, NODES, 0, 0)));

    private RequestChecks() {}

    /// Whether the call is accepted. Throwing is a bug.
    public static boolean accepts(Call call) {
        try {
            var _ = check(call);
            return true;
        } catch (ApiException | BadRun | NameRules.UnknownCollection _) {
            return false;
        }
    }

    private static Object check(Call call) {
        return switch (call.getRequestCase()) {
            // A part that could not be read back would stop every member of its collection.
            case SUBMIT ->
                REQUESTS.submit(ClientCall.of(call), CATALOG).bodies().stream()
                        .map(Part::decode)
                        .toList();
            case READ -> REQUESTS.read(ClientCall.of(call).read(), call.getDeadlineMillis(), false);
            case TRANSACT -> checkFinish(call.toByteArray());
            case SCAN -> RequestMapper.scan(call.getScan());
            case CHANGES -> RequestMapper.changes(call.getChanges());
            case CREATE_COLLECTION ->
                NameRules.collectionName(call.getCreateCollection().getName());
            case LOOKUP -> RequestMapper.waitMillis(call.getLookup().getWait());
            case RESOLVE -> NameRules.id(call.getResolve().getIdBytes());
            case PARTIALS ->
                NameRules.id(ResponseMapper.wrap(
                        NameRules.fromToken(call.getPartials().getPageToken())));
            case PARTIAL_FEED ->
                FeedCursor.parse(call.getPartialFeed().getCursor(), 0, 3).toString();
            case ACKNOWLEDGE -> NameRules.id(call.getAcknowledge().getIdBytes());
            case DECLINE -> REQUESTS.decline(call.getDecline());
            case CLUSTER_CHANGES ->
                ClusterCursor.parse(call.getClusterChanges().getCursor(), 0, 3).toString();
            case CATCH_UP -> CatchUpCall.plan(call.getCatchUp(), CATALOG);
            case CONSUME,
                    LIST_CONSUMERS,
                    MOVE_CONSUMER,
                    SNAPSHOT,
                    CUT,
                    DROP_COLLECTION,
                    ERASE,
                    LIST_COLLECTIONS,
                    REQUEST_NOT_SET -> call;
        };
    }

    private static Object checkFinish(byte[] encoded) {
        ClientCall call = ClientCall.decode(encoded, 0, encoded.length);
        Transaction header = FinishedRun.headerOf(call.message().getTransact(), 1);
        return header != null && call.usualFinish() instanceof GivenFinish usual
                ? check(call.submitting(usual.with(header)).message())
                : call;
    }
}
