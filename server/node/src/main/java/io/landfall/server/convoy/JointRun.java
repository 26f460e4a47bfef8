package io.landfall.server.convoy;

import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.Joint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/// Takes a [Joint] from its shard's loop to those of its collections, and back. Running it tells its owner how the
/// checks went.
final class JointRun implements Joint, Runnable {
    /// The most that a share holds for a key or a part, beyond the bytes that the request brings.
    private static final int NOTE_BYTES = 40;

    final RunningConvoy convoy;
    final ConvoyMember shard;
    final TransactionHeader header;
    final int client;
    final PartRun[] parts;

    /// The most that it adds to the shares of its block.
    final int bytes;

    private final Owner owner;
    private final AtomicInteger unchecked;
    private volatile boolean isHindered;

    JointRun(
            RunningConvoy convoy,
            ConvoyMember shard,
            TransactionHeader header,
            ToLedger.Submit submit,
            int client,
            Owner owner) {
        this.convoy = convoy;
        this.shard = shard;
        this.header = header;
        this.client = client;
        this.owner = owner;
        parts = new PartRun[submit.collections().size()];
        int sum = owner.recordBytes();
        for (int i = 0; i < parts.length; i++) {
            byte[] body = submit.bodies().get(i);
            parts[i] = new PartRun(this, convoy.member(submit.collections().get(i)), body);
            sum += body.length + header.id().name().array().length + NOTE_BYTES * (1 + Part.keys(body));
        }
        bytes = sum;
        unchecked = new AtomicInteger(parts.length);
    }

    void check() {
        for (PartRun part : parts) {
            shard.loop.send(part.collection.loop, part);
        }
    }

    /// On the part's loop.
    void partChecked(PartRun part, boolean passed) {
        if (!passed) {
            isHindered = true;
        }
        if (unchecked.decrementAndGet() == 0) {
            part.collection.loop.send(shard.loop, this);
        }
    }

    @Override
    public void run() {
        owner.checked(!isHindered);
    }

    @Override
    public boolean isLoading() {
        return Arrays.stream(parts).anyMatch(PartRun::isLoading);
    }

    @Override
    public boolean list() {
        return convoy.list(this);
    }

    @Override
    public void release(Runnable released) {
        AtomicInteger left = new AtomicInteger(parts.length);
        for (PartRun part : parts) {
            shard.loop.send(part.collection.loop, () -> {
                part.release();
                if (left.decrementAndGet() == 0) {
                    part.collection.loop.send(shard.loop, released);
                }
            });
        }
    }

    /// Every part has committed.
    void record() {
        List<TransactionOutcome.Share> shares = new ArrayList<>(parts.length);
        for (PartRun part : parts) {
            shares.add(new TransactionOutcome.Share(part.collection.group, new PartState.Committed(part.revision)));
        }
        owner.record(shares);
    }
}
