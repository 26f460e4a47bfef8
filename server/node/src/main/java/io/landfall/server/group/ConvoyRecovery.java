package io.landfall.server.group;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.Roster;
import io.landfall.core.runtime.ConvoyEntry;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.LeaderLog;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.Replica;
import io.landfall.server.messaging.MessageBus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// One member's part in ending convoys. It says what its group knows of one. While it leads, it logs the end of each
/// that its group has a record of, and forgets that record once no other group can need it.
///
/// Invariant: a leader serves only once it holds no share of an earlier term. Its memory starts from its replica, so
/// it must know first whether those count.
final class ConvoyRecovery {
    /// Longer than this, a record waits for a group that is dead, and a node must be able to leave all the same.
    private static final long PINS_VOTERS_NANOS = MINUTES.toNanos(1);

    private record Question(ReplyAddress from, ConvoyId convoy) {}

    private final GroupContext context;
    private final MessageBus bus;
    private final Replica replica;
    private final ConvoyEnds ends;

    /// Those that a leader will soon be able to answer.
    private final Set<Question> unanswered = new LinkedHashSet<>(0);

    private final Map<ConvoyId, Seeking> seeking = new HashMap<>(0);
    private @Nullable LeaderLog log;
    private @Nullable Runnable whenNothingIsHeld;

    ConvoyRecovery(GroupContext context, MessageBus bus, Replica replica, ConvoyEnds ends) {
        this.context = context;
        this.bus = bus;
        this.replica = replica;
        this.ends = ends;
    }

    /// @param serve called once nothing is held, which is at once unless a convoy was cut off
    void lead(LeaderLog started, Runnable serve) {
        log = started;
        if (replica.convoys().isEmpty() && unanswered.isEmpty()) {
            serve.run();
            return;
        }
        if (replica.holdsShares()) {
            context.mark(Metric.CONVOY_INHERITED);
        }
        whenNothingIsHeld = serve;
        context.soon(() -> {
            // This replica may have learnt the mark as the convoy's leader, and the others must have it before a JOIN.
            if (started.equals(log) && replica.mark() > 0) {
                started.append(ConvoyEntry.mark(replica.mark()), () -> {});
            }
            look();
        });
    }

    void follow() {
        log = null;
        whenNothingIsHeld = null;
        unanswered.clear();
        seeking.values().forEach(each -> each.isWaiting = false);
        seeking.clear();
    }

    /// Call when an entry has been applied that changes a record.
    void recordChanged() {
        if (log != null) {
            context.soon(this::look);
        }
    }

    /// Whether it leads, and cannot serve until a convoy has ended.
    boolean isStopped() {
        return whenNothingIsHeld != null;
    }

    ConvoyBacklog backlog() {
        long past = replica.convoys().stream()
                .filter(roster -> replica.report(roster.id()).isPresent())
                .count();
        return new ConvoyBacklog(replica.holdsShares() ? 1 : 0, (int) past, List.of());
    }

    /// While all of a convoy's groups have the same voters, the loss of whole nodes leaves none waiting for another.
    boolean pinsVoters() {
        return replica.convoys().stream()
                .map(roster -> seeking.get(roster.id()))
                .anyMatch(each -> each == null || context.nanoTime() - each.beganNanos < PINS_VOTERS_NANOS);
    }

    /// Says whether the question needs no other member.
    ///
    /// @param isElected whether this member has won its term, though it may have yet to [#lead]
    boolean asked(ReplyAddress from, ConvoyId convoy, boolean isElected) {
        Question question = new Question(from, convoy);
        if (replica.report(convoy).orElse(null) instanceof ConvoyReport.Ended ended) {
            answer(question, ended);
        } else if (!isElected && log == null) {
            return false;
        } else {
            // Somebody has lost a term of the roster, or has the end. Nor may this group join after it has answered.
            context.convoys().giveUp(convoy);
            answerOrKeep(question);
        }
        return true;
    }

    private void answerOrKeep(Question question) {
        ConvoyReport report = replica.report(question.convoy).orElse(null);
        if (log == null || (report == null && hasRecord(question.convoy))) {
            unanswered.add(question);
        } else if (report != null) {
            answer(question, report);
        } else {
            // A JOIN may be on its way through the log, or have committed under a later leader.
            log.confirm(() -> {
                if (hasRecord(question.convoy)) {
                    answerOrKeep(question);
                } else {
                    answer(question, new ConvoyReport.Unknown(context.group()));
                }
            });
        }
    }

