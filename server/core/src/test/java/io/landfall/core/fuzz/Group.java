package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.MILLI;

import io.landfall.core.collection.LoggedDecision;
import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Stands in for Raft: one committed log, three members that apply it, and leaders that come and go.
final class Group {
    private static final int MEMBERS = 3;

    record Logged(int term, byte[] entry) {}

    final int id;
    final List<Logged> log = new ArrayList<>();
    final List<Member> members = new ArrayList<>();

    /// Deposed leaders that do not know it yet, and still get messages.
    final List<Leadership> lingering = new ArrayList<>();

    @Nullable
    Leadership leader;

    int route;
    long stalledUntilNanos;

    private final Scene scene;
    private final Dice dice;
    private int term;
    private long deafUntilNanos;
    private long losesCommitsUntilNanos;

    Group(Scene scene, int id) {
        this.scene = scene;
        this.id = id;
        dice = scene.dice;
        for (int node = 0; node < MEMBERS; node++) {
            members.add(new Member(scene, this, node, new Tables()));
        }
    }

    boolean isCollection() {
        return id >= Scene.FIRST_COLLECTION;
    }

    void suffer(long nanos) {
        long untilNanos = scene.nowNanos() + nanos;
        switch (dice.below(10)) {
            case 0, 1, 2 -> elect();
            case 3 -> restartOne(member -> member);
            case 4 -> restartOne(_ -> dice.any(members));
            case 5 -> stalledUntilNanos = untilNanos;
            case 6 -> deafUntilNanos = untilNanos;
            case 7 -> dice.any(members).storeIsBehindUntilNanos = scene.nowNanos() + nanos / 4;
            default -> losesCommitsUntilNanos = untilNanos;
        }
    }

    /// Whether its faults are over, and it has no work, no request and no charge left.
    boolean isIdle() {
        long faultsEndNanos = Math.max(stalledUntilNanos, Math.max(deafUntilNanos, losesCommitsUntilNanos));
        return leader != null && leader.isIdle() && lingering.isEmpty() && scene.nowNanos() > faultsEndNanos;
    }

    void elect() {
        depose(dice.chance(0.5));
        int mine = ++term;
        scene.after(dice.below(dice.pick(5, 300, 1500) * MILLI), () -> {
            if (mine == term) {
                takeOffice(dice.any(members), mine);
            }
        });
    }

    private void takeOffice(Member member, int mine) {
        member.endLeadership();
        commit(mine, new byte[0], scene.nowNanos());
        member.catchUp();
        member.replica.save(() -> {
            if (mine == term) {
                scene.note(() -> "group " + id + " has term " + mine + " at node " + member.node);
                leader = new Leadership(scene, this, member, mine);
                route++;
            }
        });
        scene.after(3000 * MILLI, () -> {
            if (mine == term && leader == null && member.isDead) {
                elect();
            }
        });
    }

    private void depose(boolean lingers) {
        Leadership old = leader;
        leader = null;
        if (old == null) {
            return;
        }
        old.depose();
        if (lingers) {
            lingering.add(old);
            scene.after(dice.below(2500 * MILLI), old::end);
        } else {
            old.end();
        }
    }

    /// @param source whose saved rows the member starts with: its own, or another's as after a copy
    private void restartOne(Function<Member, Member> source) {
        Member old = dice.any(members);
        Tables tables = source.apply(old).store.tables.copy();
        boolean led = leader != null && leader.member.equals(old);
        if (led) {
            depose(false);
        }
        old.endLeadership();
        old.isDead = true;
        members.set(old.node, new Member(scene, this, old.node, tables));
        if (led) {
            elect();
        }
    }

    void commit(int entryTerm, byte[] entry, long decidedNanos) {
        log.add(new Logged(entryTerm, entry));
        if (isCollection()) {
            for (LoggedDecision decision : LoggedDecision.allOf(entry)) {
                scene.note(() -> "group " + id + " logs " + decision);
                scene.logs.apply(id, decision, decidedNanos);
            }
        }
        for (Member member : members) {
            if (dice.chance(0.2)) {
                member.schedule(dice.below(20 * MILLI), member::catchUpUnlessDeposed);
            }
        }
    }

    void deliver(ReplyAddress from, Message message) {
        Leadership to = !lingering.isEmpty() && dice.chance(0.4) ? dice.any(lingering) : leader;
        boolean isLost = scene.nowNanos() < losesCommitsUntilNanos
                && Scene.isCommit(message)
                && ((ToCollection.Step) message).ticket().sequence() % 3 == 0;
        if (to != null && !isLost && scene.nowNanos() >= deafUntilNanos) {
            to.receive(from, message);
        }
    }

    @Override
    public String toString() {
        return "group " + id + ": " + leader;
    }
}
