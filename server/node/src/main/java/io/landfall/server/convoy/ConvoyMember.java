package io.landfall.server.convoy;

import io.landfall.core.runtime.ConvoyEntry;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.LeaderLog;
import io.landfall.core.runtime.LeaderRunner;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.Replica;
import io.landfall.replication.Leadership;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// A group that this node leads, for one term, as it joins and leaves one [RunningConvoy] after another. All runs on
/// the
/// group's loop, but for what [LocalConvoys] reads to choose a roster.
///
/// Invariant: if it has a share beyond a convoy's end, even only in memory, then it appends nothing after END, and
/// takes a new term. Its role's state, tickets and provisional revisions rest on what is discarded.
public final class ConvoyMember {
    /// How much of its use so far is kept at each look.
    private static final double USE_KEPT = 0.95;

    /// A voter that is behind for less would delay a convoy's end no longer than an election does.
    private static final int LOOKS_UNTIL_LAGGING = 10;

    final int group;
    final int term;
    final ConvoyLoop loop;

    /// Among the members of its present convoy.
    int place;

    /// The last count in the ID of a convoy that was named after this group. [LocalConvoys] guards it.
    long convoysNamed;

    private final LocalConvoys convoys;
    private final GroupContext context;
    private final Replica replica;
    private final LeaderLog log;
    private final Leadership leadership;
    private final SettlingLog roleLog;
    private final LeaderRunner runner;

    private volatile List<Integer> voters = List.of();
    private volatile List<Integer> lagging = List.of();
    private List<Integer> behindAtLastLook = List.of();
    private int looksBehind;
    private volatile double use;
    private long requestsAtLastLook;

    /// From its JOIN until its END has committed.
    private volatile @Nullable RunningConvoy convoy;

    private boolean hasJoined;
    private boolean isLeaving;
    private boolean isClosed;

    /// The blocks whose shares here have yet to commit.
    private final Queue<Block> uncommitted = new ArrayDeque<>(0);

    /// The last block with a share here, and the same at the last look.
    private long sharedBlock;

    private long sharedAtLastLook;

    /// The last mark that had an entry of its own.
    private long markedBlock;

    ConvoyMember(
            LocalConvoys convoys,
            ConvoyLoop loop,
            GroupContext context,
            Replica replica,
            LeaderLog log,
            Leadership leadership) {
        this.convoys = convoys;
        this.loop = loop;
        this.context = context;
        this.replica = replica;
        this.log = log;
        this.leadership = leadership;
        group = context.group();
        term = log.term();
        roleLog = new SettlingLog(log, this);
        runner = new LeaderRunner(context, replica, roleLog);
    }

    /// Runs the group's role in this term.
    public LeaderRunner runner() {
        return runner;
    }

    /// Empty unless it was fit for a convoy at the last look.
    List<Integer> voters() {
        return voters;
    }

    /// The voters that have long been behind.
    List<Integer> lagging() {
        return lagging;
    }

    /// How busy it has lately been.
    double use() {
        return use;
    }

    @Nullable
    RunningConvoy convoy() {
        return convoy;
    }

    boolean isClosed() {
        return isClosed;
    }

    /// Call now and then.
    void look() {
        use = USE_KEPT * use + (double) (runner.requests() - requestsAtLastLook);
        requestsAtLastLook = runner.requests();
        voters = votersIfFit();
        lookForLaggingVoters();
        if (convoy instanceof RunningConvoy joined && !isLeaving) {
            if (!voters.equals(joined.roster().voters())) {
                joined.drain();
            }
            markIfIdle();
        }
    }

    void lookIfUnfit() {
        if (voters.isEmpty() && convoy == null) {
            voters = votersIfFit();
        }
    }

    private void lookForLaggingVoters() {
        List<Integer> behind = leadership.votersBehind();
        looksBehind = behind.equals(behindAtLastLook) ? Math.min(looksBehind + 1, LOOKS_UNTIL_LAGGING) : 0;
        behindAtLastLook = behind;
        lagging = looksBehind == LOOKS_UNTIL_LAGGING ? behind : List.of();
    }

