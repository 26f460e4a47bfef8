package io.landfall.core.directory;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// Chooses what to move between two places, cells or nodes, to even out how full they are. It is a pure function, and
/// `journal/disk-room.md` has its reasons.
///
/// Invariant: no other rule undoes a trade. A large unit changes places with a small one, which keeps the counts as
/// they were. Only a pressed place gives without taking, and [#welcomes] keeps groups from coming back to it.
final class ByteTrades {
    /// Merging may need as much as a place holds, so it can be nearly full at little more than this share.
    private static final double PRESSED_SHARE = 0.45;

    /// Up to this share, a place takes groups for any reason.
    private static final double EASY_SHARE = 0.35;

    /// A place may be this many times as full as another, or if it is pressed, fuller by this much.
    private static final double SLACK = 1.5;

    private static final double SLACK_IF_PRESSED = 0.1;

    /// No smaller difference is worth a copy.
    private static final long LEAST_BYTES = 8 << 20;

    private static final double NEGLIGIBLE_SHARE = 0.001;

    record Place(long bytes, long capacityBytes) {
        double share() {
            return (double) bytes / capacityBytes;
        }

        boolean isPressed() {
            return share() > PRESSED_SHARE;
        }

        Place plus(long more) {
            return new Place(bytes + more, capacityBytes);
        }
    }

    /// Groups that move together.
    record Unit(List<Integer> groups, long bytes) {}

    record Trade(Unit goes, Optional<Unit> returns) {
        long netBytes() {
            return goes.bytes - returns.map(Unit::bytes).orElse(0L);
        }
    }

    private ByteTrades() {}

    /// Whether so many bytes may move for another reason than this one, such as counts or load.
    static boolean welcomes(Place from, Place to, long bytes) {
        double after = to.plus(bytes).share();
        return after <= Math.max(EASY_SHARE, from.plus(-bytes).share()) || bytes <= NEGLIGIBLE_SHARE * to.capacityBytes;
    }

    static boolean areUneven(Place from, Place to) {
        return from.isPressed()
                ? from.share() - to.share() > SLACK_IF_PRESSED
                : from.share() > SLACK * to.share()
                        && surplus(from, to) >= Math.min(LEAST_BYTES, from.capacityBytes / 32);
    }

    /// The trades that come nearest to even, the largest first. None if they would leave most of the difference.
    ///
    /// @param mayGo the units that could move from the fuller place to the other, and `mayReturn` the other way
    static List<Trade> choose(Place from, Place to, List<Unit> mayGo, List<Unit> mayReturn) {
        if (!areUneven(from, to)) {
            return List.of();
        }
        long surplus = surplus(from, to);
        long left = surplus;
        List<Unit> smallestFirst = new ArrayList<>(
                mayReturn.stream().sorted(comparingLong(Unit::bytes)).toList());
        List<Trade> trades = new ArrayList<>();
        for (Unit goes :
                mayGo.stream().sorted(comparingLong(Unit::bytes).reversed()).toList()) {
            if (left <= surplus / 8) {
                break;
            }
            Optional<Unit> returns = from.isPressed()
                    ? Optional.empty()
                    : smallestFirst.stream()
                            .filter(unit -> unit.groups.size() == goes.groups.size())
                            .findFirst();
            Trade trade = new Trade(goes, returns);
            boolean isWorthACopy = trade.netBytes() > goes.bytes / 2 && (from.isPressed() || returns.isPresent());
            // Beyond twice what is left, it would only turn the difference round.
            if (isWorthACopy && trade.netBytes() <= left + left / 2) {
                trades.add(trade);
                returns.ifPresent(smallestFirst::remove);
                left -= trade.netBytes();
            }
        }
        return surplus - left >= surplus / (from.isPressed() ? 16 : 4) ? trades : List.of();
    }

    /// The bytes whose move would make both equally full.
    private static long surplus(Place from, Place to) {
        double even = ((double) from.bytes + to.bytes) / ((double) from.capacityBytes + to.capacityBytes);
        return from.bytes - (long) (even * from.capacityBytes);
    }
}
