/// What the three kinds of group share. A [LeaderRole] decides, a [ProposalBatcher] logs its decisions and holds its
/// answers until they commit, and a [Replica] applies them. A [GroupContext] is all that they have of the world.
package io.landfall.core.runtime;
