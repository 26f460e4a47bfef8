/// What each loop counts, times and traces. Start at [LoopMetrics].
package io.landfall.server.metrics;
