package io.landfall.replication.member;

import io.landfall.replication.LeftBehind;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// Keeps a node that a group went on without from bringing its old disk back.
///
/// Whoever goes on without it leaps far ahead in term, and notes the node. A member takes no message from beyond
/// such a leap until the sender has told it who was left behind. So every member past the leap knows, also one that
/// joins later, and the node itself finds out before it can vote, acknowledge or be counted.
final class Exiles {
    /// Far more terms than a missing node can be ahead of the others.
    static final int LEAP = 1 << 17;

    private final Member member;
    private final MemberLog log;
    /// A peer has named all who were left behind up to this term.
    private int toldThrough;

    Exiles(Member member) {
        this.member = member;
        log = member.log();
    }

    /// Notes that the group goes on without these nodes, and returns the term that it must go on from.
    int leaveBehind(List<Integer> nodes, int highestTerm) {
        if (nodes.isEmpty()) {
            return highestTerm;
        }
        int term = Math.addExact(highestTerm, LEAP);
        Map<Integer, Integer> exiles = new TreeMap<>(log.hardState().exiles());
        nodes.forEach(node -> exiles.put(node, term));
        log.write(log.hardState().withExiles(exiles));
        return term;
    }

    /// Whether a message with this term may be acted on. If not, the one of the two that knows less is told.
    boolean admits(int from, int term) {
        HardState hardState = log.hardState();
        if ((long) term - Math.max(hardState.term(), toldThrough) > LEAP / 2) {
            member.send(from, new Note.WhoWasLeft());
            return false;
        }
        if (!hardState.exiles().isEmpty()
                && term > 0
                && term < hardState.exiles().getOrDefault(from, 0)) {
            tell(from);
            return false;
        }
        return true;
    }

    void tell(int node) {
        Note.Left note = new Note.Left(
                Math.max(log.hardState().term(), toldThrough), log.hardState().exiles());
        log.whenDurable(() -> member.send(node, note));
    }

    /// @throws LeftBehind if this node is named, and has kept anything from before
    void told(Note.Left note) {
        HardState hardState = log.hardState();
        boolean keptSomething = hardState.term() > 0 || member.machine().appliedIndex() > 0;
        if (keptSomething
                && hardState.term() < note.exiles().getOrDefault(member.host().self(), 0)) {
            throw new LeftBehind(member.host().self());
        }
        Map<Integer, Integer> exiles = new TreeMap<>(hardState.exiles());
        note.exiles().forEach((node, term) -> exiles.merge(node, term, Math::max));
        log.write(hardState.withExiles(exiles));
        toldThrough = Math.max(toldThrough, note.throughTerm());
    }

    static void write(ByteBuf out, Map<Integer, Integer> exiles) {
        Wire.writeNodes(out, List.copyOf(exiles.keySet()));
        exiles.values().forEach(term -> Wire.writeInt(out, term));
    }

    static Map<Integer, Integer> read(ByteBuf in) {
        Map<Integer, Integer> exiles = new TreeMap<>();
        Wire.readNodes(in).forEach(node -> exiles.put(node, Wire.readInt(in)));
        return exiles;
    }
}
