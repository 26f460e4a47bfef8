# Half a frame from each peer could use up a node's direct memory

**How it showed.** [A porter once stopped](README.md#an-overloaded-porter-ran-out-of-network-buffers) with 412 MB of direct memory. The fix was a guess, had no test, and covered only nodes with less than a core.
With 127 peers that each send 2 MiB and stop inside a frame, the peer network alone held 574 to 714 MiB. The JVM allows as much as the heap, which may be 256 MiB.

**The cause.** There were two, and the guess was one. A connection's buffer keeps the whole chunk of Netty's usual allocator. And Netty drops what has been decoded from that buffer only while no loop is
reading a frame in it, and otherwise enlarges it as it is. So it grew for as long as no read ended between two frames, with the pooled allocator too.

**The fix.** `PeerBuffers` gives a decoder that needs room a new buffer, with only what it has yet to decode. That goes for TLS too. A node with under 3 GiB of heap also reads 64 KiB at a time, and takes its
frames from pooled chunks of 1 MiB. The same scenes now hold 17 and 37 MiB.

**The test.** `PeerBuffersTest`, which fails without the fix. It has no TLS, no outgoing frames and no large heap.

**The cost.** A small node makes more reads for a burst, and allocates a frame of over 1 MiB outside the pool. That was not measured. From 3 GiB on, the allocator and the reads are as before.
