/// Wall time that a minority of wrong clocks cannot move: [MedianClock] for transactions' ages, and [QuorumClock] for
/// retention.
package io.landfall.server.clock;
