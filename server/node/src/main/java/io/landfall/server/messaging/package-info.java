/// Carries the protocol's messages between nodes: directly, round a broken link, or through a [Relay]. Start at
/// [MessageBus].
package io.landfall.server.messaging;
