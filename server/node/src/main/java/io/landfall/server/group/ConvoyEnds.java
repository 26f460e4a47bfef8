package io.landfall.server.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToGroup;
import io.landfall.core.model.ConvoyEnd;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.Roster;
import io.landfall.replication.loop.Loop;
import io.landfall.server.messaging.LeaderCache;
import io.landfall.server.messaging.LoopServices;
import io.landfall.server.messaging.MessageBus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Asks the groups of each convoy that is over how it ends, and again until all have the end. It asks once for all the
/// groups that this node leads, so the questions grow with the roster and not with its square.
public final class ConvoyEnds {
    private static final Logger LOG = LoggerFactory.getLogger(ConvoyEnds.class);

    private static final long LEAST_PATIENCE_NANOS = MILLISECONDS.toNanos(50);
    private static final long MOST_PATIENCE_NANOS = SECONDS.toNanos(1);
    private static final int TICKS_IN_A_PATIENCE = 10;
    private static final long DOUBTS_AFTER_NANOS = MILLISECONDS.toNanos(500);
    private static final long TELLS_AFTER_NANOS = SECONDS.toNanos(5);

    /// A leader that has a record of the convoy. The calls come on the node's first loop, and may be repeated.
    interface Seeker {
        /// False once its term is over.
        boolean isWaiting();

        /// No end is known yet, but some group knows that every block through that one is settled.
        void settled(long mark);

        /// Those groups of the roster are given up.
        void doWithout(Set<Integer> groups);

        /// @param without the groups whose reports this leaves out
        void ended(long mark, long lastBlock, Set<Integer> without);

        /// Every group has the end, or knows nothing, or is given up.
        void forget();
    }

    /// A convoy that cannot end, or be forgotten, until some groups answer.
    ///
    /// @param stopped the groups that this node leads, and that serve nothing meanwhile
    public record Wait(List<Integer> awaited, List<Integer> stopped, long millis) {}

    private record Question(long sentNanos, int route) {}

    private final MessageBus bus;
    private final Loop loop;
    private final LeaderCache leaders;
    private final Map<ConvoyId, Search> searches = new LinkedHashMap<>();

    /// @param services those of the first loop
    ConvoyEnds(LoopServices services) {
        bus = services.bus();
        loop = services.loop();
        leaders = services.leaderCache();
    }

    /// Any thread may call.
    ///
    /// @param own the report of the seeker's group
    void seek(Roster roster, ConvoyReport own, Seeker seeker) {
        loop.execute(() -> {
            Search search = searches.get(roster.id());
            if (search == null) {
                search = new Search(roster);
                searches.put(roster.id(), search);
                loop.afterTurn(search::tick);
            }
            search.add(own, seeker);
        });
    }

    /// Call on the first loop, where the answers come.
    public void answered(ToGateway.ConvoyReported answer) {
        if (searches.get(answer.convoy()) instanceof Search search) {
            search.heardNanos.put(answer.report().group(), loop.nanoTime());
            search.take(answer.report());
        }
    }

    /// Those that have lasted longer than an election. Call on the first loop.
    List<Wait> waits() {
        return searches.values().stream()
                .filter(Search::isOverdue)
                .map(Search::waiting)
                .filter(wait -> !wait.awaited.isEmpty())
                .toList();
    }

    private final class Search {
        private final Roster roster;
        private final long beganNanos = loop.nanoTime();
        private final Map<Integer, ConvoyReport> reports = new TreeMap<>();
        private final Map<Integer, Question> questions = new HashMap<>();
        private final Map<Integer, Long> heardNanos = new HashMap<>();
        private final Map<Integer, Seeker> seekers = new TreeMap<>();
        private final Set<Integer> without = new TreeSet<>();
        private long mark;
        private boolean isLookDue;
        private boolean hasWarned;

        Search(Roster roster) {
            this.roster = roster;
        }

        void add(ConvoyReport own, Seeker seeker) {
            seekers.put(own.group(), seeker);
            take(own);
            lookSoon();
        }

