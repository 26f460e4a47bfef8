/* One convoy over three groups, which elect, truncate and commit apart. convoy.pml and convoy-export.pml share it.
 *
 * Raft is abstract. An election keeps all that is committed and any prefix of the rest, and commits that. The convoy's
 * leader never learns that it was deposed, and hears of a commit at any later time. A set of blocks is a mask.
 */
#include "reach.h"
#ifndef BLOCKS
#define BLOCKS 2
#endif
#define GROUPS 3
#define ROOM (BLOCKS + 3)
#define NONE 7
#define has(set, n) ((((set) >> (n)) & 1) == 1)
#define upTo(k) ((1 << ((k) + 1)) - 2)
#define most(a, b) ((a) > (b) -> (a) : (b))
#define sizeOf(b) (has(groupsOf[b], 0) + has(groupsOf[b], 1) + has(groupsOf[b], 2))

/* An entry is a kind, a block and a mark. Group 1 logs one PLAIN entry, which stands for any decision but a fused one. */
#define HELD 0
#define PLAIN 1
#define MARK 2
#define END 3
#define entry(kind, block, mark) ((kind) << 6 | (block) << 3 | (mark))
#define kindOf(e) ((e) >> 6)
#define blockOf(e) (((e) >> 3) & 7)
#define markOf(e) ((e) & 7)

/* It follows from a log alone. Bit 0 of `applied` is the plain entry, which is `behind` a block while it is held. */
typedef Replica { byte held; byte applied; byte behind; byte mark; byte ends = NONE };
typedef Group {
    byte tail[ROOM];    /* not yet committed */
    byte length;
    bool deposed;       /* an entry of a later term has committed */
    bool ending;        /* the convoy's leader has appended an end */
    byte written;       /* the last block in that leader's memory */
    byte acknowledged   /* the last that committed in the convoy's term */
};
typedef Report { bool given; byte held; byte mark; byte ends = NONE };

Group group[GROUPS];
Replica replica[GROUPS];
Report report[GROUPS];
byte groupsOf[BLOCKS + 1];
byte made, settled, answered;
byte givenUpAt = NONE;
byte dead = NONE;       /* the group that has lost its majority for good */
bool marked, plainMade, plainCommitted;
byte plainRestsOn;
hidden byte i, j, k, e;

#define leads(g) (!group[g].deposed && !group[g].ending)

inline append(g, what) {
    group[g].tail[group[g].length] = what;
    group[g].length++
}

inline release(r, through) {
    r.mark = most(r.mark, through);
    r.applied = r.applied | (r.held & upTo(r.mark)) | (r.behind != 0 && r.behind <= r.mark);
    r.behind = (r.behind <= r.mark -> 0 : r.behind);
    r.held = r.held & ~upTo(r.mark)
}

inline apply(r, what) {
    if
    :: kindOf(what) == HELD ->
        r.held = r.held | 1 << blockOf(what);
#ifdef BUG_APPLIES_AT_ITS_OWN_COMMIT
        release(r, blockOf(what))
#else
        release(r, markOf(what))
#endif
    :: kindOf(what) == PLAIN ->
#ifdef BUG_PLAIN_PASSES_THE_HELD
        r.applied = r.applied | 1
#else
        r.behind = (has(r.held, 3) -> 3 : (has(r.held, 2) -> 2 : has(r.held, 1)));
        r.applied = r.applied | (r.held == 0)
#endif
    :: kindOf(what) == MARK -> release(r, markOf(what))
    :: kindOf(what) == END ->
        r.ends = blockOf(what);
        release(r, r.ends);
        r.held = 0;
        r.behind = 0
    fi
}

inline commitFirst(g) {
    e = group[g].tail[0];
    apply(replica[g], e);
    if
    :: !group[g].deposed && kindOf(e) == HELD -> group[g].acknowledged = blockOf(e)
    :: !group[g].deposed && kindOf(e) == PLAIN -> plainCommitted = true
    :: else
    fi;
    for (i : 1 .. ROOM - 1) { group[g].tail[i - 1] = group[g].tail[i] }
    group[g].tail[ROOM - 1] = 0;
    group[g].length--
}

/* What was committed without the leader's hearing of it is the prefix that an election keeps. */
inline elect(g, kept) {
    group[g].deposed = true;
    group[g].ending = false;
    group[g].written = 0;
    for (j : 0 .. ROOM - 1) {
        if
        :: j < kept -> commitFirst(g)
        :: else
        fi
    }
    for (j : 0 .. ROOM - 1) { group[g].tail[j] = 0 }
    group[g].length = 0
}

