/// Adds up a node's metrics ([MetricsCollector]), and the cluster's for the console ([OverviewCollector]).
package io.landfall.server.monitoring;