        /// Answers may pass each other. A group's last word never changes, and nor does what it holds until then.
        void take(ConvoyReport report) {
            if (!isDone(report.group()) && !report.equals(reports.put(report.group(), report))) {
                if (report instanceof ConvoyReport.Holding holding) {
                    without.addAll(holding.without());
                    mark = Math.max(mark, holding.mark());
                }
                lookSoon();
            }
        }

        private boolean isDone(int group) {
            ConvoyReport report = reports.get(group);
            return report instanceof ConvoyReport.Ended
                    || report instanceof ConvoyReport.Unknown
                    || without.contains(group);
        }

        /// One look serves all the answers of a turn.
        private void lookSoon() {
            if (!isLookDue) {
                isLookDue = true;
                loop.afterTurn(this::look);
            }
        }

        private void look() {
            isLookDue = false;
            Set<Integer> givenUp = Set.copyOf(without);
            var end = ConvoyEnd.of(roster, reports.values(), givenUp);
            boolean isOver = roster.groups().stream().allMatch(this::isDone);
            seekers.forEach((group, seeker) -> {
                if (givenUp.contains(group)) {
                    return;
                }
                if (isOver) {
                    seeker.forget();
                } else if (!isDone(group) && end.isPresent()) {
                    seeker.ended(mark, end.getAsLong(), givenUp);
                } else if (!isDone(group) && !givenUp.isEmpty()) {
                    seeker.doWithout(givenUp);
                } else if (reports.get(group) instanceof ConvoyReport.Holding holding && holding.mark() < mark) {
                    seeker.settled(mark);
                }
            });
            if (isOver) {
                seekers.clear();
            }
        }

        private void tick() {
            seekers.values().removeIf(seeker -> !seeker.isWaiting());
            if (seekers.isEmpty()) {
                searches.remove(roster.id());
                return;
            }
            long now = loop.nanoTime();
            long patience = Math.clamp((now - beganNanos) / 2, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
            for (int group : roster.groups()) {
                if (leaders.isGivenUp(group) && without.add(group)) {
                    lookSoon();
                }
                if (!isDone(group)) {
                    askIfDue(group, now, loop.patienceNanos(patience));
                }
            }
            if (isOverdue() && !hasWarned && !waiting().stopped().isEmpty()) {
                hasWarned = true;
                LOG.warn(
                        "Groups {} serve nothing until groups {} answer, since a convoy of theirs has no end yet.",
                        waiting().stopped(),
                        waiting().awaited());
            }
            loop.schedule(patience / TICKS_IN_A_PATIENCE, this::tick);
        }

        private void askIfDue(int group, long now, long patienceNanos) {
            Question last = questions.get(group);
            if (last != null && last.route == leaders.version(group)) {
                if (now - last.sentNanos < patienceNanos) {
                    return;
                }
                if (now - beganNanos > DOUBTS_AFTER_NANOS) {
                    bus.doubtLinkTo(group);
                    var _ = leaders.doubt(group, now);
                }
            }
            questions.put(group, new Question(now, leaders.version(group)));
            bus.send(group, new ReplyAddress(bus.self(), -bus.loops(), 0), new ToGroup.AskConvoy(roster.id()));
        }

        boolean isOverdue() {
            return loop.nanoTime() - beganNanos > TELLS_AFTER_NANOS && !seekers.isEmpty();
        }

        Wait waiting() {
            List<Integer> awaited = new ArrayList<>();
            List<Integer> stopped = new ArrayList<>();
            for (int group : roster.groups()) {
                if (!isDone(group)
                        && loop.nanoTime() - heardNanos.getOrDefault(group, beganNanos) > TELLS_AFTER_NANOS) {
                    awaited.add(group);
                } else if (reports.get(group) instanceof ConvoyReport.Holding holding
                        && !holding.held().isEmpty()
                        && seekers.containsKey(group)) {
                    stopped.add(group);
                }
            }
            return new Wait(awaited, stopped, NANOSECONDS.toMillis(loop.nanoTime() - beganNanos));
        }
    }
}
