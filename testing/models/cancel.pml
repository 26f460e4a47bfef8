/* A successor that finds one part dropped and cancels the others, while earlier COMMITs are still on their way.
 *
 * It takes three parts: one that a rival overtakes, one that an old COMMIT lands, and one that CANCEL then drops.
 * All have been staged, and the first coordinator has sent COMMIT. A deposed coordinator keeps running. A COMMIT or
 * CANCEL stays in the network for ever, so it may be delivered late, twice or never. A coordinator asks one part at
 * a time, and may act on the answer however late. Its questions are above those of every earlier term.
 * Each BUG_* flag plants one tempting mistake; check.sh shows that the property catches it.
 *
 * Deep: -DTERMS=4
 */
#include "reach.h"
#define PARTS 3
#ifndef TERMS
#define TERMS 3
#endif

/* OPEN is staged or revoked. WAITS is open, with a COMMIT that has arrived and waits for a rival. */
#define UNASKED   0
#define OPEN      1
#define WAITS     2
#define COMMITTED 3
#define OVERTAKEN 4
#define CANCELLED 5

byte part[PARTS] = OPEN;
byte frozenBelow[PARTS];   /* the COMMITs of earlier terms are ignored */
bool sentCommit[TERMS], sentCancel;
byte term;

#define REACH_LOST_AFTER_A_FREEZE        1
#define REACH_REST_LANDS_AFTER_A_FREEZE  2
#define REACH_WAITING_COMMIT_TAKEN_BACK  3

#define count(a, s)  ((a[0] == s) + (a[1] == s) + (a[2] == s))
#define dropped(a)   (count(a, OVERTAKEN) + count(a, CANCELLED))
#define isOpen(c)    (part[c] == OPEN || part[c] == WAITS)
#define anyFrozen    (frozenBelow[0] || frozenBelow[1] || frozenBelow[2])

inline hear(c) { heard[c] = (isOpen(c) -> OPEN : part[c]) }

inline freeze(c) {
  if
  :: isOpen(c) && me > frozenBelow[c] ->
     frozenBelow[c] = me;
     reach(REACH_WAITING_COMMIT_TAKEN_BACK, part[c] == WAITS);
#ifndef BUG_WAITING_COMMIT_STAYS
     part[c] = OPEN
#endif
  :: else
  fi;
  hear(c)
}

inline forgetAnswer(c) { heard[c] = (heard[c] == OPEN -> UNASKED : heard[c]) }

proctype Successor(byte me) {
  byte heard[PARTS];
  bool freezing, ledAfterFreezing;
end_elected:
  term == me;
end:
  do
  :: d_step { heard[0] == UNASKED -> if :: freezing -> freeze(0) :: else -> hear(0) fi }
  :: d_step { heard[1] == UNASKED -> if :: freezing -> freeze(1) :: else -> hear(1) fi }
  :: d_step { heard[2] == UNASKED -> if :: freezing -> freeze(2) :: else -> hear(2) fi }
  :: atomic { count(heard, COMMITTED) || count(heard, OPEN) == PARTS -> sentCommit[me] = true; break }
  :: atomic { !count(heard, COMMITTED) && !count(heard, UNASKED) && dropped(heard) ->
       if
#ifdef BUG_NO_FREEZE
       :: true -> sentCancel = true; break
#endif
       :: count(heard, OPEN) <= 1 || ledAfterFreezing -> sentCancel = true; break
       :: count(heard, OPEN) > 1 && !freezing -> freezing = true; forgetAnswer(0); forgetAnswer(1); forgetAnswer(2)
       :: else
       fi
     }
#ifdef BUG_CANCEL_BEFORE_ALL_ARE_FROZEN
  :: atomic { ledAfterFreezing && !count(heard, COMMITTED) -> sentCancel = true; break }
#endif
#ifdef BUG_NO_ROUND_AFTER_FREEZING
  :: atomic { freezing -> ledAfterFreezing = true }
#else
  :: atomic { freezing && term == me -> ledAfterFreezing = true }   /* a round of its own shard */
#endif
  od;
  atomic { heard[0] = 0; heard[1] = 0; heard[2] = 0; freezing = false; ledAfterFreezing = false }
}

#define commitPasses(c, k) (k < TERMS && sentCommit[k % TERMS] && k >= frozenBelow[c])

proctype Collection(byte c) {
end:
  do
  :: atomic { part[c] == OPEN && (commitPasses(c, 0) || commitPasses(c, 1) || commitPasses(c, 2) || commitPasses(c, 3)) ->
       if :: part[c] = WAITS :: part[c] = COMMITTED fi
     }
  :: atomic { part[c] == WAITS -> part[c] = COMMITTED }
  :: atomic { part[c] == OPEN -> part[c] = OVERTAKEN }   /* its hold ran out, and a rival committed */
  :: atomic { isOpen(c) && sentCancel -> part[c] = CANCELLED }
#ifdef BUG_FREEZE_IS_NOT_LOGGED
  :: atomic { frozenBelow[c] -> frozenBelow[c] = 0 }     /* the collection elects another leader */
#endif
  od
}

init {
  byte i;
  atomic {
    sentCommit[0] = true;
    for (i : 1 .. TERMS - 1) { run Successor(i) }
    run Collection(0); run Collection(1); run Collection(2); i = 0
  }
end:
  do :: atomic { term < TERMS - 1 -> term++ } od
}

/* Where anything lands, only a rival keeps a part out. */
never {
  do
  :: d_step {
       assert(!(count(part, COMMITTED) && count(part, CANCELLED)));
       reach(REACH_LOST_AFTER_A_FREEZE, anyFrozen && count(part, CANCELLED) == 2);
       reach(REACH_REST_LANDS_AFTER_A_FREEZE, anyFrozen && count(part, COMMITTED) == 2)
     }
  od
}
