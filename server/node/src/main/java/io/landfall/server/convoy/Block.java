package io.landfall.server.convoy;

import static java.util.Objects.requireNonNull;

import io.landfall.core.model.BlockHeader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/// A list of joints that count together or not at all. Once it is closed, each loop commits all its parts in one step,
/// and then each loop records all its joints in one step.
///
/// Invariant: a group gets its share in one of those steps, whole, and only while the convoy has not ended. So a block
/// in which a step is skipped lacks a share for ever.
final class Block {
    /// One step of one loop.
    private static final class Step {
        final ConvoyLoop loop;
        final List<ConvoyMember> members = new ArrayList<>();
        final List<PartRun> parts = new ArrayList<>();
        final List<JointRun> joints = new ArrayList<>();

        Step(ConvoyLoop loop) {
            this.loop = loop;
        }
    }

    private final RunningConvoy convoy;
    private final List<Step> commits = new ArrayList<>();
    private final List<Step> records = new ArrayList<>();
    private final BitSet places = new BitSet();
    private final AtomicInteger stepsLeft = new AtomicInteger();
    private final AtomicInteger sharesLeft = new AtomicInteger();
    private long digest;
    private int bytes;
    private int looks;
    private int looksWithNoCommit;
    private @Nullable BlockHeader header;

    Block(RunningConvoy convoy) {
        this.convoy = convoy;
    }

    int bytes() {
        return bytes;
    }

    void add(JointRun joint) {
        bytes += joint.bytes;
        stepOf(joint.shard, records).joints.add(joint);
        for (PartRun part : joint.parts) {
            stepOf(part.collection, commits).parts.add(part);
        }
    }

    private Step stepOf(ConvoyMember member, List<Step> steps) {
        Step step = null;
        for (int i = 0; i < steps.size() && step == null; i++) {
            step = steps.get(i).loop.index == member.loop.index ? steps.get(i) : null;
        }
        if (step == null) {
            step = new Step(member.loop);
            steps.add(step);
        }
        if (!places.get(member.place)) {
            places.set(member.place);
            digest ^= BlockHeader.digestOf(member.group);
            step.members.add(member);
        }
        return step;
    }

    void close(long number) {
        header = new BlockHeader(number, places.cardinality(), digest);
        sharesLeft.set(header.groups());
    }

    BlockHeader header() {
        return requireNonNull(header);
    }

    /// Has the loops write its shares. A row needs the revisions of its parts, so the shards go last.
    void write(Runnable written) {
        take(commits, () -> take(records, written));
    }

    private void take(List<Step> steps, Runnable then) {
        stepsLeft.set(steps.size());
        for (Step step : steps) {
            step.loop.execute(() -> {
                if (!convoy.hasEnded()) {
                    take(step);
                    if (stepsLeft.decrementAndGet() == 0) {
                        then.run();
                    }
                }
            });
        }
    }

    private void take(Step step) {
        for (ConvoyMember member : step.members) {
            member.startShare(this);
        }
        step.parts.forEach(PartRun::commit);
        step.joints.forEach(JointRun::record);
        step.members.forEach(member -> member.runner().endShare());
        step.parts.clear();
        step.joints.clear();
    }

    /// On the loop of the share's group.
    void shareCommitted() {
        if (sharesLeft.decrementAndGet() == 0) {
            convoy.settle();
        }
    }

    boolean hasCommitted() {
        return sharesLeft.get() == 0;
    }

    /// Whether a share has committed, and has waited for so many calls more than a slow log could explain. A share
    /// that just misses another's sync commits at most twice as late.
    boolean lookForAWaitOver(int mostLooks) {
        looks++;
        looksWithNoCommit = sharesLeft.get() == header().groups() ? looks : looksWithNoCommit;
        return looks > mostLooks + 2 * looksWithNoCommit;
    }

    /// Lets the answers that waited for it leave.
    void settled() {
        for (List<Step> steps : List.of(records, commits)) {
            for (Step step : steps) {
                step.loop.execute(() -> step.members.forEach(member -> member.catchUp(convoy)));
            }
        }
    }
}
