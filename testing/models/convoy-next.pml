/* One convoy after another, perhaps in the same terms. See journal/convoys.md.
 *
 * The first has groups 0, 1 and 2. The second has 0 and 1, so group 2 is then in no convoy, and may be dropped. Each has
 * one block, of all its groups. An entry commits at once or never. A report stays on its way for ever once it is sent,
 * and an election may come at any time until the faults end. It checks that:
 * - a block is applied in all its groups or in none, and in all if it was answered;
 * - no block is logged behind one of the former convoy that may yet be discarded;
 * - in the end no group holds anything or remembers any convoy.
 *
 * A leader here may answer for a group that has yet to join, and go on. That is safe, but convoy-members.pml forbids it.
 */
#include "reach.h"
#define REACH_BOTH_ANSWERED 1
#define REACH_SECOND_PASSES_A_HOLDER 2
#define REACH_FORGOTTEN_BEFORE_ANOTHER_JOINS 3

/* What a group has of a convoy, which is also what it reports. */
#define UNKNOWN 0
#define JOINED 1
#define HOLDING 2
#define MARKED 3
#define DISCARDED 4     /* it has the end, before the block */
#define KEPT 5          /* it has the end, after the block */

typedef Share { byte state; byte sent; bool deposed; bool joined; bool logged; bool applied };
Share shares[6];
#define at(c, g) shares[3 * (c) + (g)]
bool begun[2], made[2], settled[2], givenUp[2];
bool calm;
hidden byte i;

#define hasEnd(c, g) (at(c, g).state >= DISCARDED)
#define isOpen(c, g) (at(c, g).state != UNKNOWN && !hasEnd(c, g))
#define leads(c, g) (begun[c] && !at(c, g).deposed)
#define all(c, field) (at(c, 0).field && at(c, 1).field && (c == 1 || at(c, 2).field))

#ifdef BUG_A_REPORT_NAMES_NO_CONVOY
#define confusesConvoys true
#define said(c, g, what) (((at(0, g).sent | at(1, g).sent) & (what)) != 0)
#else
#define confusesConvoys false
#define said(c, g, what) ((at(c, g).sent & (what)) != 0)
#endif
#define anySaid(c, what) (said(c, 0, what) || said(c, 1, what) || (c == 0 && said(c, 2, what)))
#define allSaid(c, what) (said(c, 0, what) && said(c, 1, what) && (c == 1 || said(c, 2, what)))
#define ANYTHING 63
#define LACKS (1 << UNKNOWN | 1 << JOINED)
#define DONE (1 << UNKNOWN | 1 << DISCARDED | 1 << KEPT)

#ifdef BUG_STARTS_BEFORE_ALL_HAVE_JOINED
#define mayStart(c) begun[c]
#else
#define mayStart(c) all(c, joined)
#endif

/* A group that has lost a block to the end must have a new term. One that holds nothing need not wait for the end. */
#define isSpoilt(g) (at(0, g).logged && !at(0, g).applied && !at(0, g).deposed)
#ifdef BUG_JOINS_WHILE_HOLDING
#define mayJoin(c, g) (c == 0 || at(0, g).deposed || (givenUp[0] && !isOpen(0, g) && !isSpoilt(g)))
#else
#define mayJoin(c, g) (c == 0 || (at(0, g).state != HOLDING && (at(0, g).deposed || (givenUp[0] && !isOpen(0, g) && !isSpoilt(g)))))
#endif

#ifdef BUG_FORGETS_AT_ITS_OWN_END
#define mayForget(c, g) hasEnd(c, g)
#else
#define mayForget(c, g) (hasEnd(c, g) && allSaid(c, DONE))
#endif

/* Only a leader that a round has confirmed may say that it knows nothing, since a replica may not have applied the JOIN. */
#define mayReport(c, g) (begun[c] && (at(c, g).deposed || hasEnd(c, g) || at(c, g).state == UNKNOWN))
#define isAsked(c) (isAsking(c, 0) || isAsking(c, 1) || isAsking(c, 2))
#define isAsking(c, g) (at(c, g).state != UNKNOWN && (at(c, g).deposed || hasEnd(c, g)))

inline join(c, g) {
    at(c, g).joined = true;
    at(c, g).state = JOINED;
#ifdef BUG_A_JOIN_REPLACES_THE_RECORD
    at(0, g).state = (c == 1 -> UNKNOWN : JOINED);
#endif
    reach(REACH_FORGOTTEN_BEFORE_ANOTHER_JOINS, at(c, 0).joined && at(c, 0).state == UNKNOWN)
}

