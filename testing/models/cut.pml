/* One attempt at a cut over two shards, while two transactions run, one in each. ("Cuts" in the design)
 *
 * The second may follow the first in any of three ways: it is submitted once the first is visible, it is staged once
 * the first has freed their key, or it is staged behind the first on the strength of a LAST. Either shard may elect
 * a successor, and the deposed leader keeps running. Any message may be lost, late or repeated, so sending and arriving
 * are one step, which is possible for ever once it has been possible. A leader may give the attempt up at any time.
 *
 * If the attempt succeeds, the cut holds all that was visible when it was asked for, and whatever precedes what it holds.
 *
 * Not modelled: Raft, progress, revisions and the feed, which `CutTest` and the simulator cover.
 */
#define REACH_CUT_BETWEEN_THEM      1
#define REACH_LAST_TAKEN_BACK       2
#define REACH_STAGED_BEHIND_IN_CUT  3
#define REACH_SUCCESSOR_TAKES_PART  4
#include "reach.h"

#define UNSENT    0
#define WAITING   1   /* its last part is not staged */
#define STAGED    2
#define COMMITTED 3

#define NONE     0
#define PROBE    1
#define PREPARE  2
#define PAUSE    3
#define RESUME   4
#define GIVEN_UP 5

/* Leader 0 has the first transaction, leader 1 the second, and leader 2 may succeed either. */
#define of(l)     ((l) == 2 -> succeeded : (l))
#define exists(l) ((l) < 2 || elected)
#define leads(l)  (of(l) != succeeded || ((l) == 2) == elected)
#define isOpen(l) (knows[l] && !closed[of(l)])

byte state[2], step[3], succeeded;
bool elected, closed[2], knows[3], inherited, decided[3], included[3];

/* The first transaction's last part: its present offer, and the ones that its first coordinator has heard and taken. */
byte offer = 1, heard = 1, taken, withdrawn, first;
bool last;

/* The driver. */
byte ordered, reporter[2];
bool reported[2], inCut[2];

/* Not in the system. */
bool follows, behind, visibleWhenAsked[2];

#ifdef BUG_NO_PAUSE
#define mayDecide(l) true
#else
#define mayDecide(l) (step[l] != PAUSE)
#endif

#ifdef BUG_LAST_IS_STILL_SENT
#define maySendLast(l) true
#else
#define maySendLast(l) (step[l] != PREPARE && step[l] != PAUSE)
#endif

#ifdef BUG_LATE_LAST_COUNTS
#define lastCounts (taken > 0)
#else
#define lastCounts (taken == offer)
#endif

#ifdef BUG_LAST_STAYS_IN_FORCE
#define hasLastInForce(l) false
#else
#define hasLastInForce(l) (l == first && taken == heard && isOpen(l) && !decided[l])
#endif

#ifdef BUG_STAGED_PART_TAKES_LAST_BACK
#define mayTakeBack true
#else
#define mayTakeBack (state[0] == WAITING)
#endif

#ifdef BUG_INHERITED_ARE_NOT_AWAITED
#define hasInherited(l) false
#else
#define hasInherited(l) (l == 2 && inherited && !closed[succeeded])
#endif

#ifdef BUG_COMMITTING_ARE_LEFT_OUT
#define isIn(l) closed[of(l)]
#else
#define isIn(l) ((closed[of(l)] && (knows[l] || leads(l))) || decided[l])
#endif

#ifdef BUG_REPORT_NEEDS_NO_ROUND
#define isConfirmed(l) true
#else
#define isConfirmed(l) leads(l)
#endif

#ifdef BUG_LATE_RESUME_COUNTS
#define mayResume(l) (step[l] == PAUSE || step[l] == GIVEN_UP)
#else
#define mayResume(l) (step[l] == PAUSE)
#endif

#ifdef BUG_ANY_TERM_COUNTS
#define isSameTerm(l) true
#else
#define isSameTerm(l) (ordered == PROBE || reporter[of(l)] == l)
#endif

#define isDone(l) ((step[l] != PROBE || !hasInherited(l)) && (step[l] != PREPARE || !hasLastInForce(l)) && \
                   (step[l] != RESUME || (isConfirmed(l) && !(included[l] && isOpen(l)))))

proctype Leader(byte l) {
end:
  do
  :: d_step { leads(l) && state[of(l)] == UNSENT ->
       state[of(l)] = WAITING; knows[l] = true;
       if :: of(l) == 1 -> follows = (state[0] == COMMITTED) :: else -> first = l fi }
  :: d_step { l == first && knows[l] && !decided[l] && heard > taken && maySendLast(l) -> taken = heard }
  :: d_step { knows[l] && state[of(l)] >= STAGED && !decided[l] && mayDecide(l) -> decided[l] = true }
  :: d_step { decided[l] && state[of(l)] == STAGED && !(of(l) == 1 && behind && state[0] != COMMITTED) -> state[of(l)] = COMMITTED }
  :: d_step { leads(l) && isOpen(l) && state[of(l)] == COMMITTED -> closed[of(l)] = true }
  :: d_step { exists(l) && step[l] < ordered && step[l] < PAUSE && isDone(l) ->
       step[l]++;
       included[l] = (step[l] == PAUSE && isIn(l));
       if :: step[l] == PREPARE && l == first -> withdrawn = taken :: else fi }
  :: d_step { ordered == RESUME && mayResume(l) -> step[l] = RESUME }
  :: d_step { step[l] == PREPARE || step[l] == PAUSE -> step[l] = GIVEN_UP }
  :: d_step { ordered > NONE && step[l] == ordered && isDone(l) && isSameTerm(l) && !reported[of(l)] ->
       reported[of(l)] = true; reporter[of(l)] = l; inCut[of(l)] = included[l] }
  od
}

proctype Collection() {
end:
  do
  :: d_step { lastCounts && !last -> last = true }
  :: d_step { withdrawn == offer && mayTakeBack -> offer++; last = false }
  :: d_step { heard < offer -> heard = offer }
  :: d_step { state[0] == WAITING -> state[0] = STAGED }
  :: d_step { state[1] == WAITING -> state[1] = STAGED; follows = follows || state[0] == COMMITTED }
  :: d_step { state[1] == WAITING && state[0] == STAGED && last -> state[1] = STAGED; follows = true; behind = true }
  od
}

proctype Driver() {
end:
  do
  :: d_step { ordered < RESUME && (ordered == NONE || (reported[0] && reported[1])) ->
       ordered++; reported[0] = false; reported[1] = false;
       if
       :: ordered == PAUSE -> visibleWhenAsked[0] = (state[0] == COMMITTED); visibleWhenAsked[1] = (state[1] == COMMITTED)
       :: else
       fi }
  :: ordered == RESUME && reported[0] && reported[1] -> break
  od;
  assert((inCut[0] || !visibleWhenAsked[0]) && (inCut[1] || !visibleWhenAsked[1]));
  assert(inCut[0] || !(inCut[1] && follows));
  reach(REACH_CUT_BETWEEN_THEM, inCut[0] && !inCut[1] && follows);
  reach(REACH_LAST_TAKEN_BACK, offer > 1 && !inCut[0]);
  reach(REACH_STAGED_BEHIND_IN_CUT, behind && inCut[1]);
  reach(REACH_SUCCESSOR_TAKES_PART, reporter[0] == 2 && inherited)
}

init {
  select(succeeded : 0 .. 1);
  atomic { run Leader(0); run Leader(1); run Leader(2); run Collection(); run Driver() };
end:
  d_step { elected = true; inherited = isOpen(succeeded); knows[2] = inherited }
}
