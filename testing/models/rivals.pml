/* Parts that want the same key of one collection: reservations, revocation, "busy", and bounded adds.
 *
 * Any request may come at any time, and any hold may run out. A staged part commits without looking at the key again,
 * so admission alone must keep its check and its bounds true, in whatever order the staged parts commit.
 *
 * Deep: -DPARTS=5
 */
#ifndef PARTS
#define PARTS 3
#endif

#define REACH_ADDS_SIDE_BY_SIDE    1
#define REACH_BUSY_BY_BOUND        2
#define REACH_COMMIT_IS_BUSY       3
#define REACH_COMMIT_AFTER_REVOKED 4
#define REACH_DROPPED_BY_RIVAL     5
#include "reach.h"

#define UNSENT    0
#define ABSENT    1
#define STAGED    2
#define REVOKED   3
#define COMMITTED 4
#define FAILED    5   /* refused or dropped */

#define NOTHING 0
#define PUT     1   /* writes 1 */
#define ADD     2
#define NO_MIN  -9
#define NO_MAX  9

typedef Part {
  byte state, action;
  bool checks, stale;   /* whether it checks the key, and whether that has been written since its read */
  short delta, min, max;
  bool expired          /* its hold has run out */
}
Part part[PARTS];
short value = 1;

hidden byte i, j;
hidden short low, high;
hidden byte busy;

#define P part[me]
#define me _pid
#define within(p, v) ((v) + part[p].delta >= part[p].min && (v) + part[p].delta <= part[p].max)
#define valid(p)     (!part[p].stale && within(p, value))
#define rival(p)     (p != me && part[p].state == STAGED)

/* Checks share with checks and adds with adds. Every other pair conflicts, whichever came first. */
#define onlyChecks(p) (part[p].action == NOTHING)
#ifdef BUG_CHECKED_ADD_SHARES
#define onlyAdds(p)   (part[p].action == ADD)
#else
#define onlyAdds(p)   (part[p].action == ADD && !part[p].checks)
#endif
#ifdef BUG_CHECK_RESERVES_NOTHING
#define shares(p)     (onlyChecks(p) || (onlyAdds(p) && onlyAdds(me)))
#else
#define shares(p)     ((onlyChecks(p) && onlyChecks(me)) || (onlyAdds(p) && onlyAdds(me)))
#endif

/* Whether the staged parts are in this one's way. */
inline findBusy() {
  busy = false;
  for (i : 0 .. PARTS - 1) {
    if
    :: rival(i) && !shares(i) -> busy = true
#ifdef BUG_ONLY_OWN_BOUNDS
    :: i == me ->
#else
    :: i == me || (rival(i) && shares(i)) ->
#endif
       low = value; high = value;   /* the extremes that the others can leave before part i commits */
       for (j : 0 .. PARTS - 1) {
         if
#ifdef BUG_ADDS_ARE_NETTED
         :: j != i && (j == me || rival(j)) -> low = low + part[j].delta; high = low
#else
         :: j != i && (j == me || rival(j)) && part[j].delta < 0 -> low = low + part[j].delta
         :: j != i && (j == me || rival(j)) && part[j].delta > 0 -> high = high + part[j].delta
#endif
         :: else
         fi
       }
       busy = busy || !within(i, low) || !within(i, high)
    :: else
    fi
  }
}

inline finish(how) {
  P.state = how; P.action = 0; P.checks = false; P.stale = false; P.delta = 0; P.min = 0; P.max = 0; P.expired = false
}

inline fail() {
  assert(!valid(me));   /* only what has really been committed can refuse or drop a part */
  reach(REACH_DROPPED_BY_RIVAL, P.state == REVOKED);
  finish(FAILED)
}

/* PEND, and RESTAGE or COMMIT of a revoked part. If it is busy, the part stays as it was. */
inline admit() {
  findBusy();
  for (i : 0 .. PARTS - 1) {
    if :: busy && valid(me) && rival(i) && part[i].expired -> part[i].state = REVOKED; part[i].expired = false :: else fi
  }
  findBusy();
  reach(REACH_BUSY_BY_BOUND, busy && valid(me) && me == 1 && onlyAdds(0) && onlyAdds(1) && !rival(2));
  reach(REACH_ADDS_SIDE_BY_SIDE, !busy && onlyAdds(me) && rival(0));
  if
  :: !valid(me) -> fail()
#ifdef BUG_BUSY_IS_SOLD_OUT
  :: valid(me) && busy && onlyAdds(me) -> fail()
#endif
  :: valid(me) && !busy -> P.state = STAGED
  :: else
  fi
}

inline apply() {
  assert(valid(me));   /* what it checked still holds, and its bounds are kept */
  if :: P.action == PUT -> value = 1 :: else -> value = value + P.delta fi;
  for (i : 0 .. PARTS - 1) { part[i].stale = part[i].stale || (part[i].checks && P.action != NOTHING) }
  finish(COMMITTED)
}

active [PARTS] proctype Transaction() {
  atomic {
    me == 0 || part[me - 1].state != UNSENT;
    P.min = NO_MIN; P.max = NO_MAX; P.state = ABSENT;
    if
    :: P.checks = true
    :: P.checks = true; P.action = PUT
    :: P.action = PUT
    :: P.action = ADD; P.delta = -1; P.checks = true
    :: P.action = ADD; P.delta = -1
    :: P.action = ADD; P.delta = -1; P.min = 0
    :: P.action = ADD; P.delta = 1; P.max = 2
    fi
  }
end:
  do
  :: d_step { P.state == ABSENT || P.state == REVOKED -> admit(); skip }                  /* PEND or RESTAGE */
  :: d_step { P.state == STAGED -> P.expired = !P.expired }                               /* runs out, or is renewed */
  :: d_step { P.state == STAGED -> apply() }                                              /* COMMIT */
  :: d_step { P.state == REVOKED ->                                                       /* COMMIT, too late */
#ifdef BUG_COMMIT_IGNORES_STAGED_RIVALS
              if :: valid(me) -> P.state = STAGED :: else -> fail() fi;
#else
              admit();
#endif
              reach(REACH_COMMIT_IS_BUSY, P.state == REVOKED);
              reach(REACH_COMMIT_AFTER_REVOKED, P.state == STAGED);
              if :: P.state == STAGED -> apply() :: else fi }
  :: d_step { P.state >= ABSENT && P.state <= REVOKED -> finish(FAILED) }                 /* CANCEL */
  od
}
