/* A convoy with a block log: one more group, J, which logs a copy of every share. This design is not built.
 * journal/block-log.md has its rules.
 *
 * Raft is abstract. A log is a mask in the order of its bits: bit 2b is the share of block b, and bit 2b + 1 a plain
 * decision behind it. Any group may have an election, which drops what has not committed, or may lose its majority for
 * good. So may J, which may also only seem silent. The convoy's leader hears of none of that. It checks that:
 * - all groups have the same end, which includes every block and plain decision that was answered;
 * - a group that has the end has all its shares within it, in a log that its old leader could have committed;
 * - no share is added to a group that has served;
 * - every group with a majority gets the end, unless J has been silent and another group is dead too.
 */
#include "reach.h"
#define REACH_REPLAYED 1
#define REACH_FREED_BESIDE_TWO_DEAD_GROUPS 2
#define REACH_FREED_WITHOUT_J 3
#define REACH_REPLAYED_FROM_ANOTHER_GROUP 4
#define REACH_DISCARDED 5
#define REACH_WAITS_THOUGH_J_IS_BACK 6

#ifndef BLOCKS
#define BLOCKS 2
#endif
#define GROUPS 3
#define J GROUPS
#define NONE 7
#define has(set, n) ((((set) >> (n)) & 1) == 1)
#define lowest(set) ((set) & (~(set) + 1))
#define share(b) (1 << 2 * (b))
#define SHARES 85
#define through(b) (share(b) * 2 - 1)

typedef Log {
    byte written;       /* all that the convoy's leader has appended */
    byte committed;
    bool deposed;       /* an entry of a later term has committed, or J's END has */
    bool dead;
    bool without;       /* it has logged that it takes no end from J */
    bool served;
    bool carries;       /* its END has J's copies */
    byte ends = NONE
};

Log logs[GROUPS + 1];
byte copy[GROUPS * (BLOCKS + 1)];   /* what J's entry of a block has for a group */
byte made, settled, plain;
bool calm;              /* the faults have ended */
bool replayed, replayedFromAGroup, discarded;
hidden byte g, b, k, bytes, beyond;

#define copyOf(b, g) copy[GROUPS * (b) + (g)]
#define open(g) (logs[g].written & ~logs[g].committed)
#define lacks(g, b) ((open(g) & share(b)) != 0)
#define isWhole(b) (!lacks(0, b) && !lacks(1, b) && !lacks(2, b))
#define lastOfJ (has(logs[J].committed, 6) -> 3 : (has(logs[J].committed, 4) -> 2 : has(logs[J].committed, 2)))
#define recovers(g) (!logs[g].dead && logs[g].deposed && logs[g].ends == NONE)
#define suspected (logs[J].dead || logs[0].without || logs[1].without || logs[2].without)
#define plainAnswered ((logs[1].committed & plain) != 0 && (logs[1].written & SHARES & (plain - 1) & ~through(settled)) == 0)
#define allWithout (logs[0].without && logs[1].without && logs[2].without)

#ifdef BUG_FORGETS_AT_ITS_OWN_COMMIT
#define forgotten lastOfJ
#else
#define forgotten settled
#endif

inline makeBlock(groups) {
    made++;
    logs[J].written = logs[J].written | share(made);
    for (g : 0 .. GROUPS - 1) {
        if
        :: has(groups, g) ->
            logs[g].written = logs[g].written | share(made);
#ifdef BUG_COPIES_ONLY_THE_SHARE
            copyOf(made, g) = share(made)
#else
            copyOf(made, g) = open(g)
#endif
        :: else
        fi
    }
    skip
}

/* Appends what the group lacks within the end, and discards its shares beyond it, with all that is behind them. */
inline takeEnd(own, last, hasCopies) {
    k = last;
    bytes = 0;
    for (b : 1 .. BLOCKS) { bytes = bytes | (hasCopies && b <= k && b > forgotten -> copyOf(b, own) : 0) }
    assert(!logs[own].served || (bytes & open(own)) == 0);
    replayed = replayed || (REACH == REACH_REPLAYED && (bytes & open(own)) != 0);
    logs[own].committed = logs[own].committed | bytes;
    beyond = lowest(logs[own].written & SHARES & ~through(k));
    discarded = discarded || (REACH == REACH_DISCARDED && (logs[own].committed & beyond) != 0);
    bytes = (beyond == 0 -> logs[own].committed : logs[own].committed & (beyond - 1));
    assert(open(own) == 0 || bytes < lowest(open(own)));
    assert((logs[own].written & SHARES & through(k) & ~bytes) == 0);
    assert(own != 1 || !plainAnswered || (bytes & plain) != 0);
    logs[own].ends = k;
    logs[own].carries = hasCopies
}

inline takeLongestRun(own) {
    k = 0;
    do :: k < made && isWhole(k + 1) -> k++ :: else -> break od;
    takeEnd(own, k, false)
}

#ifdef BUG_SETTLES_WITHOUT_J
#define maySettle (settled < made && isWhole(settled + 1))
#elif defined(BUG_SETTLES_ON_J_ALONE)
#define maySettle (settled < made && !lacks(J, settled + 1))
#else
#define maySettle (settled < made && isWhole(settled + 1) && !lacks(J, settled + 1))
#endif

