package io.landfall.replication.member;

import io.landfall.replication.net.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// Replicates for each link. All that one loop's leaders append in a turn goes to a peer as one batch. The peer writes
/// it to the shared log, and after one fsync answers with one acknowledgement.
///
/// ```
/// batch           = 0 run:8 (group term previous previous-committed (size+1 entry | 0 check))*
/// acknowledgement = 1 run:8 (group term index check)*
/// ```
///
/// Each row is a whole AppendEntries request or a successful response of its group, and is checked against that group's
/// term, log and fences. So batches may be lost, repeated or reordered, as Raft's messages may. A row that the fast
/// path cannot take goes to MicroRaft, which answers it in a message of its own. A `check` is the number with which a
/// leader confirms its leadership for reads.
final class AppendBatcher {
    private static final int BATCH = 0;
    static final int ACKNOWLEDGEMENT = 1;

    /// A batch's buffer shrinks to this once it is sent.
    private static final int USUAL_BYTES = 256 << 10;

    /// A loop that is this far behind with the batches that other loops have passed to it loses further ones.
    private static final long MAX_PASSED_BYTES = 8 << 20;

    /// One row of a batch. The entry before it is always of the same term. The object is reused for each row.
    static final class Append {
        int group;
        int term;
        long previous;
        long committed;
        long check;

        /// Of the entry, or -1 in a heartbeat.
        int length;

        /// The batch, and where in it the entry is.
        private ByteBuf source = Unpooled.EMPTY_BUFFER;

        private int offset;

        /// Starts on a batch, which must stay valid while its rows are in use.
        Append in(ByteBuf rows) {
            source = rows;
            return this;
        }

        /// Moves to the next row, or returns false if that is malformed.
        boolean read() {
            ByteBuf in = source;
            try {
                group = ValueCodec.readInt(in);
                term = ValueCodec.readInt(in);
                previous = ValueCodec.readLong(in);
                committed = previous - ValueCodec.readLong(in);
                length = Math.toIntExact(ValueCodec.readLong(in)) - 1;
                check = isHeartbeat() ? ValueCodec.readLong(in) : 0;
                offset = in.readerIndex();
                in.skipBytes(Math.max(0, length));
                return committed >= 0;
            } catch (IllegalArgumentException | ArithmeticException | IndexOutOfBoundsException malformed) {
                return false;
            }
        }

        boolean isHeartbeat() {
            return length < 0;
        }

        /// Where the log ends once it has this row.
        long last() {
            return isHeartbeat() ? previous : previous + 1;
        }

        void copyEntry(byte[] into, int at) {
            source.getBytes(offset, into, at, length);
        }

        /// A copy, or null in a heartbeat.
        byte @Nullable [] entry() {
            return isHeartbeat() ? null : ByteBufUtil.getBytes(source, offset, length);
        }
    }

    /// The batch that is being filled for one peer.
    private static final class Link {
        final int node;
        final ByteBuf rows = Unpooled.buffer();
        long run;

        Link(int node) {
            this.node = node;
        }
    }

    private final RaftWorker worker;
    private final IntObjectMap<Link> links = new IntObjectHashMap<>();
    private final List<Link> filling = new ArrayList<>();
    private final Runnable sendAll = this::sendAll;
    private final Append received = new Append();
    private final ByteBuf acknowledgements = Unpooled.buffer();
    private final AtomicLong passedBytes = new AtomicLong();

    // The row that a leader is about to add for each of its followers.
    private final ByteBuf preparedHead = Unpooled.buffer();
    private byte[] preparedEntry = ValueCodec.EMPTY;

    AppendBatcher(RaftWorker worker) {
        this.worker = worker;
    }

    void prepareEntry(int group, int term, long previous, long committed, byte[] entry) {
        prepare(group, term, previous, committed, entry);
        ValueCodec.writeInt(preparedHead, entry.length + 1);
    }

    void prepareHeartbeat(int group, int term, long last, long committed, long check) {
        prepare(group, term, last, committed, ValueCodec.EMPTY);
        ValueCodec.writeLong(preparedHead.writeByte(0), check);
    }

    private void prepare(int group, int term, long previous, long committed, byte[] entry) {
        preparedEntry = entry;
        ValueCodec.writeInt(preparedHead.clear(), group);
        ValueCodec.writeEnd(preparedHead, term, previous);
        ValueCodec.writeLong(preparedHead, previous - committed);
    }

    /// Adds the row that was last prepared to the node's batch.
    void addPrepared(int node) {
        Link link = links.get(node);
        if (link == null) {
            link = new Link(node);
            links.put(node, link);
        }
        // A row must go out under the run that made it.
        if (link.run != worker.run()) {
            send(link);
        }
        if (!link.rows.isReadable()) {
            link.run = worker.run();
            if (filling.isEmpty()) {
                worker.loop().beforeSending(sendAll);
            }
            filling.add(link);
        }
        link.rows
                .writeBytes(preparedHead.array(), 0, preparedHead.writerIndex())
                .writeBytes(preparedEntry);
        // A large batch does not wait for the end of the turn.
        if (link.rows.writerIndex() >= worker.fullMessageBytes() / 4) {
            send(link);
        }
    }

