/// The immutable values that messages, log entries and rows are made of. Start at [Ticket], [Part] and [PartState].
package io.landfall.core.model;
