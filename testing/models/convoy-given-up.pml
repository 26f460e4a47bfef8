/* A convoy that was cut off ends without groups that the operator has given up. See journal/convoys.md.
 *
 * It starts once the convoy's terms are over. Each of four groups has committed any prefix of its shares of two blocks,
 * and any may have the leader's end. The operator gives up group 3, and perhaps then group 2. Each leader hears of that
 * at any later time. A group that is given up may be silent, or may go on as if it were not. A report stays on its way
 * for ever, and an end that has been found is logged at any later time. It checks that:
 * - groups 0 and 1, and group 2 unless it is given up, have the same end;
 * - that includes what was answered, and of each block through it, they all have their shares or none has;
 * - they all have it in the end, if every silent group is given up.
 *
 * A set of groups is a mask. The model has each block's groups, where a share has only their count and a digest.
 */
#include "reach.h"
#define REACH_ENDS_BEYOND_THE_LEADERS_END 1
#define REACH_ENDS_WITHOUT_TWO 2
#define REACH_TAKES_THE_END_OF_A_GIVEN_UP_GROUP 3

#define NONE 7
#define has(set, n) ((((set) >> (n)) & 1) == 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))

/* How many orders have been given, or heeded, says which groups are left out. */
#define leftOut(orders) ((orders) == 0 -> 0 : ((orders) == 1 -> 8 : 12))

typedef Group {
    byte ends = NONE;
    byte without;       /* the orders that its log has */
    byte reported;      /* bit n: it has reported no end, with n orders in its log */
    byte found = NONE;
    byte foundWithout
};
Group group[4];
byte groupsOf[3], holders[3];
byte settled, orders, silent;
bool calm, leaderEnded;
hidden byte g, k;

#define isHeeded(h, n) (!has(leftOut(n), h))
#ifdef BUG_HEEDS_A_GIVEN_UP_GROUP
#define tellsTheEnd(h, n) (group[h].ends != NONE && !has(silent, h))
#else
#define tellsTheEnd(h, n) (group[h].ends != NONE && !has(silent, h) && isHeeded(h, n))
#endif

#ifdef BUG_LEAVES_OUT_BEFORE_ALL_HAVE_LOGGED_IT
#define hasReported(h, n) (!isHeeded(h, n) || group[h].reported != 0)
#else
#define hasReported(h, n) (!isHeeded(h, n) || has(group[h].reported, n))
#endif

#define lacking(b, n) (groupsOf[b] & ~(holders[b] & ~leftOut(n)))
#ifdef BUG_GOES_BY_THE_COUNT
#define isWhole(b, n) (count(lacking(b, n)) <= count(leftOut(n)))
#else
#ifdef BUG_TAKES_ITS_SHARES_FOR_LACKING
#define isWhole(b, n) (lacking(b, n) == 0)
#else
#define isWhole(b, n) ((lacking(b, n) & ~leftOut(n)) == 0)
#endif
#endif

/* A block has two groups at least. So with two left out, one that nobody else holds may have been settled all the same. */
#define isSeen(b, n) ((holders[b] & ~leftOut(n)) != 0)
#ifdef BUG_STOPS_AT_A_BLOCK_THAT_NOBODY_HOLDS
#define counts(b, n) (isSeen(b, n) && isWhole(b, n))
#else
#define counts(b, n) (isSeen(b, n) -> isWhole(b, n) : n == 2)
#endif
#define longestRun(n) (counts(1, n) -> (counts(2, n) -> 2 : 1) : 0)

#ifdef BUG_LOGS_AN_END_THAT_WAS_FOUND_EARLIER
#define mayLog(g) true
#else
#define mayLog(g) (group[g].without <= group[g].foundWithout)
#endif

#define seeks(g) (group[g].ends == NONE && !has(silent, g))
#define looks(g, n) (seeks(g) && group[g].found == NONE && group[g].without <= n && n <= orders && isHeeded(g, n))

inline find(g, n, lastBlock) {
    group[g].found = lastBlock;
    group[g].foundWithout = n
}

#define TAKES(g, n, h) :: d_step { looks(g, n) && tellsTheEnd(h, n) -> find(g, n, group[h].ends) }

#define SEARCH(g, n) \
    TAKES(g, n, 0) TAKES(g, n, 1) TAKES(g, n, 2) TAKES(g, n, 3) \
    :: d_step { \
        looks(g, n) && hasReported(0, n) && hasReported(1, n) && hasReported(2, n) && hasReported(3, n) -> \
        k = longestRun(n); \
        find(g, n, k) \
    } \
    :: d_step { \
        seeks(g) && group[g].without < n && n <= orders && isHeeded(g, n) -> \
        group[g].without = n; \
        group[g].reported = group[g].reported | 1 << n \
    }

#define GROUP_STEPS(g) \
    SEARCH(g, 0) SEARCH(g, 1) SEARCH(g, 2) \
    :: d_step { \
        seeks(g) && group[g].found != NONE -> \
        group[g].ends = (mayLog(g) -> group[g].found : NONE); \
        find(g, 0, NONE) \
    }

#define HOLDS(g) \
    if \
    :: skip \
    :: holders[1] = holders[1] | (groupsOf[1] & 1 << g) \
    :: holders[1] = holders[1] | (groupsOf[1] & 1 << g); holders[2] = holders[2] | (groupsOf[2] & 1 << g) \
    fi

#define MAY_HAVE_THE_END(g) \
    if \
    :: group[g].reported = 1 \
    :: group[g].ends = settled; leaderEnded = true \
    fi

#define lives(g) (!has(leftOut(orders), g))
#define hasItsShares(g, b) (group[g].ends < b || !has(groupsOf[b], g) || has(holders[b], g) || !isSeen(b, orders))

active proctype Convoy() {
    atomic {
        if :: groupsOf[1] = 11 :: groupsOf[1] = 12 :: groupsOf[1] = 3 fi;
        if :: groupsOf[2] = 13 :: groupsOf[2] = 7 :: groupsOf[2] = 12 fi;
        HOLDS(0); HOLDS(1); HOLDS(2); HOLDS(3);
        if
        :: skip
        :: holders[1] == groupsOf[1] -> settled = 1
        :: holders[1] == groupsOf[1] && holders[2] == groupsOf[2] -> settled = 2
        fi;
        group[0].reported = 1;
        MAY_HAVE_THE_END(1); MAY_HAVE_THE_END(2); MAY_HAVE_THE_END(3)
    }
    do
    GROUP_STEPS(0)
    GROUP_STEPS(1)
    GROUP_STEPS(2)
    GROUP_STEPS(3)
    :: d_step { !calm && orders < 2 -> orders++ }
    :: d_step { !calm -> calm = true; silent = leftOut(orders) }
    :: timeout -> break
    od;
    skip;
    d_step {
        for (g : 0 .. 3) {
            if
            :: lives(g) ->
                assert(group[g].ends == group[0].ends && group[g].ends != NONE && group[g].ends >= settled);
                assert(hasItsShares(g, 1) && hasItsShares(g, 2))
            :: else
            fi
        }
        reach(REACH_ENDS_BEYOND_THE_LEADERS_END, leaderEnded && group[0].ends > settled);
        reach(REACH_ENDS_WITHOUT_TWO, group[0].without == 2 && group[0].ends == 2);
        reach(REACH_TAKES_THE_END_OF_A_GIVEN_UP_GROUP, orders == 1 && group[0].ends < longestRun(1))
    }
}