inline logBlock(c, g) {
    assert(c == 0 || at(0, g).state != HOLDING);
    at(c, g).logged = true;
    at(c, g).state = HOLDING
}

inline finish(c, g, keeps) {
    at(c, g).applied = at(c, g).applied || (keeps && at(c, g).state == HOLDING);
    at(c, g).state = (keeps -> KEPT : DISCARDED)
}

#ifdef BUG_A_LAGGING_REPLICA_SAYS_UNKNOWN
#define lags true
#else
#define lags false
#endif

/* Hearing a report is optional, so each is sent as soon as it may be. Those that nobody can use any more are cleared. */
#define reportOf(c, g) (mayReport(c, g) << at(c, g).state | lags << UNKNOWN)
#define isOver(c) (at(c, 0).state + at(c, 1).state + at(c, 2).state == UNKNOWN && givenUp[c] && !confusesConvoys)
inline send() {
    for (i : 0 .. 4) {
        shares[i].sent = (isOver(i / 3) -> 0 : shares[i].sent | (isAsked(i / 3) -> reportOf(i / 3, i % 3) : 0))
    }
    skip
}

#define GROUP_STEPS(c, g) \
    :: d_step { leads(c, g) && !givenUp[c] && !at(c, g).joined && mayJoin(c, g) -> join(c, g); send() } \
    :: d_step { leads(c, g) && made[c] && at(c, g).state == JOINED -> logBlock(c, g); send() } \
    :: d_step { leads(c, g) && settled[c] && at(c, g).state == HOLDING -> at(c, g).state = MARKED; at(c, g).applied = true; send() } \
    :: d_step { leads(c, g) && givenUp[c] && isOpen(c, g) -> finish(c, g, settled[c]); send() } \
    :: d_step { !calm && leads(c, g) && (isOpen(c, g) || !at(c, g).joined || c == 0) -> at(c, g).deposed = true; at(0, g).deposed = true; send() } \
    :: d_step { at(c, g).deposed && isOpen(c, g) && anySaid(c, 1 << KEPT) -> finish(c, g, true); send() } \
    :: d_step { at(c, g).deposed && isOpen(c, g) && anySaid(c, 1 << DISCARDED) -> finish(c, g, false); send() } \
    :: d_step { at(c, g).deposed && isOpen(c, g) && allSaid(c, ANYTHING & ~(1 << KEPT | 1 << DISCARDED)) && (anySaid(c, 1 << MARKED) || allSaid(c, 1 << HOLDING)) -> finish(c, g, true); send() } \
    :: d_step { at(c, g).deposed && isOpen(c, g) && allSaid(c, LACKS | 1 << HOLDING) && anySaid(c, LACKS) -> finish(c, g, false); send() } \
    :: d_step { mayForget(c, g) -> at(c, g).state = UNKNOWN; send() }

#define LEADER_STEPS(c) \
    :: d_step { !made[c] && !givenUp[c] && mayStart(c) -> made[c] = true } \
    :: d_step { !settled[c] && !givenUp[c] && all(c, logged) -> settled[c] = true; reach(REACH_SECOND_PASSES_A_HOLDER, c == 1 && at(0, 2).state == HOLDING) } \
    :: d_step { begun[c] && !givenUp[c] -> givenUp[c] = true }

#define anyApplied(c) (settled[c] || at(c, 0).applied || at(c, 1).applied || at(c, 2).applied)
#define isPast(g) (at(0, g).deposed || givenUp[0])

active proctype Convoys() {
    begun[0] = true;
    do
    LEADER_STEPS(0)
    LEADER_STEPS(1)
    GROUP_STEPS(0, 0)
    GROUP_STEPS(0, 1)
    GROUP_STEPS(0, 2)
    GROUP_STEPS(1, 0)
    GROUP_STEPS(1, 1)
    :: d_step { !begun[1] && isPast(0) && isPast(1) -> begun[1] = true }
#ifdef BUG_REMOVED_WHILE_IT_REMEMBERS
    /* Any node says that a removed group knows nothing, so a removal after a drop is one more way to forget. */
    :: d_step { hasEnd(0, 2) -> at(0, 2).state = UNKNOWN; send() }
#endif
    :: d_step { !calm -> calm = true }
    :: timeout -> break
    od;
    skip;
    d_step {
        assert(!anyApplied(0) || all(0, applied));
        assert(!anyApplied(1) || all(1, applied));
        for (i : 0 .. 5) { assert(shares[i].state == UNKNOWN) }
        reach(REACH_BOTH_ANSWERED, settled[0] && settled[1] && !at(0, 0).deposed && !at(0, 1).deposed)
    }
}
