/// Gives a node real threads, sockets and files. Start at [NodeCommand], [NodeProcess] and [NodeStartup].
package io.landfall.server.process;