    /// A spread cell would fuse few transactions, and still make its groups depend on each other. But a convoy
    /// runs on until its first group is handed over, since one node is spread because it is full.
    private List<Integer> votersIfFit() {
        return (convoy == null && !leadership.isGathered())
                        || roleLog.isHandingOver()
                        || !runner.mayBeInConvoy()
                        || convoys.isGivenUp(group)
                ? List.of()
                : leadership.votersIfOneIsSpare();
    }

    /// Followers hold a share until a later entry says that it is settled.
    private void markIfIdle() {
        if (sharedBlock == sharedAtLastLook && markedBlock < sharedBlock && sharedBlock <= roleLog.mark()) {
            markedBlock = roleLog.mark();
            log.append(ConvoyEntry.mark(markedBlock), () -> {});
        }
        sharedAtLastLook = sharedBlock;
    }

    void join(RunningConvoy next, int nextPlace, byte[] entry) {
        if (next.hasEnded()
                || isClosed
                || convoy != null
                || replica.holdsShares()
                || !votersIfFit().equals(next.roster().voters())) {
            voters = List.of();
            var _ = next.giveUp();
            return;
        }
        roleLog.startOver();
        convoy = next;
        place = nextPlace;
        hasJoined = false;
        sharedBlock = 0;
        markedBlock = 0;
        if (place == 0) {
            context.mark(Metric.CONVOY);
        }
        log.append(entry, () -> {
            hasJoined = true;
            next.joined();
        });
    }

    void startShare(Block block) {
        if (block.header().number() <= sharedBlock) {
            throw new IllegalStateException("an end could not cut the log of group " + group + " at one place");
        }
        sharedBlock = block.header().number();
        uncommitted.add(block);
        runner.startShare(block.header());
    }

    /// This group's shares have committed through that block.
    void sharesCommitted(long through) {
        while (!uncommitted.isEmpty() && uncommitted.element().header().number() <= through) {
            uncommitted.remove().shareCommitted();
        }
    }

    /// Applies the blocks that have settled, and answers what waited for them.
    void catchUp(RunningConvoy of) {
        long settled = of.settled();
        if (of.equals(convoy) && settled > roleLog.mark()) {
            replica.release(of.roster().id(), settled);
            roleLog.released(settled);
        }
    }

    /// The convoy has ended. This may come before [#join], which then does nothing.
    void leave(RunningConvoy ended) {
        if (!ended.equals(convoy)) {
            ended.left();
            return;
        }
        isLeaving = true;
        long end = ended.settled();
        if (ended.wasLate() && (!hasJoined || (!uncommitted.isEmpty() && isNext(uncommitted.element(), end)))) {
            context.mark(Metric.CONVOY_LATE);
            convoys.blame(group);
        }
        boolean isBeyondEnd = sharedBlock > end;
        if (isBeyondEnd) {
            context.mark(Metric.SHARE_DISCARDED);
            roleLog.cutOff();
            voters = List.of();
        } else {
            roleLog.convoyEnded();
        }
        catchUp(ended);
        log.append(ConvoyEntry.end(ended.roster().id(), end), () -> {
            forgetConvoy(ended);
            if (isBeyondEnd) {
                leadership.renewTerm();
            }
        });
        runner.convoyEnded();
    }

    private static boolean isNext(Block block, long end) {
        return block.header().number() == end + 1;
    }

    private void forgetConvoy(RunningConvoy ended) {
        convoy = null;
        uncommitted.clear();
        if (isLeaving) {
            isLeaving = false;
            ended.left();
        }
    }

    /// For a handover. Begins to end its convoy with nothing discarded, and says whether its END has yet to commit.
    public boolean windDown() {
        voters = List.of();
        if (convoy instanceof RunningConvoy joined) {
            joined.drain();
        }
        return convoy != null;
    }

    /// The term is over. Call before the role ends, since its joints may be released only once the convoy has.
    public void close() {
        isClosed = true;
        voters = List.of();
        convoys.remove(this);
        if (convoy instanceof RunningConvoy joined) {
            if (joined.giveUp()) {
                convoys.blame(group);
            }
            forgetConvoy(joined);
        }
    }
}
