package io.landfall.replication.net;

import io.netty.buffer.ByteBuf;

/// A frame on its way to a socket.
///
/// @param messages about how many wait if it does, with each row of a Raft batch as one
/// @param isUrgent whether it leaves without waiting for its link's gap, and so takes the frames before it along
record OutgoingFrame(ByteBuf bytes, int messages, boolean isUrgent) {}
