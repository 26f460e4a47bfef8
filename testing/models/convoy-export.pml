/* The end that `import` chooses from exported copies of a convoy's groups: see convoy.h, and journal/convoys.md.
 *
 * The cluster stops at any moment. A copy has applied a member's whole log, also what never committed. Any of the
 * copies that LAGGING names may be from an earlier moment, and `import` knows which are complete. It checks that:
 * - no block is left out that was answered, or that any group applied;
 * - a block that lands is in every complete copy of its groups, and so is every block before it;
 * - with complete copies nothing is in doubt.
 *
 * Deep: -DLAGGING=6
 */
#include "convoy.h"
#ifndef LAGGING
#define LAGGING 2
#endif
#define REACH_IN_DOUBT 1
#define REACH_ENDS_DISAGREE 2
#define REACH_LANDS_WITH_A_PART_MISSING 3

#define mayElect(g) (!group[g].deposed && replica[g].ends == NONE)

Replica copy[GROUPS];
byte lags;
hidden byte n, lands, doubted, proven;

inline export(g) {
    copy[g].held = replica[g].held;
    copy[g].applied = replica[g].applied;
    copy[g].mark = replica[g].mark;
    copy[g].ends = replica[g].ends;
    for (j : 0 .. ROOM - 1) {
        e = group[g].tail[j];
        if
        :: j < group[g].length -> apply(copy[g], e)
        :: else
        fi
    }
    skip
}

/* Blocks through `lands` land, the later ones through `doubted` are in doubt, and the rest are left out. */
inline choose() {
    proven = NONE;
    for (n : 0 .. GROUPS - 1) {
#ifdef BUG_TRUSTS_THE_END_OF_A_LAGGING_COPY
        proven = (copy[n].ends != NONE -> copy[n].ends : proven)
#else
        proven = (copy[n].ends != NONE && !has(lags, n) -> copy[n].ends : proven)
#endif
    }
    longestRun(copy);
#ifdef BUG_LANDS_ALL_THAT_IS_HELD
    k = BLOCKS;
#endif
    lands = (proven != NONE -> proven : k);
#ifdef BUG_A_LAGGING_COPY_REFUTES
    doubted = lands
#else
    doubted = (proven != NONE || lags == 0 -> lands : BLOCKS)
#endif
}

#define lacks(g, b) (b <= made && b <= lands && has(groupsOf[b], g) && !has(copy[g].held | copy[g].applied, b))
#define lacksAny(g) (lacks(g, 1) || lacks(g, 2) || lacks(g, BLOCKS))
#define mayLag(g) (has(LAGGING, g) && !has(lags, g))

active proctype Convoy() {
    do
    LEADER_STEPS
    GROUP_STEPS(0)
    GROUP_STEPS(1)
    GROUP_STEPS(2)
    :: d_step { mayLag(1) -> export(1); lags = lags | 2 }
    :: d_step { mayLag(2) -> export(2); lags = lags | 4 }
    /* The copies are judged in every state, and the step leaves no trace. */
    :: d_step {
        for (n : 0 .. GROUPS - 1) {
            if
            :: !has(lags, n) -> export(n)
            :: else
            fi
        }
        choose();
        assert(((answered | replica[0].applied | replica[1].applied | replica[2].applied) & ~upTo(doubted)) == 0);
        assert(lags != 0 || doubted == lands);
        reach(REACH_IN_DOUBT, (answered & ~upTo(lands)) != 0);
        reach(REACH_ENDS_DISAGREE, proven != NONE && copy[1].ends != NONE && copy[1].ends != proven);
        reach(REACH_LANDS_WITH_A_PART_MISSING, lacksAny(1));
        for (n : 0 .. GROUPS - 1) {
            assert(has(lags, n) || (!lacksAny(n) && (copy[n].applied & ~upTo(lands)) == 0))
        }
        for (n : 0 .. GROUPS - 1) {
            if
            :: !has(lags, n) -> copy[n].held = 0; copy[n].applied = 0; copy[n].mark = 0; copy[n].ends = NONE
            :: else
            fi
        }
        skip
    }
    od
}
