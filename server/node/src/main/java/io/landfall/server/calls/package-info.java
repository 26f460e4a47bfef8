/// Turns each call of the API into the protocol's messages, and their answers back. Start at [CallRouter].
package io.landfall.server.calls;
