/* Late parts whose rivals only checked their keys, and may yet be lost. (rule 13)
 *
 * As in serial.pml there is no coordinator, only what any number of them can cause, and a hold may run out at any time.
 * A message may arrive at any time after its sender could know what it rests on. The contests are in the log, so a
 * change of leader loses only a FINISH, which is repeated.
 *
 * When nothing more can happen, every part must be final, all that landed must have a serial order, and each part that
 * a partial lacks must have had a rival that landed.
 */
#define REACH_LANDS_AFTER_A_LOST_CHECK    1
#define REACH_LANDS_WITHOUT_YIELDING      2
#define REACH_BOTH_OF_A_RING_ARE_LOST     3
#define REACH_BOTH_OF_A_RING_ARE_PARTIAL  4
#include "reach.h"

#define ABSENT    0
#define STAGED    1
#define REVOKED   2
#define COMMITTED 3
#define DROPPED   4

#define NO_PART 0
#define CHECK   1
#define PUT     2
#define PUT_OWN 3   /* writes a key that nobody else uses */

/* Part p belongs to transaction p / 3, and to collection p % 3, which has one key that parts fight over. */
#define PARTS 9
byte kind[PARTS], state[PARTS];
bool overtaken[PARTS], yielded[PARTS];
byte contestedBy[PARTS];   /* a set of transactions */
byte met[PARTS];           /* not in the system: the rivals that have committed here since it was first staged */
byte after[3];             /* not in the system: the transactions that committed a conflicting part earlier */

hidden byte q, t, unplaced;

#define has(set, t)    (((set) >> (t)) & 1)
#define first(t)       (3 * (t))
#define all(test, t)   (test(first(t)) && test(first(t) + 1) && test(first(t) + 2))
#define any(test, t)   (test(first(t)) || test(first(t) + 1) || test(first(t) + 2))
#define isOpen(p)      (state[p] == STAGED || state[p] == REVOKED)
#define wasStaged(p)   (kind[p] == NO_PART || state[p] != ABSENT)
#define isFinal(p)     (kind[p] == NO_PART || state[p] >= COMMITTED)
#define isCommitted(p) (state[p] == COMMITTED)
#define isWhole(p)     (kind[p] == NO_PART || state[p] == COMMITTED)
#define wrote(p)       (state[p] == COMMITTED && kind[p] >= PUT)
#define isStuck(p)     (state[p] == DROPPED || yielded[p])
#define landed(t)      (any(wrote, t) || all(isWhole, t))
#define lost(t)        (all(isFinal, t) && !landed(t))
#define partial(t)     (landed(t) && !all(isWhole, t))
#define theLanded      (landed(0) | landed(1) << 1 | landed(2) << 2)
#define conflict(a, b) (a != b && a % 3 == b % 3 && kind[a] * kind[b] != NO_PART && kind[a] != PUT_OWN && \
                        kind[b] != PUT_OWN && (kind[a] == PUT || kind[b] == PUT))

#ifdef BUG_LANDED_IS_TOLD_ONLY_AT_THE_OUTCOME   /* the journal's sketch: two partials then wait for each other */
#define toldLanded(t) (landed(t) && all(isFinal, t))
#else
#define toldLanded(t) landed(t)
#endif

#ifdef BUG_NOTHING_WRITTEN_YET_IS_LOST
#define toldLost(t) (!landed(t))
#else
#define toldLost(t) lost(t)
#endif

#if defined(BUG_ALWAYS_WAITS)                   /* two that check what the other writes then wait for ever */
#define cannotWrite(p) false
#elif defined(BUG_CANCELS_BEFORE_ALL_HAVE_ANSWERED)
#define cannotWrite(p) (!wrote(p))
#else
#define cannotWrite(p) ((isFinal(p) && !wrote(p)) || yielded[p])
#endif

#define isFree(p)  (!(conflict(p, p % 3) && state[p % 3] == STAGED) && !(conflict(p, (p % 3 + 3)) && state[p % 3 + 3] == STAGED) && \
                    !(conflict(p, (p % 3 + 6)) && state[p % 3 + 6] == STAGED))
#ifdef BUG_A_YIELD_IS_FORGOTTEN                 /* it lands once its rivals are lost, while its sibling is cancelled */
#define isClear(p) (contestedBy[p] == 0)
#else
#define isClear(p) (contestedBy[p] == 0 && !yielded[p])
#endif

inline finish(p, how) { state[p] = how; overtaken[p] = false; yielded[p] = false; contestedBy[p] = 0 }

