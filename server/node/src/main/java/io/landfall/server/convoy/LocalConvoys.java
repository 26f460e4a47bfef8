package io.landfall.server.convoy;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.Roster;
import io.landfall.core.runtime.Convoy;
import io.landfall.core.runtime.ConvoyLeader;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.LeaderLog;
import io.landfall.core.runtime.Replica;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.replication.Leadership;
import io.landfall.replication.loop.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Forms one [RunningConvoy] after another out of the groups that this node leads, and that have the same voters with
/// one to spare. They must also agree on which voter lags, so that any two lost nodes take the majority of all of them
/// or of none. Nothing here bears on what is true.
///
/// Time is counted in *looks*, so a node that was paused does not blame its groups for that.
public final class LocalConvoys implements ConvoyLeader {
    private static final long LOOK_NANOS = MILLISECONDS.toNanos(100);

    /// During a [Takeover]. A group is fit a moment after it has arrived, once one more voter has answered.
    private static final long GLANCE_NANOS = MILLISECONDS.toNanos(2);

    /// All the convoy's groups wait for one that does not commit, so it is soon given up.
    private static final int LOOKS_UNTIL_STUCK = 10;

    /// While groups keep arriving it waits for the rest, but no longer than this.
    private static final int MOST_LOOKS_FOR_ARRIVALS = 5;

    /// How long a convoy runs before it makes way for one with a few more groups.
    private static final int LOOKS_BEFORE_NEWCOMERS = 30;

    /// Each failure makes groups take new terms, in which holds start again. So a group that has failed a convoy stays
    /// out for twice as long each time, until that is longer than a hold.
    private static final int FIRST_REST_LOOKS = 10;

    private static final int LONGEST_REST_LOOKS = 1_280;

    /// The groups notice a lost node a few looks apart.
    private static final int MOST_LOOKS_OF_DISAGREEMENT = 5;

    private record Voters(List<Integer> all, List<Integer> lagging) {}

    /// @param looks how long it was told to rest
    private record Rest(long untilLook, int looks) {}

    private final List<ConvoyLoop> loops;
    private final IntPredicate isCollection;
    private final IntPredicate isGivenUp;
    private final BooleanSupplier mayFuse;
    private final int fullBytes;
    private final List<Consumer<Boolean>> watchers = new CopyOnWriteArrayList<>();
    private final Map<Integer, ConvoyMember> members = new TreeMap<>();
    private final Map<Integer, Rest> rests = new HashMap<>();
    private volatile @Nullable RunningConvoy latest;
    private volatile IntFunction<Set<Integer>> ledWith = _ -> Set.of();
    private volatile @Nullable Takeover takeover;
    private boolean wasRunning;
    private boolean isMakingWay;
    private boolean haveAllLeft;
    private long looks;
    private long formedAtLook;
    private long lastOpenAtLook;
    private int chosenAtLastLook;
    private int looksWithArrivals;
    private int looksOfDisagreement;

    /// @param loops a group runs on the one whose index is its number, modulo their count
    /// @param mayFuse any thread may call
    public LocalConvoys(
            List<Loop> loops,
            IntPredicate isCollection,
            IntPredicate isGivenUp,
            BooleanSupplier mayFuse,
            SizeLimits sizes) {
        this.loops =
                loops.stream().map(loop -> new ConvoyLoop(loop, loops.size())).toList();
        this.isGivenUp = isGivenUp;
        this.isCollection = isCollection;
        this.mayFuse = mayFuse;
        fullBytes = sizes.fullBytes();
    }

    public void start() {
        loops.forEach(loop -> loop.execute(() -> lookOn(loop)));
    }

    @Override
    public boolean isRunning() {
        return latest instanceof RunningConvoy convoy && convoy.admits();
    }

    @Override
    public void watch(Consumer<Boolean> watcher) {
        watchers.add(watcher);
    }

    @Override
    public boolean isForming() {
        return takeover != null;
    }

