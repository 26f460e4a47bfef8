package io.landfall.server.group;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Sends a group's own requests through the gateway of the group's loop.
public interface OwnRequests {
    void submit(int loop, ToLedger.Submit submit, Consumer<ToGateway.OutcomeReply> outcome);

    /// @param answer is given null if none comes in time
    void askMember(int loop, int group, int node, Message request, Consumer<@Nullable Message> answer);

    /// @param done is told whether the directory answered in time
    void refreshCatalog(int loop, Consumer<Boolean> done);
}
