/* The first design of a convoy, with an anchor, manifests and fences. convoy.pml replaces it: see journal/convoys.md.
 *
 * A node that leads an anchor (group 0) and two collections commits blocks across them in one round,
 * although each group elects, truncates and commits by itself.
 *
 * Raft is abstract. An election keeps all that is committed and any prefix of the rest. The convoy's leader never
 * learns that it was deposed, and hears of a commit at any later time. Block b has an entry in the anchor, which names
 * its groups, and one in each of those. Each entry carries the number of the last block that was settled by then.
 *
 * It checks that:
 * - an answered block is applied in all its groups, and any later leader's read sees it;
 * - a block that any replica has applied is applied in all its groups, and so is every block before it;
 * - in the end nothing is held.
 *
 * REACH_WAITS_FOR_THE_ANCHOR shows its flaw. The anchor alone loses its majority, and a collection then holds an entry
 * for ever, although it has a majority and the convoy's leader still leads it.
 */
#include "reach.h"
#define REACH_ALL_ANSWERED 1
#define REACH_DISCARDED 2
#define REACH_UNANSWERED_LANDS 3
#define REACH_WAITS_FOR_THE_ANCHOR 4
#define hasMajority(g) (g != 0 || REACH != REACH_WAITS_FOR_THE_ANCHOR)
#ifndef BLOCKS
#define BLOCKS 2
#endif
#ifndef ELECTIONS
#define ELECTIONS 2
#endif
#define GROUPS 3
#define ROOM (BLOCKS + 4)
#define NONE 15
#define names(b, g) (((groupsOf[b] >> (g)) & 1) == 1)
#define upTo(k) ((1 << ((k) + 1)) - 1)

mtype = { HELD, MARK, FENCE, END };

typedef Group {
    mtype kind[ROOM];
    byte number[ROOM];
    byte mark[ROOM];
    byte length;        /* of what is not yet committed. Committed entries are applied and leave */
    bool deposed;       /* the convoy's leader no longer leads it */
    bool fencing;       /* its present leader has logged a fence */
    bool ending;
    byte acknowledged;  /* the last block that committed in the convoy's term */
    /* The replica, which follows from the committed log alone. */
    byte held;
    byte applied;
    byte last;
    byte settledHere;
    bool fenced;
    byte endsAt = NONE
};

Group group[GROUPS];
byte groupsOf[BLOCKS + 1];
byte made, settled, answered, elections;
bool gaveUp, marked;
byte report[GROUPS] = NONE;
hidden byte i, j, k;

inline append(g, what, n, m) {
    assert(group[g].length < ROOM);
    group[g].kind[group[g].length] = what;
    group[g].number[group[g].length] = n;
    group[g].mark[group[g].length] = m;
    group[g].length++
}

inline dropLast(g) {
    group[g].length--;
    group[g].kind[group[g].length] = 0;
    group[g].number[group[g].length] = 0;
    group[g].mark[group[g].length] = 0
}

inline release(g, through) {
    group[g].applied = group[g].applied | (group[g].held & upTo(through));
    group[g].held = group[g].held & ~upTo(through)
}

inline makeBlock(mask) {
    made++;
    groupsOf[made] = mask;
    for (i : 0 .. GROUPS - 1) {
        if
        :: names(made, i) && !group[i].deposed && !group[i].fencing && !group[i].ending -> append(i, HELD, made, settled)
        :: else
        fi
    }
    skip
}

#ifdef BUG_NO_MANIFEST_WAIT
#define isIn(b, g) (g == 0 || !names(b, g) || group[g].acknowledged >= b)
#else
#define isIn(b, g) (!names(b, g) || group[g].acknowledged >= b)
#endif
#define isEverywhere(b) (b <= made && isIn(b, 0) && isIn(b, 1) && isIn(b, 2))
#ifdef BUG_SETTLES_AFTER_GIVING_UP
#define maySettle true
#else
#define maySettle (!gaveUp)
#endif

active proctype leader() {
end:
    do
    :: d_step { made < BLOCKS && !gaveUp -> makeBlock(3) }
    :: d_step { made < BLOCKS && !gaveUp -> makeBlock(5) }
    :: d_step { made < BLOCKS && !gaveUp -> makeBlock(7) }
    :: d_step { maySettle && settled < made && isEverywhere(settled + 1) -> settled++; answered = answered | 1 << settled }
#ifdef BUG_OUT_OF_ORDER
    :: d_step { !gaveUp && isEverywhere(made) && (answered >> made) == 0 && made > 0 -> answered = answered | 1 << made }
#endif
    /* A collection with no further work is told what has been settled. */
    :: d_step {
        !marked && settled > 0 && group[1].held > 0 && !group[1].deposed && !group[1].fencing && !group[1].ending ->
        marked = true;
        append(1, MARK, 0, settled)
    }
    /* It ends the convoy by itself: for a handover, a change of members, or a group that does not answer. */
    :: d_step {
        !gaveUp ->
        gaveUp = true;
        if
        :: !group[0].deposed -> append(0, END, settled, 0); group[0].ending = true
        :: else
        fi
    }
    od
}

#ifdef BUG_SERVES_WHILE_HOLDING
#define serves(g) (group[g].deposed && group[g].fenced)
#else
#define serves(g) (group[g].deposed && group[g].fenced && group[g].held == 0)
#endif

#ifdef BUG_A_LATER_END_WINS
#define mayEnd (group[0].length < ROOM)
#else
#define mayEnd (group[0].length < ROOM && group[0].endsAt == NONE)
#endif
#define haveReported (report[1] != NONE && report[2] != NONE)

