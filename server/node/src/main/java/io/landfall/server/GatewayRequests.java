package io.landfall.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.gateway.Gateway;
import io.landfall.server.group.OwnRequests;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// @param gateways one for each loop
record GatewayRequests(List<Gateway> gateways, CatalogCache catalog) implements OwnRequests {
    private static final long REFRESH_NANOS = SECONDS.toNanos(2);

    @Override
    public void refreshCatalog(int loop, Consumer<Boolean> done) {
        Gateway gateway = gateways.get(loop);
        catalog.refresh(
                gateway, gateway.loop().nanoTime() + REFRESH_NANOS, _ -> done.accept(true), () -> done.accept(false));
    }

    @Override
    public void submit(int loop, ToLedger.Submit submit, Consumer<ToGateway.OutcomeReply> outcome) {
        gateways.get(loop).submitOwn(catalog.get().shardOf(submit.header().id().name()), submit, outcome);
    }

    @Override
    public void askMember(int loop, int group, int node, Message request, Consumer<@Nullable Message> answer) {
        gateways.get(loop).askMember(group, node, request, answer);
    }
}
