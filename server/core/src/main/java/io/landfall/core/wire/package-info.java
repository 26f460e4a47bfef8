/// The binary encoding of messages, log entries and rows: [Encoder] and [Decoder].
package io.landfall.core.wire;