inline commit(p) {
  for (q : 0 .. PARTS - 1) {
    if
    :: conflict(p, q) && state[q] == REVOKED ->
       met[q] = met[q] | 1 << (p / 3);
#if defined(BUG_A_CHECK_OVERTAKES)              /* the rule before this one */
       overtaken[q] = true
#elif defined(BUG_ONLY_THE_LAST_RIVAL_IS_KEPT)
       if :: kind[p] == CHECK -> contestedBy[q] = 1 << (p / 3) :: else -> overtaken[q] = true fi
#else
       if :: kind[p] == CHECK -> contestedBy[q] = contestedBy[q] | 1 << (p / 3) :: else -> overtaken[q] = true fi
#endif
    :: conflict(p, q) && state[q] == COMMITTED -> after[p / 3] = after[p / 3] | 1 << (q / 3)
    :: else
    fi
  }
  finish(p, COMMITTED)
}

proctype Part(byte p) {
  bool cancelSent;
end:
  do
  :: d_step { state[p] == ABSENT && isFree(p) -> state[p] = STAGED }
  :: d_step { state[p] == STAGED && kind[p] != PUT_OWN -> state[p] = REVOKED }
  :: d_step { state[p] == REVOKED && !overtaken[p] && isClear(p) && isFree(p) -> state[p] = STAGED }   /* RESTAGE, COMMIT */
  :: d_step { state[p] == REVOKED && overtaken[p] -> finish(p, DROPPED) }
  :: d_step { state[p] == REVOKED && !overtaken[p] && contestedBy[p] != 0 && !yielded[p] -> yielded[p] = true }
  :: d_step { state[p] == STAGED && all(wasStaged, p / 3) ->                                           /* COMMIT */
       reach(REACH_LANDS_WITHOUT_YIELDING, met[p] != 0);
       commit(p) }
  :: d_step { state[p] == REVOKED && !overtaken[p] && contestedBy[p] == 0 && isFree(p) && any(wrote, p / 3) ->   /* FINISH */
       reach(REACH_LANDS_AFTER_A_LOST_CHECK, yielded[p]);
       commit(p) }
  :: d_step { yielded[p] && !cancelSent && all(cannotWrite, p / 3) -> cancelSent = true }
  :: d_step { isOpen(p) && cancelSent -> finish(p, DROPPED) }
  :: d_step { isOpen(p) && any(isStuck, p / 3) && !any(isCommitted, p / 3) ->   /* giving up, or FREEZE and CANCEL (cancel.pml) */
       for (q : first(p / 3) .. first(p / 3) + 2) { if :: kind[q] != NO_PART -> finish(q, DROPPED) :: else fi }
       skip }
#define hear(r) \
  :: d_step { has(contestedBy[p], r) && toldLanded(r) -> contestedBy[p] = 0; overtaken[p] = true } \
  :: d_step { has(contestedBy[p], r) && toldLost(r) -> contestedBy[p] = contestedBy[p] & ~(1 << r) }
  hear(0) hear(1) hear(2)
  od
}

inline parts(n, a, b, c) { kind[3 * n] = a; kind[3 * n + 1] = b; kind[3 * n + 2] = c }

init {
  byte p;
  atomic {
    if
    :: parts(0, PUT_OWN, PUT, NO_PART); parts(1, NO_PART, CHECK, PUT); parts(2, NO_PART, NO_PART, PUT)   /* the report */
    :: parts(0, CHECK, PUT, NO_PART); parts(1, PUT, CHECK, NO_PART)                                      /* rings */
    :: parts(0, CHECK, PUT, PUT_OWN); parts(1, PUT, CHECK, PUT_OWN)
    :: parts(0, CHECK, PUT, PUT_OWN); parts(1, PUT, CHECK, NO_PART)
    :: parts(0, CHECK, PUT, NO_PART); parts(1, NO_PART, CHECK, PUT); parts(2, PUT, NO_PART, CHECK)
    :: parts(0, CHECK, PUT, PUT); parts(1, PUT, CHECK, CHECK)                                            /* two contested parts */
    :: parts(0, PUT, PUT, NO_PART); parts(1, CHECK, CHECK, PUT); parts(2, NO_PART, NO_PART, PUT)
    :: parts(0, PUT, PUT, NO_PART); parts(1, PUT, CHECK, NO_PART); parts(2, PUT, CHECK, NO_PART)         /* two rivals */
    fi;
    for (p : 0 .. PARTS - 1) { if :: kind[p] != NO_PART -> run Part(p) :: else fi }
    p = 0
  }
  timeout;
  d_step {
    for (q : 0 .. PARTS - 1) {
      assert(isFinal(q));
      assert(!(state[q] == DROPPED && landed(q / 3)) || (met[q] & theLanded) != 0)
    }
    unplaced = theLanded;
    for (q : 0 .. 8) { t = q % 3; if :: (after[t] & unplaced) == 0 -> unplaced = unplaced & ~(1 << t) :: else fi }
    assert(unplaced == 0);
    reach(REACH_BOTH_OF_A_RING_ARE_LOST, kind[6] + kind[7] + kind[8] == NO_PART && lost(0) && lost(1));
    reach(REACH_BOTH_OF_A_RING_ARE_PARTIAL, kind[6] + kind[7] + kind[8] == NO_PART && partial(0) && partial(1))
  }
}
