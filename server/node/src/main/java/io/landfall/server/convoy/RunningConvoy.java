package io.landfall.server.convoy;

import static java.util.Objects.requireNonNull;

import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Roster;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.runtime.Convoy;
import io.landfall.core.runtime.ConvoyEntry;
import io.landfall.core.runtime.Joint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/// A [Convoy] from its JOINs to its end. Each group logs its share of a [Block] in its own log. The block is
/// *settled* once all its shares have committed and the block before it is settled, and only then does anything that
/// rests on it leave the node.
///
/// Invariants:
/// - No block is made until every group's JOIN has committed.
/// - One block is written at a time, so every log has its shares in the order of their numbers.
/// - The end is the last block that was settled when the convoy was given up. None settles after that.
///
/// This is the only state that the loops share, and any of them may call.
final class RunningConvoy implements Convoy {
    private final LocalConvoys convoys;
    private final Roster roster;
    private final List<ConvoyMember> members;
    private final Map<Integer, ConvoyMember> byGroup = new HashMap<>();
    private final int fullBytes;
    private final Runnable writeNext = this::writeNext;
    private final Runnable written = this::written;

    private volatile boolean admits;
    private volatile boolean hasEnded;
    private volatile long settled;

    /// Joints are added to the last.
    private final Deque<Block> open = new ArrayDeque<>();

    private final Queue<Block> unsettled = new ArrayDeque<>();
    private int joining;
    private int staying;
    private boolean isWriting;
    private boolean isWriteDue;
    private boolean isDraining;
    private volatile boolean wasLate;
    private long settledAtLastLook;
    private int looksWithoutProgress;

    RunningConvoy(LocalConvoys convoys, Roster roster, List<ConvoyMember> members, int fullBytes) {
        this.convoys = convoys;
        this.roster = roster;
        this.members = members;
        this.fullBytes = fullBytes;
        joining = members.size();
        staying = members.size();
        members.forEach(member -> byGroup.put(member.group, member));
    }

    void start() {
        byte[] join = ConvoyEntry.join(roster);
        for (int i = 0; i < members.size(); i++) {
            ConvoyMember member = members.get(i);
            int place = i;
            member.loop.execute(() -> member.join(this, place, join));
        }
    }

    Roster roster() {
        return roster;
    }

    ConvoyMember member(Integer group) {
        return requireNonNull(byGroup.get(group));
    }

    boolean agreesOnWhoLags() {
        return members.stream().map(ConvoyMember::lagging).distinct().count() == 1;
    }

    boolean admits() {
        return admits;
    }

    @Override
    public boolean takes(List<Integer> collections) {
        for (int i = 0; i < collections.size(); i++) {
            if (!byGroup.containsKey(collections.get(i))) {
                return false;
            }
        }
        return admits && convoys.mayFuse();
    }

    @Override
    public Joint check(int shard, TransactionHeader header, ToLedger.Submit submit, int client, Joint.Owner owner) {
        JointRun joint = new JointRun(this, member(shard), header, submit, client, owner);
        joint.check();
        return joint;
    }

    void joined() {
        synchronized (this) {
            if (--joining > 0 || isDraining || hasEnded) {
                return;
            }
            admits = true;
        }
        convoys.tellWatchers();
    }

    /// On the loop of the joint's shard.
    synchronized boolean list(JointRun joint) {
        if (!admits) {
            return false;
        }
        if (open.isEmpty() || open.getLast().bytes() >= fullBytes) {
            open.add(new Block(this));
        }
        open.getLast().add(joint);
        if (!isWriting && !isWriteDue) {
            isWriteDue = true;
            joint.shard.loop.afterTurn(writeNext);
        }
        return true;
    }

    private void writeNext() {
        Block block;
        synchronized (this) {
            isWriteDue = false;
            if (isWriting || hasEnded || open.isEmpty()) {
                return;
            }
            isWriting = true;
            block = open.remove();
            block.close(settled + unsettled.size() + 1);
            unsettled.add(block);
        }
        block.write(written);
    }

    private void written() {
        synchronized (this) {
            isWriting = false;
        }
        writeNext();
    }

    /// Call when all the shares of a block have committed.
    void settle() {
        synchronized (this) {
            while (!hasEnded && !unsettled.isEmpty() && unsettled.element().hasCommitted()) {
                Block block = unsettled.remove();
                settled = block.header().number();
                block.settled();
            }
        }
        endIfDrained();
    }

    /// The last block that is settled. Once the convoy [#hasEnded], that is its end.
    long settled() {
        return settled;
    }

    /// Takes no more joints, and ends once those that are listed have settled. So nothing is discarded.
    void drain() {
        synchronized (this) {
            if (isDraining) {
                return;
            }
            isDraining = true;
            admits = false;
        }
        convoys.tellWatchers();
        endIfDrained();
    }

    private void endIfDrained() {
        boolean isDrained;
        synchronized (this) {
            isDrained = isDraining && open.isEmpty() && unsettled.isEmpty();
        }
        if (isDrained) {
            var _ = giveUp();
        }
    }

    /// Gives up if its JOINs, or its oldest block, have not committed in this many calls in a row. A block's groups
    /// then need new terms, so that is done only for a group that is kept waiting, and not if all are as slow.
    void giveUpIfStuck(int mostLooks) {
        synchronized (this) {
            boolean waits = joining > 0 || (!unsettled.isEmpty() && settled == settledAtLastLook);
            settledAtLastLook = settled;
            looksWithoutProgress = waits ? looksWithoutProgress + 1 : 0;
            boolean keepsAGroupWaiting = joining > 0;
            for (Block block : unsettled) {
                keepsAGroupWaiting |= block.lookForAWaitOver(mostLooks);
            }
            if (hasEnded || looksWithoutProgress <= mostLooks || !keepsAGroupWaiting) {
                return;
            }
            wasLate = true;
        }
        var _ = giveUp();
    }

    /// Says whether this call ended it.
    boolean giveUp() {
        synchronized (this) {
            if (hasEnded) {
                return false;
            }
            admits = false;
            hasEnded = true;
            open.clear();
        }
        members.forEach(member -> member.loop.execute(() -> member.leave(this)));
        convoys.tellWatchers();
        return true;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /// Whether it was given up because some group did not commit in time.
    boolean wasLate() {
        return wasLate;
    }

    /// Each member calls this once, when it has its end in its log or will never log one.
    void left() {
        synchronized (this) {
            if (--staying > 0) {
                return;
            }
        }
        convoys.allLeft(this);
    }
}
