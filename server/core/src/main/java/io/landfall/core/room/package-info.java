/// Where transactions that want the same keys wait, before they run and while they hold nothing. Start at
/// [WaitingRoom].
package io.landfall.core.room;