    private boolean hasRecord(ConvoyId convoy) {
        return replica.convoys().stream().anyMatch(roster -> roster.id().equals(convoy));
    }

    private void answer(Question question, ConvoyReport report) {
        bus.reply(question.from, context.group(), new ToGateway.ConvoyReported(question.convoy, report));
    }

    private void look() {
        if (log == null) {
            return;
        }
        seeking.keySet().removeIf(convoy -> !hasRecord(convoy));
        for (Roster roster : replica.convoys()) {
            // There is none while the convoy is open in this very term, and its leader will end it.
            if (replica.report(roster.id()).orElse(null) instanceof ConvoyReport report) {
                seek(roster, report, log);
            }
        }
        if (!unanswered.isEmpty()) {
            List<Question> questions = new ArrayList<>(unanswered);
            unanswered.clear();
            questions.forEach(this::answerOrKeep);
        }
        if (whenNothingIsHeld instanceof Runnable serve && !replica.holdsShares()) {
            whenNothingIsHeld = null;
            serve.run();
        }
    }

    private void seek(Roster roster, ConvoyReport report, LeaderLog current) {
        Seeking search = seeking.computeIfAbsent(roster.id(), convoy -> new Seeking(convoy, current, report));
        if (!report.equals(search.told)) {
            search.told = report;
            ends.seek(roster, report, search);
        }
    }

    /// What this term has logged about one convoy. It counts from the append, since it may commit at any moment.
    private final class Seeking implements ConvoyEnds.Seeker {
        private static final long AWAITS_FINALIZING_NANOS = SECONDS.toNanos(1);

        private final ConvoyId convoy;
        private final LeaderLog term;
        private final long beganNanos = context.nanoTime();
        private volatile boolean isWaiting = true;
        private @Nullable ConvoyReport told;
        private Set<Integer> without;
        private boolean hasEnd;
        private boolean hasLoggedAMark;

        Seeking(ConvoyId convoy, LeaderLog term, ConvoyReport first) {
            this.convoy = convoy;
            this.term = term;
            without = first instanceof ConvoyReport.Holding holding ? holding.without() : Set.of();
            hasEnd = first instanceof ConvoyReport.Ended;
        }

        @Override
        public boolean isWaiting() {
            return isWaiting;
        }

        /// A mark names no convoy, and belongs to the last JOIN. That is this convoy's while its shares are held,
        /// and the group joins no other before it serves.
        @Override
        public void settled(long mark) {
            onOwnLoop(() -> {
                if (!hasEnd
                        && !hasLoggedAMark
                        && isStopped()
                        && replica.report(convoy).orElse(null) instanceof ConvoyReport.Holding holding
                        && !holding.held().isEmpty()
                        && holding.held().getLast().number() <= mark) {
                    hasLoggedAMark = true;
                    term.append(ConvoyEntry.mark(mark), ConvoyRecovery.this::recordChanged);
                }
            });
        }

        @Override
        public void doWithout(Set<Integer> groups) {
            onOwnLoop(() -> {
                if (!hasEnd && groups.containsAll(without) && !groups.equals(without)) {
                    without = groups;
                    term.append(ConvoyEntry.without(convoy, groups), () -> {});
                }
            });
        }

        @Override
        public void ended(long mark, long lastBlock, Set<Integer> leftOut) {
            onOwnLoop(() -> {
                if (hasEnd || !leftOut.containsAll(without)) {
                    return;
                }
                if (replica.entryToEnd(convoy, mark, lastBlock).orElse(null) instanceof byte[] entry) {
                    hasEnd = true;
                    context.mark(Metric.CONVOY_END_FOUND);
                    term.append(entry, () -> {});
                } else {
                    context.schedule(AWAITS_FINALIZING_NANOS, () -> ended(mark, lastBlock, leftOut));
                }
            });
        }

        @Override
        public void forget() {
            onOwnLoop(() -> {
                // A follower may have reported an end that this replica has yet to apply. It then seeks again.
                if (replica.report(convoy).orElse(null) instanceof ConvoyReport.Ended) {
                    isWaiting = false;
                    term.append(ConvoyEntry.forget(convoy), () -> {});
                }
            });
        }

        private void onOwnLoop(Runnable task) {
            bus.loop().execute(() -> {
                if (isWaiting) {
                    task.run();
                }
            });
        }
    }
}