inline makeBlock(mask) {
    made++;
    groupsOf[made] = mask;
    for (j : 0 .. GROUPS - 1) {
        if
        :: has(mask, j) && leads(j) -> append(j, entry(HELD, made, settled)); group[j].written = made
        :: else
        fi
    }
    skip
}

#define isIn(b, g) (!has(groupsOf[b], g) || group[g].acknowledged >= b)
#define isEverywhere(b) (isIn(b, 0) && isIn(b, 1) && isIn(b, 2))
#define isOpen (givenUpAt == NONE)

#ifdef BUG_SETTLES_AFTER_GIVING_UP
#define maySettle true
#else
#define maySettle isOpen
#endif

/* A leader whose memory has a block beyond the end decides nothing more in that term. */
#ifdef BUG_KEEPS_ITS_TERM
#define mayDecide (!group[1].deposed)
#else
#define mayDecide (!group[1].deposed && (!group[1].ending || group[1].written <= givenUpAt))
#endif

#ifdef BUG_ANSWERS_AHEAD_OF_THE_HELD
#define mayAnswerPlain plainCommitted
#else
#define mayAnswerPlain (plainCommitted && plainRestsOn <= settled)
#endif

#ifdef BUG_REPORTS_IN_THE_SAME_TERM
#define mayReport(g) true
#else
#define mayReport(g) (group[g].deposed || replica[g].ends != NONE)
#endif
#define isNews(g) (!report[g].given || report[g].ends != replica[g].ends)

#define holdersOf(r, b) (has(r[0].held, b) + has(r[1].held, b) + has(r[2].held, b))
#define highestMark(r) most(r[0].mark, most(r[1].mark, r[2].mark))
#ifdef BUG_ANY_HOLDER_IS_ENOUGH
#define isWhole(r, b) (holdersOf(r, b) > 0)
#else
#define isWhole(r, b) (holdersOf(r, b) > 0 && holdersOf(r, b) == sizeOf(b))
#endif

#ifdef BUG_IGNORES_MARKS
#define startOfRun(r) 0
#else
#define startOfRun(r) highestMark(r)
#endif

/* Sets k to the end of the longest run of whole blocks. */
#define longestRun(r) k = startOfRun(r); do :: k < BLOCKS && isWhole(r, k + 1) -> k++ :: else -> break od; skip

#define reportedEnd (report[0].ends != NONE -> report[0].ends : (report[1].ends != NONE -> report[1].ends : report[2].ends))
#ifdef BUG_ENDS_WITHOUT_EVERY_REPORT
#define haveReported (report[0].given && report[1].given)
#else
#define haveReported (report[0].given && report[1].given && report[2].given)
#endif

/* The steps of the convoy's leader, as options of a loop. */
#define LEADER_STEPS \
    :: d_step { made < BLOCKS && isOpen -> makeBlock(3) } \
    :: d_step { made < BLOCKS && isOpen -> makeBlock(7) } \
    :: d_step { made > 0 && made < BLOCKS && isOpen -> makeBlock(5) } \
    :: d_step { maySettle && settled < made && isEverywhere(settled + 1) -> settled++; answered = answered | 1 << settled } \
    :: d_step { isOpen -> givenUpAt = settled }

/* The steps of one group. An end that follows from reports is the same whoever logs it, so it commits at once. */
#define GROUP_STEPS(g) \
    :: d_step { g != dead && group[g].length > 0 -> commitFirst(g) } \
    :: d_step { !isOpen && leads(g) -> append(g, entry(END, givenUpAt, 0)); group[g].ending = true } \
    :: d_step { mayElect(g) -> elect(g, 0) } \
    :: d_step { mayElect(g) && group[g].length > 0 -> elect(g, 1) } \
    :: d_step { mayElect(g) && group[g].length > 1 -> elect(g, 2) } \
    :: d_step { mayElect(g) && group[g].length > 2 -> elect(g, group[g].length) } \
    :: d_step { \
        g != dead && mayReport(g) && isNews(g) -> \
        report[g].given = true; \
        report[g].held = replica[g].held; \
        report[g].mark = replica[g].mark; \
        report[g].ends = replica[g].ends \
    } \
    :: d_step { \
        g != dead && group[g].deposed && replica[g].ends == NONE && (reportedEnd != NONE || haveReported) -> \
        longestRun(report); \
        k = (followsAReportedEnd && reportedEnd != NONE -> reportedEnd : k); \
        e = entry(END, k, 0); \
        apply(replica[g], e) \
    }

#ifdef BUG_OVERRULES_THE_LEADERS_END
#define followsAReportedEnd (!haveReported)
#else
#define followsAReportedEnd true
#endif
