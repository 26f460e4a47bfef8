/* Two transactions that each want the same key in two collections, after a long outage (rules 3, 6 and 9).
 *
 * Both were staged everywhere once, and successors now run them, so neither can give up. Time passes in ticks of half a
 * hold. Replies may be slow until the network heals, and those to one successor may be lost for ever.
 * Only COMMIT is always prompt. Then no outcome may be partial, and a successor that gets its replies must finish.
 */
#define HOLD     2
#define DEADLINE 6   /* ticks after the healing */

#define REACH_EACH_REVOKES_THE_OTHER 1
#define REACH_YOUNGER_COMMITS        2
#define REACH_FREED_FROM_DEAF_HOLDER 3
#include "reach.h"

#define NONE      0
#define STAGED    1
#define REVOKED   2
#define COMMITTED 3
#define DROPPED   4

#define INQUIRE 1
#define RESTAGE 2
#define COMMIT  3
#define CANCEL  4

/* Part p belongs to transaction p / 2, which is the older if it is 0, and to collection p % 2. */
#define rival(p) (((p) + 2) % 4)
byte state[4], heldFor[4];
byte asked[4], askedAgo[4];   /* the coordinator's open question, and when it was first sent */
byte reply[4], heard[4];      /* the reply on its way, and the last one received */
bool deaf[2], healed, revokedARival[2];
byte clock;

hidden byte i;

#ifdef BUG_EQUAL_PATIENCE
#define patience(p) HOLD
#else
#define patience(p) ((p) < 2 -> HOLD : 2 * HOLD)   /* the younger waits out the hold twice */
#endif
#define isFinal(s)  ((s) >= COMMITTED)
#define unserved(p) (asked[p] && !reply[p])
#define inTheWay(p) (state[rival(p)] == STAGED && heldFor[rival(p)] < patience(p))
#define mustWait(p) (state[p] == REVOKED && (asked[p] == RESTAGE || asked[p] == COMMIT) && inTheWay(p))

inline admit(p) {
  if
  :: state[rival(p)] == COMMITTED -> state[p] = DROPPED
  :: state[rival(p)] == STAGED ->
     state[rival(p)] = REVOKED; heldFor[rival(p)] = 0; state[p] = STAGED; revokedARival[p / 2] = true
  :: else -> state[p] = STAGED
  fi
}

proctype Part(byte p) {
end:
  do
  :: d_step { unserved(p) && !mustWait(p) ->
       if :: state[p] == REVOKED && (asked[p] == RESTAGE || asked[p] == COMMIT) -> admit(p) :: else fi;
       if
       :: state[p] == STAGED && asked[p] == COMMIT -> state[p] = COMMITTED
       :: !isFinal(state[p]) && asked[p] == CANCEL -> state[p] = DROPPED
       :: else
       fi;
       heldFor[p] = 0; reply[p] = state[p] }
  :: d_step { reply[p] && !deaf[p / 2] -> heard[p] = reply[p]; reply[p] = NONE; asked[p] = NONE }
#ifdef BUG_REPEAT_RENEWS_HOLD
  :: d_step { asked[p] && reply[p] && state[p] == STAGED && heldFor[p] > 0 -> heldFor[p] = 0 }
#endif
#ifdef BUG_OLD_ANSWER_COUNTS
  :: d_step { !healed && unserved(p) && asked[p] <= RESTAGE -> heard[p] = STAGED; asked[p] = NONE }
#endif
  od
}

#define A (2 * t)
#define B (2 * t + 1)
#define either(s) (heard[A] == s || heard[B] == s)
#define answered  (!asked[A] && !asked[B])
#ifdef BUG_NO_RENEWAL
#define runningOut false
#else
#define runningOut (askedAgo[A] > HOLD / 2 || askedAgo[B] > HOLD / 2)
#endif
inline ask(p, verb) { if :: !isFinal(heard[p]) -> asked[p] = verb; askedAgo[p] = 0 :: else fi }
inline askAll(verb) { ask(A, verb); ask(B, verb) }

proctype Successor(byte t) {
end:
  do
  :: d_step { answered && !(isFinal(heard[A]) && isFinal(heard[B])) ->
       if
       :: either(COMMITTED) -> askAll(COMMIT)
       :: either(DROPPED) -> askAll(CANCEL)
       :: either(NONE) -> askAll(INQUIRE)
       :: heard[A] == REVOKED && heard[B] == STAGED -> ask(A, RESTAGE)
       :: heard[B] == REVOKED && heard[A] == STAGED -> ask(B, RESTAGE)
       :: either(REVOKED) || runningOut -> askAll(RESTAGE)
       :: else -> askAll(COMMIT)
       fi; skip }   /* in a d_step, the first true guard wins */
  od
}

inline tick() {
  for (i : 0 .. 3) {
    heldFor[i] = heldFor[i] + (state[i] == STAGED && heldFor[i] < 2 * HOLD);
    askedAgo[i] = askedAgo[i] + (askedAgo[i] < HOLD)
  }
}

#define commitTravels(p) (asked[p] == COMMIT && !reply[p] && !mustWait(p))
#define finished(t)      (deaf[t] || (isFinal(heard[2 * t]) && isFinal(heard[2 * t + 1])))
#define partial(t)       (state[2 * t] + state[2 * t + 1] == COMMITTED + DROPPED)

init {
  atomic {
    state[0] = REVOKED; state[1] = REVOKED; state[2] = REVOKED; state[3] = REVOKED;
    if :: state[0] = STAGED :: state[2] = STAGED :: skip fi;
    if :: state[1] = STAGED :: state[3] = STAGED :: skip fi;
    run Successor(0); run Successor(1); run Part(0); run Part(1); run Part(2); run Part(3)
  }
  do
  :: d_step { !healed && !(commitTravels(0) || commitTravels(1) || commitTravels(2) || commitTravels(3)) -> tick(); skip }
  :: d_step { !healed -> healed = true }
  :: d_step { !healed -> healed = true; deaf[0] = true }
  :: d_step { !healed -> healed = true; deaf[1] = true }
  :: atomic { timeout && !(finished(0) && finished(1)) -> d_step { tick(); clock++; assert(clock <= DEADLINE) } }
  :: timeout && finished(0) && finished(1) -> break
  od;
  assert(!partial(0) && !partial(1));
  reach(REACH_EACH_REVOKES_THE_OTHER, revokedARival[0] && revokedARival[1]);
  reach(REACH_YOUNGER_COMMITS, state[2] == COMMITTED && !deaf[0]);
  reach(REACH_FREED_FROM_DEAF_HOLDER, deaf[0] && revokedARival[1] && clock > HOLD && state[2] == COMMITTED)
}