    @Override
    public void expect(IntFunction<Set<Integer>> groupsLedWith) {
        ledWith = groupsLedWith;
    }

    synchronized void tellWatchers() {
        if (isRunning()) {
            takeover = null;
        }
        if (wasRunning != isRunning()) {
            wasRunning = !wasRunning;
            watchers.forEach(watcher -> watcher.accept(wasRunning));
        }
    }

    @Override
    public void giveUp(ConvoyId id) {
        if (latest instanceof RunningConvoy convoy && convoy.roster().id().equals(id)) {
            var _ = convoy.giveUp();
        }
    }

    boolean mayFuse() {
        return mayFuse.getAsBoolean();
    }

    boolean isGivenUp(int group) {
        return isGivenUp.test(group);
    }

    /// Starts the group's role for a term in which it may join convoys. Call on its loop.
    public ConvoyMember lead(GroupContext context, Replica replica, LeaderLog log, Leadership leadership) {
        ConvoyLoop loop = loops.get(context.group() % loops.size());
        ConvoyMember member = new ConvoyMember(this, loop, context, replica, log, leadership);
        synchronized (this) {
            if (takeover == null && members.keySet().stream().allMatch(group -> group == Catalog.DIRECTORY)) {
                beginTakeover(member.group, leadership);
            }
            if (takeover instanceof Takeover open) {
                open.arrived(looks);
            }
            members.put(member.group, member);
        }
        return member;
    }

    private void beginTakeover(int first, Leadership leadership) {
        if (mayFuse() && leadership.isGathered()) {
            Takeover begun = new Takeover(ledWith.apply(first), looks);
            takeover = begun;
            loops.forEach(loop -> loop.execute(() -> glanceOn(loop, begun)));
        }
    }

    private void glanceOn(ConvoyLoop loop, Takeover during) {
        if (during.equals(takeover)) {
            loop.schedule(GLANCE_NANOS, () -> glanceOn(loop, during));
            membersOn(loop).forEach(ConvoyMember::lookIfUnfit);
            formIfComplete(during);
        }
    }

    private synchronized void formIfComplete(Takeover during) {
        if (!(latest instanceof RunningConvoy last && !last.hasEnded()) && during.isComplete(members)) {
            form(choose());
        }
    }

    synchronized void remove(ConvoyMember member) {
        members.remove(member.group, member);
    }

    /// Keeps the group out of the next convoys.
    synchronized void blame(int group) {
        int length =
                rests.get(group) instanceof Rest last ? Math.min(2 * last.looks, LONGEST_REST_LOOKS) : FIRST_REST_LOOKS;
        rests.put(group, new Rest(looks + length, length));
    }

    private void lookOn(ConvoyLoop loop) {
        loop.schedule(LOOK_NANOS, () -> lookOn(loop));
        membersOn(loop).forEach(ConvoyMember::look);
        if (loop.index == 0) {
            review();
        }
    }

    private synchronized List<ConvoyMember> membersOn(ConvoyLoop loop) {
        return members.values().stream()
                .filter(member -> member.loop.index == loop.index)
                .toList();
    }

    private synchronized void review() {
        looks++;
        // A group is forgiven once it has done well for ten times as long as it last rested.
        rests.values().removeIf(rest -> looks - rest.untilLook > 10L * rest.looks);
        List<ConvoyMember> chosen = choose();
        looksWithArrivals = chosen.size() > chosenAtLastLook ? looksWithArrivals + 1 : 0;
        chosenAtLastLook = chosen.size();
        boolean isCalm = looksWithArrivals == 0 || looksWithArrivals > MOST_LOOKS_FOR_ARRIVALS;
        if (takeover instanceof Takeover open && open.isOverdue(looks)) {
            takeover = null;
        }
        RunningConvoy convoy = latest;
        if (convoy != null && !convoy.hasEnded()) {
            lastOpenAtLook = looks;
            looksOfDisagreement = convoy.agreesOnWhoLags() ? 0 : looksOfDisagreement + 1;
            if (!mayFuse()
                    || looksOfDisagreement > MOST_LOOKS_OF_DISAGREEMENT
                    || (isCalm && isWorthMakingWayFor(chosen, convoy))) {
                isMakingWay = true;
                convoy.drain();
            }
            convoy.giveUpIfStuck(LOOKS_UNTIL_STUCK);
        } else if (isCalm
                && takeover == null
                && (convoy == null || haveAllLeft || looks - lastOpenAtLook > LOOKS_UNTIL_STUCK)) {
            form(chosen);
        }
    }

