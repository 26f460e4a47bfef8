/// One node, with no socket, thread or file of its own. [Node] joins its parts, and [NodeService] is what the API
/// calls.
package io.landfall.server;
