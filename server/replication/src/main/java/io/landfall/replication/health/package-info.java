/// Which nodes are silent or sick, by the judgement of their peers. Start at [HealthMonitor].
package io.landfall.replication.health;
