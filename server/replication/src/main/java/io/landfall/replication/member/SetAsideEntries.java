package io.landfall.replication.member;

import io.landfall.replication.log.DamagedSegment;
import io.microraft.model.log.LogEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/// Gathers one group's log entries from files that were set aside, which may overlap and may come in any order.
public final class SetAsideEntries {
    private static final Comparator<LogEntry> AS_PROPOSED = Comparator.comparingInt(LogEntry::getTerm)
            .thenComparingLong(LogEntry::getIndex)
            // A group that has lost most of its disks can use a term twice.
            .thenComparing(ValueCodec::payload, Arrays::compare);

    private final Set<LogEntry> entries = new TreeSet<>(AS_PROPOSED);

    static byte[] encode(Collection<LogEntry> entries) {
        ByteBuf out = Unpooled.buffer();
        for (LogEntry entry : entries) {
            ValueCodec.writeLong(out, entry.getIndex());
            ValueCodec.writeEntry(out, entry);
        }
        return ByteBufUtil.getBytes(out);
    }

    /// Adds those that a [RaftMember] has set aside.
    public void add(byte[] encoded) {
        for (ByteBuf in = Unpooled.wrappedBuffer(encoded); in.isReadable(); ) {
            entries.add(ValueCodec.readEntry(in, ValueCodec.readLong(in)));
        }
    }

    /// Returns whether the file has any intact block.
    public boolean addSegment(Path file, int group) throws IOException {
        int blocks = DamagedSegment.read(file, (position, block) -> {
            // Each block is replayed alone, or a later one would discard what came before a gap.
            LogReplay records = new LogReplay();
            records.read(position, block);
            records.forEachEntry(group, (index, term, payload) -> entries.add(ValueCodec.entry(index, term, payload)));
        });
        return blocks > 0;
    }

    /// In order, and each once. That of an entry which only Raft reads is empty.
    public List<byte[]> payloads() {
        return entries.stream().map(ValueCodec::payload).toList();
    }
}
