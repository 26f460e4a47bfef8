/// Leads convoys: forms them, takes joints across the node's loops, and settles their blocks. Start at [RunningConvoy].
package io.landfall.server.convoy;
