/// Shares a node's memory and time between its clients. Start at [MemoryBudget] and [FairScheduler].
package io.landfall.server.budget;
