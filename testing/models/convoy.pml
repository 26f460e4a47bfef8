/* One convoy, with no anchor, manifest or fence: see convoy.h, and journal/convoys.md for the rules.
 *
 * Any group may have an election, and group 2 may lose its majority for good. It checks that:
 * - all groups have the same end, and a block is applied in all its groups, with every block before it, or in none;
 * - what was answered is applied, and any later leader's read sees it;
 * - a plain entry is applied only with the blocks that were in its leader's memory;
 * - in the end no group with a majority holds anything, unless one has none and no other has the leader's end.
 *
 * The mistakes that convoy.h plants for it are BUG_APPLIES_AT_ITS_OWN_COMMIT, BUG_PLAIN_PASSES_THE_HELD,
 * BUG_SETTLES_AFTER_GIVING_UP, BUG_KEEPS_ITS_TERM, BUG_ANSWERS_AHEAD_OF_THE_HELD, BUG_REPORTS_IN_THE_SAME_TERM,
 * BUG_ANY_HOLDER_IS_ENOUGH, BUG_IGNORES_MARKS, BUG_ENDS_WITHOUT_EVERY_REPORT and BUG_OVERRULES_THE_LEADERS_END.
 *
 * With -DBLOCKS=3 it has 83 million states, which fit in 5 GB if pan.c is compiled with -DHC4 and run with -w28.
 */
#include "convoy.h"
#define REACH_ALL_ANSWERED 1
#define REACH_DISCARDED 2
#define REACH_UNANSWERED_LANDS 3
#define REACH_FREED_BESIDE_A_DEAD_GROUP 4
#define REACH_WAITS_FOR_A_DEAD_GROUP 5

bool calm;              /* the faults have ended */
#define mayElect(g) (!calm && g != dead && !group[g].deposed && replica[g].ends == NONE)

#ifdef BUG_SERVES_WHILE_HOLDING
#define serves(g) (group[g].deposed)
#else
#define serves(g) (group[g].deposed && replica[g].held == 0)
#endif
#define blocksOf(g) (has(groupsOf[1], g) << 1 | has(groupsOf[2], g) << 2 | has(groupsOf[BLOCKS], g) << BLOCKS)
#define owed(g) (answered & (blocksOf(g) | g == 1))
#define disagree(a, b) (replica[a].ends != NONE && replica[b].ends != NONE && replica[a].ends != replica[b].ends)
#define isWrong ((serves(1) && (owed(1) & ~replica[1].applied) != 0) || disagree(0, 1) || disagree(0, 2) || disagree(1, 2))
#define isStuck (dead != NONE && group[0].deposed && group[1].deposed && replica[0].ends == NONE && replica[1].ends == NONE)

active proctype Convoy() {
    do
    LEADER_STEPS
    GROUP_STEPS(0)
    GROUP_STEPS(1)
    GROUP_STEPS(2)
#ifdef BUG_SETTLES_OUT_OF_ORDER
    :: d_step { isOpen && made > 0 && isEverywhere(made) && !has(answered, made) -> answered = answered | 1 << made }
#endif
    :: d_step { !marked && settled > 0 && leads(0) -> marked = true; append(0, entry(MARK, 0, settled)) }
    :: d_step { !plainMade && mayDecide -> plainMade = true; plainRestsOn = group[1].written; append(1, entry(PLAIN, 0, 0)) }
    :: d_step { mayAnswerPlain && !has(answered, 0) -> answered = answered | 1 }
    :: isWrong -> assert(false)
    :: d_step { !calm && dead == NONE && replica[2].ends == NONE -> dead = 2 }
    :: d_step { !calm -> calm = true }
    :: timeout -> break
    od;
    skip;
    d_step {
        k = (replica[0].applied | replica[1].applied | replica[2].applied | answered) >> 1;
        k = (k >= 4 -> 3 : (k >= 2 -> 2 : k));
        for (j : 0 .. GROUPS - 1) {
            if
            :: j != dead && !isStuck ->
                assert(replica[j].held == 0 && replica[j].ends != NONE);
                assert((blocksOf(j) & upTo(k) & ~replica[j].applied) == 0 && (owed(j) & ~replica[j].applied) == 0)
            :: else
            fi
        }
        assert(!has(replica[1].applied, 0) || plainRestsOn == 0 || has(replica[1].applied, plainRestsOn));
        reach(REACH_ALL_ANSWERED, answered == upTo(BLOCKS) + 1);
        reach(REACH_DISCARDED, group[1].acknowledged > replica[1].ends);
        reach(REACH_UNANSWERED_LANDS, replica[0].ends != NONE && replica[0].ends > settled);
        reach(REACH_FREED_BESIDE_A_DEAD_GROUP, dead != NONE && replica[dead].held != 0 && group[1].acknowledged > replica[1].ends);
        reach(REACH_WAITS_FOR_A_DEAD_GROUP, isStuck && replica[1].held != 0)
    }
}