    private void sendAll() {
        filling.forEach(this::send);
        filling.clear();
        preparedEntry = ValueCodec.EMPTY;
    }

    private void send(Link link) {
        if (link.rows.isReadable()) {
            // One loop of the peer gets all of this loop's batches, so they stay in order if it has to pass them on.
            worker.send(
                    link.node,
                    Network.Channel.RAFT_BATCH,
                    worker.loop().index(),
                    out -> out.writeByte(BATCH).writeLong(link.run).writeBytes(link.rows));
            if (link.rows.clear().capacity() > USUAL_BYTES) {
                link.rows.capacity(USUAL_BYTES);
            }
        }
    }

    /// @param workers all of this node's, by loop
    void receive(int from, ByteBuf message, List<RaftWorker> workers) {
        if (message.readableBytes() < 1 + Long.BYTES) {
            worker.count(RaftEvent.MALFORMED_MESSAGES);
            return;
        }
        int kind = message.readByte();
        Fencing.Header header = Fencing.Header.read(message);
        if (kind == ACKNOWLEDGEMENT) {
            takeAcknowledgement(from, header, message);
        } else if (kind == BATCH) {
            ByteBuf rows = message.slice();
            BitSet otherLoops = takeBatch(from, header, message, workers.size());
            for (int loop = otherLoops.nextSetBit(0); loop >= 0; loop = otherLoops.nextSetBit(loop + 1)) {
                workers.get(loop).batches().pass(from, header, ByteBufUtil.getBytes(rows), workers.size());
            }
        } else {
            worker.count(RaftEvent.MALFORMED_MESSAGES);
        }
    }

    /// Called by another loop, when the sender has a different number of loops and so divides the groups otherwise.
    private void pass(int from, Fencing.Header header, byte[] rows, int loops) {
        if (passedBytes.get() < MAX_PASSED_BYTES) {
            passedBytes.addAndGet(rows.length);
            worker.loop().execute(() -> {
                passedBytes.addAndGet(-rows.length);
                var _ = takeBatch(from, header, Unpooled.wrappedBuffer(rows), loops);
            });
        }
    }

    /// Takes the rows of this loop's groups, and returns the loops that the other rows are for.
    private BitSet takeBatch(int from, Fencing.Header header, ByteBuf rows, int loops) {
        BitSet otherLoops = new BitSet(0);
        Append row = received.in(rows);
        int acknowledgedGroup = 0;
        boolean isDurable = true;
        acknowledgements.clear();
        while (rows.isReadable()) {
            if (!row.read()) {
                worker.count(RaftEvent.MALFORMED_MESSAGES);
                break;
            }
            int loop = Math.floorMod(row.group, loops);
            if (loop != worker.loop().index()) {
                otherLoops.set(loop);
                continue;
            }
            LogTail tail = worker.tail(row.group);
            if (tail != null && tail.offer(from, header.run(), worker.now(), row)) {
                isDurable = false;
            } else if (worker.member(row.group) instanceof RaftMember member && member.receive(from, header, row)) {
                isDurable &= member.log().isDurable();
            } else {
                continue;
            }
            acknowledgedGroup = row.group;
            ValueCodec.writeInt(acknowledgements, row.group);
            ValueCodec.writeEnd(acknowledgements, row.term, row.last());
            ValueCodec.writeLong(acknowledgements, row.check);
        }
        var _ = row.in(Unpooled.EMPTY_BUFFER);
        if (acknowledgements.isReadable()) {
            Runnable acknowledge = acknowledgement(from, acknowledgedGroup, ByteBufUtil.getBytes(acknowledgements));
            // Answers about logs that are already durable do not wait, or they would pile up behind a disk that hangs.
            if (isDurable) {
                acknowledge.run();
            } else {
                worker.writer().whenDurable(acknowledge);
            }
        }
        return otherLoops;
    }

    private Runnable acknowledgement(int leader, int anyGroup, byte[] rows) {
        long run = worker.run();
        return () -> {
            // An acknowledgement must not go out under a later run than the one that gave it.
            if (worker.run() == run) {
                worker.send(
                        leader,
                        Network.Channel.RAFT_BATCH,
                        anyGroup,
                        out -> out.writeByte(ACKNOWLEDGEMENT).writeLong(run).writeBytes(rows));
            }
        };
    }

    private void takeAcknowledgement(int from, Fencing.Header header, ByteBuf rows) {
        while (rows.isReadable()) {
            RaftMember member;
            int term;
            long index;
            long check;
            try {
                member = worker.member(ValueCodec.readInt(rows));
                term = ValueCodec.readInt(rows);
                index = ValueCodec.readLong(rows);
                check = ValueCodec.readLong(rows);
            } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
                worker.count(RaftEvent.MALFORMED_MESSAGES);
                return;
            }
            if (member != null) {
                member.receiveAcknowledgement(from, header, term, index, check);
            }
        }
    }
}
