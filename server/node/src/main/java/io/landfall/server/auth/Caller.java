package io.landfall.server.auth;

import com.google.protobuf.Message;
import io.grpc.Status;
import io.landfall.security.Grant;
import io.landfall.server.CallRunner;
import io.landfall.server.NodeService;
import io.landfall.server.budget.Requester;
import io.landfall.server.calls.ClientAnswer;
import io.landfall.server.calls.ClientCall;
import io.landfall.server.common.ApiException;
import java.util.List;
import java.util.function.Consumer;

/// Whoever sent a request. The API reaches a node only through one of these. Each `require` throws an [ApiException].
public interface Caller {
    /// Every caller of a node without security.
    Caller ANYONE = new Caller() {
        @Override
        public void requireCurrent() {}

        @Override
        public boolean isKnownCurrent() {
            return true;
        }

        @Override
        public boolean may(Grant.Level level, String collection) {
            return true;
        }

        @Override
        public void requireAllowed(Message request) {}

        @Override
        public void run(CallRunner front, List<ClientCall> calls, Consumer<ClientAnswer> answers) {
            front.run(calls, answers);
        }
    };

    /// Empty on a node without security.
    default String tokenId() {
        return "";
    }

    /// Its token has neither expired nor been revoked.
    void requireCurrent();

    /// As [#requireCurrent], and false while this node could be unaware of the token's revocation.
    boolean isKnownCurrent();

    default void requireKnownCurrent() {
        if (!isKnownCurrent()) {
            throw new ApiException(
                    Status.Code.UNAVAILABLE,
                    "this node has yet to hear which tokens are revoked, from the directory or two other nodes:"
                            + " send the same call again, or ask another node");
        }
    }

    boolean may(Grant.Level level, String collection);

    /// For a request that is not a [ClientCall].
    void requireAllowed(Message request);

    /// As [CallRunner#run], but refuses what this caller may not do, and leaves out what it may not see.
    void run(CallRunner front, List<ClientCall> calls, Consumer<ClientAnswer> answers);

    /// The node as this caller may use it. Each step of a `Transact` passes through [#run], as a call of its own.
    default CallRunner runnerAt(NodeService node, Requester requester) {
        CallRunner front = node.runnerFor(requester);
        return node.withTransact(
                (calls, answers) -> run(front, calls, answers),
                node.roomFor(requester, collection -> may(Grant.Level.WRITE, collection)),
                requester);
    }
}