active [GROUPS] proctype member() {
    byte g = _pid - 1;
end:
    do
    :: d_step {
        group[g].length > 0 && hasMajority(g) ->
        if
        :: group[g].kind[0] == HELD ->
            if
            :: !group[g].deposed -> group[g].acknowledged = group[g].number[0]
            :: else
            fi;
            if
            :: !group[g].fenced && group[g].endsAt == NONE ->
                group[g].last = group[g].number[0];
                group[g].held = group[g].held | 1 << group[g].last;
                group[g].settledHere = group[g].mark[0];
#ifdef BUG_APPLIES_AT_ITS_OWN_COMMIT
                release(g, group[g].last)
#else
                release(g, group[g].mark[0])
#endif
            :: else
            fi
        :: group[g].kind[0] == MARK -> release(g, group[g].mark[0])
        :: group[g].kind[0] == FENCE ->
            group[g].fenced = true;
#ifdef BUG_FORGETS_ITS_LAST_BLOCK
            if
            :: g > 0 && group[g].held == 0 -> group[g].last = 0
            :: else
            fi
#endif
        :: group[g].kind[0] == END ->
            if
            :: group[g].endsAt == NONE -> group[g].endsAt = group[g].number[0]; release(g, group[g].endsAt); group[g].held = 0
#ifdef BUG_A_LATER_END_WINS
            :: else -> group[g].endsAt = group[g].number[0]
#else
            :: else
#endif
            fi
        fi;
        for (i : 1 .. ROOM - 1) {
            group[g].kind[i - 1] = group[g].kind[i];
            group[g].number[i - 1] = group[g].number[i];
            group[g].mark[i - 1] = group[g].mark[i]
        }
        group[g].length--;
        group[g].kind[ROOM - 1] = 0;
        group[g].number[ROOM - 1] = 0;
        group[g].mark[ROOM - 1] = 0
    }
    /* An election in this group alone. A new leader's first entry is a fence. */
    :: atomic {
        elections < ELECTIONS && hasMajority(g) && group[g].endsAt == NONE && group[g].length < ROOM - 1 ->
        elections++;
        do
        :: group[g].length > 0 -> dropLast(g)
        :: break
        od;
        group[g].deposed = true;
        group[g].fencing = true;
        group[g].ending = false;
        append(g, FENCE, 0, 0)
    }
    /* The anchor's successor has asked a group that the convoy's leader still leads. */
    :: d_step { g > 0 && group[0].deposed && !group[g].fencing -> group[g].fencing = true; append(g, FENCE, 0, 0) }
#ifdef BUG_REPORTS_WITHOUT_A_FENCE
    :: d_step { g > 0 && group[0].deposed && report[g] == NONE -> report[g] = group[g].last }
#else
    :: d_step { g > 0 && group[0].deposed && group[g].fenced && report[g] == NONE -> report[g] = group[g].last }
#endif
#ifdef BUG_REPORTS_THE_UNCOMMITTED
    :: d_step {
        g > 0 && group[0].deposed && group[g].fencing && report[g] == NONE ->
        report[g] = group[g].last;
        for (i : 0 .. ROOM - 1) {
            if
            :: group[g].kind[i] == HELD -> report[g] = group[g].number[i]
            :: else
            fi
        }
        skip
    }
#endif
    /* The successor takes the longest run of blocks that are whole. */
    :: d_step {
        g == 0 && group[0].deposed && group[0].fenced && !group[0].ending && mayEnd && haveReported ->
        k = group[0].settledHere;
        do
        :: k < group[0].last && (!names(k + 1, 1) || report[1] > k) && (!names(k + 1, 2) || report[2] > k) -> k++
        :: else -> break
        od;
        append(0, END, k, 0);
        group[0].ending = true
    }
#ifdef BUG_TELLS_AN_END_BEFORE_IT_COMMITS
    :: d_step {
        g > 0 && gaveUp && !group[g].ending && group[g].endsAt == NONE && group[g].length < ROOM ->
        append(g, END, settled, 0);
        group[g].ending = true
    }
#endif
    :: d_step {
        g > 0 && group[0].endsAt != NONE && !group[g].ending && group[g].endsAt == NONE && group[g].length < ROOM ->
        append(g, END, group[0].endsAt, 0);
        group[g].ending = true
    }
    od
}

#define missesAnswered(g, b) (((answered >> b) & 1) == 1 && names(b, g) && ((group[g].applied >> b) & 1) == 0)

active proctype judge() {
    do
    :: serves(1) && (missesAnswered(1, 1) || missesAnswered(1, 2) || missesAnswered(1, BLOCKS)) -> assert(false)
    :: timeout -> break
    od;
    skip;
    d_step {
        reach(REACH_WAITS_FOR_THE_ANCHOR, group[1].held != 0 && !group[1].deposed);
        k = group[0].applied | group[1].applied | group[2].applied | answered;
        for (j : 1 .. BLOCKS) {
            for (i : 0 .. GROUPS - 1) {
                assert(!hasMajority(0) || (group[i].held == 0 && group[i].endsAt != NONE));
                assert((k >> j) == 0 || !names(j, i) || ((group[i].applied >> j) & 1) == 1)
            }
        }
        reach(REACH_ALL_ANSWERED, settled == BLOCKS);
        reach(REACH_DISCARDED, group[1].last > group[1].endsAt);
        reach(REACH_UNANSWERED_LANDS, group[0].endsAt > settled)
    }
}
