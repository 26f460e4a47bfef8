package io.landfall.server.catalog;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.grpc.Status;
import io.landfall.api.ResumeRequest;
import io.landfall.api.ResumeRequest.Listed;
import io.landfall.api.ResumeRequest.Seen;
import io.landfall.core.directory.Catalog;
import io.landfall.replication.Groups;
import io.landfall.replication.Groups.Blockage.Cause;
import io.landfall.server.common.ApiException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes the operator's order to end the directory's cold start.
///
/// Any three of the directory's present members include a sound one. So if every node that the operator runs has
/// answered, and the cold start hears each that holds a member, it learns of every change of members.
public final class ResumeOrders {
    private static final Logger LOG = LoggerFactory.getLogger(ResumeOrders.class);
    /// The API cuts a long message off.
    private static final int MOST_DIFFERENCES_SHOWN = 2;

    private final String founding;
    private final CatalogCache catalog;
    private final Groups groups;

    public ResumeOrders(String founding, CatalogCache catalog, Groups groups) {
        this.founding = founding;
        this.catalog = catalog;
        this.groups = groups;
    }

    /// What holds up the directory's member among these, if there is one.
    public static Cause directoryBlockage(List<Groups.Status> held) {
        return held.stream()
                .filter(group -> group.group() == Catalog.DIRECTORY)
                .map(group -> group.blockage().cause())
                .findFirst()
                .orElse(Cause.NONE);
    }

    public CompletableFuture<Void> take(ResumeRequest order) {
        return groups.status().thenAccept(held -> {
            Cause cause = directoryBlockage(held);
            if (cause.endsWithAnOrder()) {
                check(order, cause);
                LOG.info(
                        "The operator's {} nodes are the cluster's, so the cold start goes on.", order.getNodesCount());
                groups.resume(Catalog.DIRECTORY, order.getRun(), holders(order));
            }
        });
    }

    private void check(ResumeRequest order, Cause cause) {
        if (order.getRun() != groups.run()) {
            throw refusal("the order is for another run of this node; give it again");
        }
        List<String> differences =
                new NodeListCheck(founding, catalog.get(), catalog.namedNodes()).differences(order.getNodesList());
        if (!differences.isEmpty()) {
            int shown = Math.min(differences.size(), MOST_DIFFERENCES_SHOWN);
            throw refusal("your nodes are not the ones that the cluster knows: "
                    + String.join("; ", differences.subList(0, shown))
                    + (shown < differences.size() ? "; and " + (differences.size() - shown) + " more" : ""));
        }
        if (cause == Cause.NEVER_LED && !order.getIsNew()) {
            throw refusal("these disks have never served. If the cluster has, they are old copies: start the nodes with"
                    + " the disks that they had. If it has not, run `landfall init` again");
        }
        if (cause != Cause.NEVER_LED && order.getIsNew()) {
            throw refusal("the cluster is not new, so its cold start needs `landfall resume`");
        }
    }

    private static Set<Integer> holders(ResumeRequest order) {
        return order.getNodesList().stream()
                .filter(NodeListCheck::answersAsANode)
                .map(Listed::getStatus)
                .filter(Seen::getHoldsDirectory)
                .map(status -> status.getSelf().getId())
                .collect(toUnmodifiableSet());
    }

    private static ApiException refusal(String why) {
        return new ApiException(Status.Code.FAILED_PRECONDITION, why);
    }
}
