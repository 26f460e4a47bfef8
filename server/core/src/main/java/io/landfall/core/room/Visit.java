package io.landfall.core.room;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.WantedKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// One stay of a call in the room: it waits, runs with a pass, has submitted, and is then gone.
final class Visit {
    /// What the room remembers of a call from one visit to the next. So nobody's word decides who is first.
    static final class Caller {
        /// The order of first visits, which is the order of every line.
        final long rank;

        /// Since it last had a pass, and only while all its lines moved. So a stall refuses nobody.
        long waitedNanos;

        boolean hadPass;
        int lastVisit = -1;
        long lastVisitNanos;
        int wakings;

        /// How often a later caller got one of its keys, while it was first in all its lines.
        int timesPassed;

        Caller(long rank) {
            this.rank = rank;
        }
    }

    /// Its claim to one key.
    static final class Claim {
        final Line line;
        final WantedKey.Use use;

        /// Its place in the request's list.
        final int index;

        /// Null while it waits.
        Line.@Nullable Batch batch;

        Claim(Line line, WantedKey.Use use, int index) {
            this.line = line;
            this.use = use;
            this.index = index;
        }
    }

    enum Phase {
        WAITING,
        RUNNING,
        SUBMITTED,
        GONE
    }

    /// A run that takes longer is slow. It is worth nobody's while to keep other keys idle for it.
    static final long BRIEF_NANOS = MILLISECONDS.toNanos(400);

    final Caller caller;
    final ToLedger.EnterRoom request;
    final int client;
    final List<Claim> claims;

    /// The room's count of passes when it came.
    final long passesBefore;

    Phase phase = Phase.WAITING;

    /// Null once it has been answered.
    @Nullable
    ReplyAddress asker;

    /// When it must be answered, or when its pass runs out.
    long dueNanos;

    long sweptNanos;
    long passedNanos;

    /// Whether it may have read a write that has since been lost.
    boolean isDoomed;

    /// Its answer, once it has a pass.
    long sinceMicros;

    /// Its chain is known to be shorter. Chains only shrink, and to walk all of one again would take the product of
    /// its members' numbers of keys.
    private int chainBound = Integer.MAX_VALUE;

    Visit(Caller caller, ToLedger.EnterRoom request, int client, long passesBefore) {
        this.caller = caller;
        this.request = request;
        this.client = client;
        this.passesBefore = passesBefore;
        claims = new ArrayList<>(request.keys().size());
    }

    long leaseNanos() {
        return MILLISECONDS.toNanos(request.leaseMillis());
    }

    long patienceNanos() {
        return MILLISECONDS.toNanos(request.patienceMillis());
    }

    boolean isSlow() {
        return leaseNanos() > BRIEF_NANOS;
    }

    boolean isFirstInAllLines() {
        for (Claim claim : claims) {
            if (!equals(claim.line.first())) {
                return false;
            }
        }
        return true;
    }

    /// It has lost, so those who read its writes will, and whoever read theirs. If more could follow these, each
    /// loss would cause more than one other, for ever.
    void doomFollowers() {
        for (Claim claim : claims) {
            if (claim.line.after(claim.batch) instanceof Line.Batch behind
                    && behind.use == WantedKey.Use.REWRITE
                    && !behind.first.isDoomed) {
                behind.first.isDoomed = true;
                behind.first.doomFollowers();
            }
        }
    }

    /// Whether it is at the end of a chain of fewer than so many passes, each of which waits for the one before.
    boolean followsFewerThan(int passes) {
        if (passes >= chainBound) {
            return true;
        }
        for (Claim claim : claims) {
            if (claim.line.before(claim.batch) instanceof Line.Batch ahead && !ahead.followsFewerThan(passes - 1)) {
                return false;
            }
        }
        chainBound = passes;
        return true;
    }

    /// Whether nobody else has or wants any other of its keys. It then keeps nobody waiting while it waits for
    /// this.
    boolean contendsOnlyFor(Line line) {
        for (Claim claim : claims) {
            if (!claim.line.equals(line) && !claim.line.isOnlyWantedBy(this)) {
                return false;
            }
        }
        return true;
    }
}
