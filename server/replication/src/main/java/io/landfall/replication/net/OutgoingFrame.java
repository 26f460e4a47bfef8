package io.landfall.replication.net;

import io.netty.buffer.ByteBuf;

/// A frame on its way to a socket.
///
/// @param messages about how many wait if it does, with each row of a Raft batch as one
record OutgoingFrame(ByteBuf bytes, int messages) {}
