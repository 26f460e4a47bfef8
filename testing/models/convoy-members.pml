/* A convoy's groups change their members and hand over, while nodes die. See journal/convoys.md.
 *
 * Two groups start with the voters 0, 1 and 2, and node 0 leads their convoy, which has one block. Either group may
 * replace a voter by node 3, and hand over or elect at any time. Up to two nodes die for good. An entry commits at once.
 *
 * It checks that the block is applied in both groups or in neither, and in both if it was answered. In the end a group
 * with a majority holds nothing. So while only whole nodes fail, a convoy makes no group wait that would not wait today.
 * REACH_A_BAD_MEMBER_HOLDS_UP_ANOTHER_GROUP shows that this ends once a member fails without its node.
 */
#include "reach.h"
#define REACH_ONE_GROUP_OUTLIVES_THE_OTHER 1
#define REACH_HANDOVER_WHILE_HOLDING 2
#define REACH_A_BAD_MEMBER_HOLDS_UP_ANOTHER_GROUP 3

#define UNKNOWN 0
#define JOINED 1
#define HOLDING 2
#define DISCARDED 3
#define KEPT 4

byte voters[2] = 7;
byte state[2];
bool joined[2], deposed[2], logged[2], applied[2];
bool settled, givenUp, calm;
byte dead;              /* a set of nodes */
byte bad;               /* the nodes whose member of group 1 alone is unusable, as after damage to its rows */
hidden byte keeps;

#define has(set, n) ((((set) >> (n)) & 1) == 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define hasMajority(g) (count(voters[g] & ~dead & ~(g == 1 -> bad : 0)) >= 2)
#define leads(g) (!has(dead, 0) && !deposed[g] && has(voters[g], 0) && hasMajority(g))
#define isOpen(g) (state[g] == JOINED || state[g] == HOLDING)

/* The convoy's leader gives up before it answers. Otherwise a group could join after another has forgotten, and moved. */
#ifdef BUG_ANSWERS_AND_THEN_JOINS
#define answers(g) (hasMajority(g) && (deposed[g] || !isOpen(g)))
#else
#define answers(g) (hasMajority(g) && (deposed[g] || (givenUp && !isOpen(g))))
#endif

#ifdef BUG_STARTS_BEFORE_ALL_HAVE_JOINED
#define mayStart true
#else
#define mayStart (joined[0] && joined[1])
#endif

#ifdef BUG_MOVES_IN_A_CONVOY
#define mayMove(g) true
#else
#ifdef BUG_MOVES_AT_ITS_OWN_END
#define mayMove(g) (!isOpen(g))
#else
#define mayMove(g) (state[g] == UNKNOWN)
#endif
#endif

/* Each JOIN names the voters, and a group with others does not take it. */
#ifdef BUG_JOINS_WITH_OTHER_VOTERS
#define mayJoin(g) true
#else
#define mayJoin(g) (voters[g] == 7)
#endif

inline finish(g, keeps) {
    applied[g] = keeps && state[g] == HOLDING;
    state[g] = (keeps -> KEPT : DISCARDED)
}

inline changeLeader(g) {
    deposed[g] = true;
    reach(REACH_HANDOVER_WHILE_HOLDING, dead == 0 && state[g] == HOLDING && settled);
#ifdef BUG_A_HANDOVER_RELEASES
    if
    :: dead == 0 && state[g] == HOLDING -> finish(g, true)
    :: else
    fi
#endif
}

#define GROUP_STEPS(g) \
    :: d_step { leads(g) && !givenUp && !joined[g] && mayJoin(g) -> joined[g] = true; state[g] = JOINED } \
    :: d_step { leads(g) && !givenUp && mayStart && state[g] == JOINED -> logged[g] = true; state[g] = HOLDING } \
    :: d_step { leads(g) && givenUp && isOpen(g) -> finish(g, settled) } \
    :: d_step { !deposed[g] && hasMajority(g) && (!calm || !leads(g)) -> changeLeader(g) } \
    :: d_step { \
        deposed[g] && hasMajority(g) && isOpen(g) && answers(1 - g) -> \
        keeps = state[1 - g] == KEPT || (state[g] == HOLDING && state[1 - g] == HOLDING); \
        finish(g, keeps) \
    } \
    :: d_step { hasMajority(g) && state[g] >= DISCARDED && answers(1 - g) && !isOpen(1 - g) -> state[g] = UNKNOWN } \
    :: d_step { !calm && voters[g] == 7 && hasMajority(g) && mayMove(g) -> voters[g] = 11 } \
    :: d_step { !calm && voters[g] == 7 && hasMajority(g) && mayMove(g) -> voters[g] = 14 }

#define DIES(n) :: d_step { !calm && count(dead) < 2 && !has(dead, n) -> dead = dead | 1 << n }

#define waits(g) (hasMajority(g) && state[g] == HOLDING)

active proctype Cell() {
    do
    GROUP_STEPS(0)
    GROUP_STEPS(1)
    DIES(0)
    DIES(1)
    DIES(2)
    DIES(3)
    :: d_step { !has(dead, 0) && !givenUp && !settled && logged[0] && logged[1] -> settled = true }
    :: d_step { !has(dead, 0) && !givenUp -> givenUp = true }
    :: d_step { REACH == REACH_A_BAD_MEMBER_HOLDS_UP_ANOTHER_GROUP && !calm && bad == 0 -> bad = 2 }
    :: d_step { !calm -> calm = true }
    :: timeout -> break
    od;
    reach(REACH_A_BAD_MEMBER_HOLDS_UP_ANOTHER_GROUP, waits(0));
    assert(bad != 0 || (!waits(0) && !waits(1)));
    assert(!(settled || applied[0] || applied[1]) || ((applied[0] || state[0] == HOLDING) && (applied[1] || state[1] == HOLDING)));
    reach(REACH_ONE_GROUP_OUTLIVES_THE_OTHER, settled && hasMajority(0) && !hasMajority(1))
}
