package io.landfall.core.message;

import io.landfall.core.wire.Encoder;

/// Everything that groups and gateways say to each other. Any message may be lost, repeated or late.
public sealed interface Message permits ToCollection, ToLedger, ToDirectory, ToGateway, ToGroup, BetweenShards {
    void write(Encoder out);
}