    private boolean isWorthMakingWayFor(List<ConvoyMember> chosen, RunningConvoy convoy) {
        long newcomers =
                chosen.stream().filter(member -> member.convoy() == null).count();
        return newcomers > 0
                && convoy.admits()
                && (4 * newcomers >= convoy.roster().groups().size() || looks - formedAtLook >= LOOKS_BEFORE_NEWCOMERS);
    }

    /// One that has made way for a larger one is followed at once.
    synchronized void allLeft(RunningConvoy ended) {
        if (ended.equals(latest)) {
            haveAllLeft = true;
            if (isMakingWay) {
                form(choose());
            }
        }
    }

    /// The largest set that could be a convoy, in the order of the groups. Some may still be in the last.
    private List<ConvoyMember> choose() {
        Map<Voters, List<ConvoyMember>> byVoters = new LinkedHashMap<>();
        for (ConvoyMember member : members.values()) {
            List<Integer> voters = member.voters();
            if (!voters.isEmpty() && !(rests.get(member.group) instanceof Rest rest && looks < rest.untilLook)) {
                byVoters.computeIfAbsent(new Voters(voters, member.lagging()), _ -> new ArrayList<>())
                        .add(member);
            }
        }
        return byVoters.values().stream()
                .filter(alike -> mayFuse() && couldFuse(alike))
                .max(comparingInt(List::size))
                .map(this::withBusiestCollections)
                .orElse(List.of());
    }

    private boolean couldFuse(List<ConvoyMember> some) {
        return some.stream().anyMatch(member -> isCollection.test(member.group))
                && some.stream().anyMatch(member -> !isCollection.test(member.group));
    }

    /// A collection that is in the convoy counts double, so that like ones do not keep changing places.
    private List<ConvoyMember> withBusiestCollections(List<ConvoyMember> alike) {
        record Weighed(ConvoyMember member, double weight) {}
        Stream<ConvoyMember> collections = alike.stream()
                .filter(member -> isCollection.test(member.group))
                .map(member -> new Weighed(member, (member.convoy() == null ? 1 : 2) * (1 + member.use())))
                .sorted(comparingDouble(weighed -> -weighed.weight))
                .limit(Convoy.MOST_COLLECTIONS)
                .map(Weighed::member);
        return Stream.concat(alike.stream().filter(member -> !isCollection.test(member.group)), collections)
                .sorted(comparingInt(member -> member.group))
                .toList();
    }

    private void form(List<ConvoyMember> chosen) {
        isMakingWay = false;
        List<ConvoyMember> free =
                chosen.stream().filter(member -> member.convoy() == null).toList();
        if (!couldFuse(free)) {
            return;
        }
        ConvoyMember first = free.getFirst();
        List<Integer> voters = first.voters();
        if (voters.isEmpty()) {
            return;
        }
        Map<Integer, Integer> terms = new HashMap<>();
        free.forEach(member -> terms.put(member.group, member.term));
        ConvoyId id = new ConvoyId(first.group, first.term, ++first.convoysNamed);
        RunningConvoy convoy = new RunningConvoy(this, new Roster(id, voters, terms), free, fullBytes);
        latest = convoy;
        haveAllLeft = false;
        looksOfDisagreement = 0;
        formedAtLook = looks;
        lastOpenAtLook = looks;
        convoy.start();
    }
}
