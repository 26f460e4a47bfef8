/// Reverses transactions that have landed, through the public API alone. Start at [Undo].
package io.landfall.undo;
