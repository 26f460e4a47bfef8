/* The replicas of one group of a convoy, through saves, crashes, old, damaged and emptied disks, and copies.
 * See journal/convoys.md.
 *
 * The group's committed log is given, since old-disks.pml and closed-runs.pml show that it survives two bad replicas,
 * counting one that `proceed-without` names. It is JOIN, block 1, a plain entry, block 2 with or without a mark, the
 * first entry of a later term, and an end. Replica 0 is the convoy's leader, which releases what it knows to be settled
 * ahead of the log. A replica trims its log to its save, and takes a copy of the other's save when it lacks the log.
 *
 * It checks that no replica applies an entry twice, out of order or beyond the end, that each report agrees with the
 * log, and that both end the same, holding nothing.
 *
 * Deep: -DFAULTS=5
 */
#include "reach.h"
#define REACH_COPY_WITH_HELD_ENTRIES 1
#define REACH_COPY_AHEAD_OF_ITS_MARKS 2
#define REACH_DISCARDS_AFTER_A_RESTART 3
#ifndef FAULTS
#define FAULTS 2
#endif

#define JOIN 1
#define FIRST 2
#define PLAIN 3
#define SECOND 4
#define NEW_TERM 5
#define END 6
#define most(a, b) ((a) > (b) -> (a) : (b))
#define has(set, n) ((((set) >> (n)) & 1) == 1)
/* The entries that go with the blocks through k. */
#define through(k) (k == 0 -> 0 : (k == 1 -> 1 << FIRST | 1 << PLAIN : 1 << FIRST | 1 << PLAIN | 1 << SECOND))

typedef Rows { byte index; byte held; byte applied; byte mark; bool joined };
Rows states[6];
#define memory(r) states[r]
#define saved(r) states[2 + r]
#define backup(r) states[4 + r]
byte base[2];           /* the log begins after this index */
byte settled, ends, markInSecond, faults;
bool leads = true;
bool restarted;
hidden byte i;

inline assign(to, from) {
    to.index = from.index;
    to.held = from.held;
    to.applied = from.applied;
    to.mark = from.mark;
    to.joined = from.joined
}

inline wipe(s) {
    s.index = 0;
    s.held = 0;
    s.applied = 0;
    s.mark = 0;
    s.joined = false
}

inline release(s, k) {
#ifdef BUG_A_MARK_MAY_FALL
    s.mark = k;
#else
    s.mark = most(s.mark, k);
#endif
    assert((s.applied & s.held) == 0);
    s.applied = s.applied | (s.held & through(s.mark));
    s.held = s.held & ~through(s.mark)
}

inline applyNext(s) {
    s.index++;
    if
    :: s.index == JOIN -> s.joined = true
    :: s.index == FIRST -> s.held = s.held | 1 << FIRST
    :: s.index == PLAIN && s.held == 0 -> s.applied = s.applied | 1 << PLAIN
    :: s.index == PLAIN && s.held != 0 -> s.held = s.held | 1 << PLAIN
    :: s.index == SECOND -> s.held = s.held | 1 << SECOND; release(s, markInSecond)
    :: s.index == NEW_TERM ->
#ifdef BUG_A_NEW_TERM_DISCARDS
        s.held = 0
#else
        skip
#endif
    :: s.index == END -> reach(REACH_DISCARDS_AFTER_A_RESTART, restarted && ends == 0); release(s, ends); s.held = 0
    fi;
    assert(s.applied == 0 || s.applied == 1 << FIRST || s.applied == through(1) || s.applied == through(2));
    assert((s.applied & ~through(ends)) == 0);
    /* What it would report. A block that it no longer holds must be within its mark. */
    assert(s.index != NEW_TERM || (s.joined && s.mark <= settled && (s.held | through(s.mark)) == through(2)))
}

inline save(r) {
    assign(saved(r), memory(r));
#ifdef BUG_SAVES_WITHOUT_THE_HELD
    saved(r).held = 0;
#endif
#ifdef BUG_SAVES_WITHOUT_THE_MARK
    saved(r).mark = 0;
#endif
    base[r] = saved(r).index
}

inline restart(r) {
    faults++;
    restarted = true;
    leads = leads && r != 0;
    assign(memory(r), saved(r))
}

inline copy(r) {
    assign(saved(r), saved(1 - r));
#ifdef BUG_COPIES_WITHOUT_THE_HELD
    saved(r).held = 0;
#endif
#ifdef BUG_COPIES_WITHOUT_THE_RECORD
    saved(r).joined = false;
#endif
#ifdef BUG_A_COPY_KEEPS_WHAT_WAS_HELD
    saved(r).held = saved(r).held | memory(r).held;
#endif
    assign(memory(r), saved(r));
    base[r] = saved(r).index;
    leads = leads && r != 0;
    reach(REACH_COPY_WITH_HELD_ENTRIES, saved(r).held == through(2));
    reach(REACH_COPY_AHEAD_OF_ITS_MARKS, saved(r).index == PLAIN && saved(r).mark == 1)
}

#define lastBlock(s) (s.index >= SECOND -> 2 : s.index >= FIRST)
#ifdef BUG_THE_LEADER_RELEASES_AT_COMMIT
#define known 2
#else
#define known settled
#endif

#define REPLICA_STEPS(r) \
    :: d_step { memory(r).index < END && memory(r).index >= base[1 - r] -> applyNext(memory(r)) } \
    :: d_step { saved(r).index < memory(r).index -> save(r) } \
    :: d_step { memory(r).index < base[1 - r] -> copy(r) } \
    :: d_step { faults < FAULTS && backup(r).index == 0 && saved(r).index > 0 -> assign(backup(r), saved(r)) } \
    :: d_step { faults < FAULTS -> restart(r) } \
    :: d_step { faults < FAULTS -> assign(saved(r), backup(r)); base[r] = saved(r).index; restart(r) } \
    :: d_step { faults < FAULTS -> wipe(saved(r)); base[r] = 0; restart(r) }

active proctype Group() {
    atomic {
        select (settled : 0 .. 2);
        select (ends : settled .. 2);
        select (markInSecond : 0 .. (settled > 0))
    }
    do
    REPLICA_STEPS(0)
    REPLICA_STEPS(1)
    :: d_step { leads && memory(0).index < NEW_TERM && memory(0).mark < known && memory(0).mark < lastBlock(memory(0)) -> i = memory(0).mark + 1; release(memory(0), i) }
    :: d_step { faults < FAULTS -> faults = FAULTS }
    :: timeout -> break
    od;
    assert(memory(0).index == END && memory(0).held == 0 && memory(0).applied == through(ends));
    assert(memory(1).index == END && memory(1).held == 0 && memory(1).applied == through(ends))
}