#ifdef BUG_ASKS_J_IN_ITS_TERM
#define jAnswers (!logs[J].dead)
#else
#define jAnswers (!logs[J].dead && logs[J].deposed)
#endif

#ifdef BUG_HEEDS_J_AFTER_ALL
#define heedsJ(g) true
#else
#define heedsJ(g) (!logs[g].without)
#endif

#ifdef BUG_ENDS_WITHOUT_EVERY_GROUP
#define mayTakeTheRun (logs[0].without && logs[1].without)
#else
#define mayTakeTheRun allWithout
#endif

#ifdef BUG_SERVES_WHILE_IT_HOLDS_NOTHING
#define mayServe(g) (recovers(g) && (logs[g].committed & SHARES) == 0)
#else
#define mayServe(g) false
#endif

/* Without the copies, a group that lacks a share can only wait for J. */
#ifdef BUG_END_LEAVES_THE_COPIES_IN_J
#define carried(from) (logs[from].carries && !logs[J].dead)
#else
#define carried(from) logs[from].carries
#endif
#define mayCopy(g, from) (recovers(g) && !logs[from].dead && logs[from].ends != NONE \
    && (carried(from) || (open(g) & SHARES & through(logs[from].ends)) == 0))

/* The worst case: the leader answers a block, and J forgets it, as soon as they may. */
inline settle() {
    do :: maySettle -> settled++ :: else -> break od;
    skip
}

/* A dead group only takes no more steps, so it is enough that all die last. */
inline endFaults(dying) {
    calm = true;
    for (g : 0 .. J) { logs[g].dead = has(dying, g) }
    skip
}

#define LOG_STEPS(g) \
    :: d_step { !logs[g].dead && !logs[g].deposed && open(g) != 0 -> logs[g].committed = logs[g].committed | lowest(open(g)); settle() } \
    :: d_step { !logs[g].dead && !logs[g].deposed -> logs[g].deposed = true }

#define COPY_STEP(g, from) \
    :: d_step { mayCopy(g, from) -> \
        replayedFromAGroup = replayedFromAGroup || (REACH == REACH_REPLAYED_FROM_ANOTHER_GROUP && \
            logs[J].dead && (open(g) & SHARES & through(logs[from].ends)) != 0); \
        takeEnd(g, logs[from].ends, carried(from)) }

#define GROUP_STEPS(g, other, third) LOG_STEPS(g) COPY_STEP(g, other) COPY_STEP(g, third) \
    :: d_step { recovers(g) && heedsJ(g) && jAnswers -> takeEnd(g, lastOfJ, true) } \
    :: d_step { recovers(g) && (!calm || suspected) && !logs[g].without -> logs[g].without = true } \
    :: d_step { recovers(g) && mayTakeTheRun -> takeLongestRun(g) } \
    :: d_step { mayServe(g) && !logs[g].served -> logs[g].served = true }

#define differ(x, y) (logs[x].ends != NONE && logs[y].ends != NONE && logs[x].ends != logs[y].ends)
#define isWrong (differ(0, 1) || differ(0, 2) || differ(1, 2) || logs[0].ends < settled || logs[1].ends < settled || logs[2].ends < settled)
#define waits(g) (!logs[g].dead && logs[g].ends == NONE)
#define anyWaits (waits(0) || waits(1) || waits(2))
#define anyIsDead (logs[0].dead || logs[1].dead || logs[2].dead)

active proctype Convoy() {
    do
    :: d_step { !calm && made < BLOCKS -> makeBlock(3) }
    :: d_step { !calm && made < BLOCKS -> makeBlock(7) }
    :: d_step { !calm && made > 0 && made < BLOCKS -> makeBlock(5) }
    :: d_step { !calm && plain == 0 && made < 3 -> plain = 2 * share(made); logs[1].written = logs[1].written | plain }
    LOG_STEPS(J)
    GROUP_STEPS(0, 1, 2)
    GROUP_STEPS(1, 0, 2)
    GROUP_STEPS(2, 0, 1)
    :: d_step { !calm -> endFaults(0) }
    :: d_step { !calm -> endFaults(4) }
    :: d_step { !calm -> endFaults(2) }
    :: d_step { !calm -> endFaults(6) }
    :: d_step { !calm -> endFaults(8) }
    :: d_step { !calm -> endFaults(12) }
    :: isWrong -> assert(false)
    :: timeout -> break
    od;
    skip;
    d_step {
        assert(!anyWaits || (suspected && anyIsDead));
        reach(REACH_REPLAYED, replayed);
        reach(REACH_FREED_BESIDE_TWO_DEAD_GROUPS, logs[1].dead && logs[2].dead && logs[0].ends == BLOCKS && lacks(1, 1));
        reach(REACH_FREED_WITHOUT_J, logs[J].dead && allWithout && logs[0].ends == BLOCKS);
        reach(REACH_REPLAYED_FROM_ANOTHER_GROUP, replayedFromAGroup);
        reach(REACH_DISCARDED, discarded);
        reach(REACH_WAITS_THOUGH_J_IS_BACK, anyWaits && !logs[J].dead)
    }
}
