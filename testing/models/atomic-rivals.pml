/* Three atomic transactions on one key of each of two collections, and a reader.
 *
 * Each either adds or writes blindly, in both. Adds share a key, and a blind write may be staged behind another (rule 11).
 * atomic.pml shows that coordinators agree, so here a transaction is answered or given up in one step. Its COMMITs and
 * CANCELs arrive at any time after that, and a collection may change its leader at any time.
 */
#define REACH_THREE_ANSWERED_AND_NONE_LANDED  1
#define REACH_READ_WAITS_FOR_TWO              2
#define REACH_READ_PASSES_A_LATER_WRITER      3
#define REACH_ADDS_LAND_OUT_OF_ORDER          4
#include "reach.h"

#define N 3
#define only(t) (1 << (t))
#define ALL (only(N) - 1)

/* Sets of transactions. */
byte adds, told, lost;
byte staged[2], landed[2];
byte awaited[2];      /* the staged parts that the collection's leader has readers wait for */
byte ahead[2 * N];    /* those that a part was staged behind */
byte toldBefore[N];   /* those that had been answered when a transaction began */

#define has(set, t) (((set) & only(t)) != 0)
#define reached(c)  (staged[c] | landed[c])
#define mayShare(c, t)    (has(adds, t) && (staged[c] & ~adds) == 0)
#define mayGoBehind(c, t) (!has(adds, t) && (staged[c] & adds) == 0 && (staged[c] & ~reached(1 - c)) == 0)

inline leave(c, t) {
  staged[c] = staged[c] & ~only(t); awaited[c] = awaited[c] & ~only(t); ahead[2 * t + c] = 0
}

proctype Part(byte t; byte c) {
end_pend:
  atomic {
    !has(lost, t) && (staged[c] == 0 || mayShare(c, t) || mayGoBehind(c, t)) ->
    if :: !has(reached(1 - c), t) -> toldBefore[t] = told :: else fi;
    ahead[2 * t + c] = (has(adds, t) -> 0 : staged[c]);
    staged[c] = staged[c] | only(t); awaited[c] = awaited[c] | only(t)
  }
end_staged:
  if
  :: atomic { has(lost, t) -> leave(c, t) }
#ifdef BUG_WAITING_COMMIT_REVOKES
  :: atomic { has(told, t) -> staged[c] = staged[c] & ~ahead[2 * t + c] }
#endif
  :: atomic {
       has(told, t) && (ahead[2 * t + c] & staged[c]) == 0 ->
       /* Only adds, which commute, may land before one that was answered before they began. */
       assert((toldBefore[t] & ~landed[c] & ~(has(adds, t) -> adds : 0)) == 0);
       reach(REACH_ADDS_LAND_OUT_OF_ORDER, (toldBefore[t] & ~landed[c]) != 0);
       leave(c, t); landed[c] = landed[c] | only(t)
     }
  fi
}

proctype Coordinator(byte t) {
end:
  if
  :: atomic {
       has(staged[0] & staged[1], t) -> told = told | only(t);
       reach(REACH_THREE_ANSWERED_AND_NONE_LANDED, told == ALL && (landed[0] | landed[1]) == 0)
     }
  :: lost = lost | only(t)
  fi
}

/* A read of collection 0, or a refusal there. */
proctype Reader() {
  byte due, waits;
  atomic {
#ifdef BUG_INHERITED_PART_IS_NOT_AWAITED
    if :: awaited[0] = 0 :: skip fi;
#endif
    due = told; waits = awaited[0];
#ifdef BUG_READ_WAITS_FOR_ONE_WRITER
    waits = waits & -waits;
#endif
    reach(REACH_READ_WAITS_FOR_TWO, (waits & due & (waits - 1)) != 0)
  }
end:
  atomic {
    (waits & staged[0]) == 0 -> assert((due & ~landed[0]) == 0);
    reach(REACH_READ_PASSES_A_LATER_WRITER, waits != 0 && staged[0] != 0);
    due = 0; waits = 0
  }
}

init {
  byte t;
  atomic {
    if :: adds = 0 :: adds = 1 :: adds = 3 :: adds = 7 fi;
    for (t : 0 .. N - 1) { run Part(t, 0); run Part(t, 1); run Coordinator(t) }
    run Reader(); t = 0
  }
}

#define neverPartial ((told & ~(reached(0) & reached(1))) == 0 && ((landed[0] | landed[1]) & ~told) == 0)

never { do :: assert(neverPartial) od }
