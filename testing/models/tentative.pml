/* Tentative reads of one key: from the leader's memory, from a waiting or staged write, or from a deposed leader.
 *
 * The leader decides ahead of its log. An election keeps what had committed, and perhaps the round in flight. Each
 * transaction reads the key once, and then writes it, gives up, or has an add refused. Any hold may run out, and any
 * staged part may be cancelled. A value is identified by the transaction that wrote it.
 *
 * Deep: -DTERMS=3
 */
#define N 3
#ifndef TERMS
#define TERMS 2
#endif

#define REACH_PIPELINED            1
#define REACH_READ_UNCOMMITTED     2
#define REACH_STALE_AFTER_CANCEL   3
#define REACH_LANDS_UNDER_NEW_TERM 4
#define REACH_GIVES_UP             5
#define REACH_REFUSED_FOR_GOOD     6
#include "reach.h"

#define ABSENT    0
#define STAGED    1
#define REVOKED   2
#define OVERTAKEN 3
#define COMMITTED 4
#define FAILED    5   /* refused as stale, or dropped */
#define SOLD_OUT  6   /* refused for an add that passes its bound */

#define NOBODY N      /* the writer of the key's first value */

typedef Copy { byte writer = NOBODY, revision = 1, part[N] }
Copy led, flying, logged;   /* the leader's memory, the round in flight, and the committed log */
byte term = 1;
byte deposedWriter = NOBODY, deposedRevision = 1;   /* what the last leader had seen committed */

/* Provisional revisions are 10 and above. Only the leader's memory has them. */
byte issued, ofState, ofStaged[N];
#define provisional(r) ((r) >= 10)

#define UNREAD   0
#define WRITES   1
#define GIVES_UP 2
#define ADDS     3   /* in the same part as its check; the add is always out of bounds */
#define DONE     4
byte plan[N], saw[N], check[N];
bool wasTrue[N];   /* whether what it saw was the committed value at some moment since its read */
byte stagedIn[N];

hidden byte i, holder;
#define me _pid

inline copy(from, to) {
  to.writer = from.writer; to.revision = from.revision;
  for (i : 0 .. N - 1) { to.part[i] = from.part[i] }
}

inline findHolder() {
  holder = NOBODY;
  for (i : 0 .. N - 1) { if :: led.part[i] == STAGED -> holder = i :: else fi }
}

inline issue(name, by) {
  if
  :: name == 0 ->
#if defined(BUG_NUMBER_LACKS_THE_TERM)
     name = 10 + issued;
#elif defined(BUG_NAMED_BY_ID)
     name = 10 + by / 2;   /* 0 and 1 are two contents under one ID, of which only one lands */
#else
     name = 10 * term + issued;
#endif
     issued++
  :: else
  fi
}

inline readCommittedOrDecided() {
  saw[me] = led.writer;
#ifdef BUG_UNCOMMITTED_REVISION_IS_SHOWN
  check[me] = led.revision
#else
  if
  :: led.revision <= logged.revision -> check[me] = led.revision
  :: else -> issue(ofState, led.writer); check[me] = ofState
  fi
#endif
}

#define awaitsStaged (holder != NOBODY && provisional(check[me]) && ofStaged[holder] == check[me])
#define waits(p)     (plan[p] == WRITES && led.part[p] == ABSENT)
#define awaitsNext   (provisional(check[me]) && waits(saw[me]) && ofStaged[saw[me]] == check[me])
#define passes       (check[me] == led.revision || (provisional(check[me]) && check[me] == ofState))

/* A rival's commit overtakes every revoked part, since all of them write the key. */
inline commit() {
  assert(saw[me] == led.writer);   /* no update is lost, and nothing rests on a write that did not commit */
  reach(REACH_PIPELINED, provisional(check[me]) && saw[saw[me]] != NOBODY && provisional(check[saw[me]]));
  reach(REACH_LANDS_UNDER_NEW_TERM, provisional(check[me]) && stagedIn[me] < term);
  for (i : 0 .. N - 1) { if :: led.part[i] == REVOKED -> led.part[i] = OVERTAKEN :: else fi }
  led.part[me] = COMMITTED; led.writer = me; led.revision++;
#ifdef BUG_NUMBER_OUTLIVES_ITS_WRITE
  if :: ofStaged[me] != 0 -> ofState = ofStaged[me] :: else fi
#else
  ofState = ofStaged[me]
#endif
}

inline pend() {
  findHolder();
  if
  :: !passes && !awaitsStaged && !awaitsNext ->
     reach(REACH_STALE_AFTER_CANCEL, provisional(check[me]) && led.part[saw[me]] == FAILED);
     led.part[me] = FAILED
#ifdef BUG_REFUSED_ON_A_STAGED_VALUE
  :: awaitsStaged && plan[me] == ADDS -> led.part[me] = SOLD_OUT
#endif
#ifdef BUG_STAGED_AFTER_REVOKING_ITS_WRITER
  :: awaitsStaged && plan[me] == WRITES -> led.part[holder] = REVOKED; led.part[me] = STAGED
#endif
#ifdef BUG_PASSES_THE_PART_IT_FOLLOWS
  :: awaitsNext && plan[me] == WRITES && holder == NOBODY -> led.part[me] = STAGED
#endif
  :: passes && plan[me] == ADDS -> led.part[me] = SOLD_OUT
  :: passes && plan[me] == WRITES && holder == NOBODY -> led.part[me] = STAGED; stagedIn[me] = term
  :: else
  fi
}

inline restage() {
  findHolder();
  if
#ifdef BUG_RESTAGE_CHECKS_THE_NUMBER
  :: led.part[me] == OVERTAKEN || !passes ->
#else
  :: led.part[me] == OVERTAKEN || (!provisional(check[me]) && !passes) ->
#endif
     assert(saw[me] != led.writer);   /* only a rival's commit can make a partial */
     led.part[me] = FAILED
  :: else -> if :: holder == NOBODY -> led.part[me] = STAGED :: else fi
  fi
}

/* An up-to-date read confirms the one key that it saw. */
inline giveUp() {
#ifdef BUG_GIVING_UP_IS_NOT_CONFIRMED
  if :: !provisional(check[me]) -> assert(wasTrue[me]) :: else fi;
#else
  if :: check[me] == logged.revision -> assert(wasTrue[me]); reach(REACH_GIVES_UP, true) :: else fi;
#endif
  plan[me] = DONE; saw[me] = 0; check[me] = 0; wasTrue[me] = false
}

#define wasStagedDurably (logged.part[me] >= STAGED && logged.part[me] <= OVERTAKEN)
#ifdef BUG_NAMED_BY_ID
#define hasTheId (me == 2 || (led.part[1 - me] != COMMITTED))
#else
#define hasTheId true
#endif

active [N] proctype Transaction() {
  atomic {
    me == 0 || plan[me - 1] != UNREAD;
    if :: plan[me] = WRITES :: me == N - 1 -> plan[me] = GIVES_UP :: me == N - 1 -> plan[me] = ADDS fi;
    if
    :: d_step { readCommittedOrDecided(); reach(REACH_READ_UNCOMMITTED, provisional(check[me])) }
    :: d_step { findHolder();
                if
                :: holder != NOBODY -> issue(ofStaged[holder], holder); saw[me] = holder; check[me] = ofStaged[holder]
                :: else -> readCommittedOrDecided()
                fi }
    :: d_step { me > 0 && waits(me - 1) ->
                issue(ofStaged[me - 1], (me - 1)); saw[me] = me - 1; check[me] = ofStaged[me - 1] }
    :: d_step { term > 1 -> saw[me] = deposedWriter; check[me] = deposedRevision }
    fi;
    wasTrue[me] = (saw[me] == logged.writer)
  }
end:
  do
  :: d_step { (plan[me] == WRITES || plan[me] == ADDS) && led.part[me] == ABSENT -> pend(); skip }
  :: d_step { led.part[me] == STAGED -> led.part[me] = REVOKED }                           /* its hold runs out */
  :: d_step { led.part[me] == REVOKED || led.part[me] == OVERTAKEN -> restage(); skip }
  :: d_step { led.part[me] == STAGED && wasStagedDurably && hasTheId -> commit(); skip }
  :: d_step { led.part[me] == STAGED -> led.part[me] = FAILED }                            /* CANCEL */
  :: d_step { plan[me] == GIVES_UP -> giveUp(); skip }
  :: d_step { logged.part[me] == SOLD_OUT && plan[me] != DONE ->
              assert(wasTrue[me]);   /* a final refusal rests on a value that had committed */
              reach(REACH_REFUSED_FOR_GOOD, provisional(check[me])); plan[me] = DONE }
  od
}

/* A round may carry a write and its replacement, and the first was the committed value in between. */
inline finishRound() {
  for (i : 0 .. N - 1) {
    wasTrue[i] = wasTrue[i] || (plan[i] != UNREAD && plan[i] != DONE && saw[i] != NOBODY
                                && flying.part[saw[i]] == COMMITTED && logged.part[saw[i]] != COMMITTED)
  }
  copy(flying, logged)
}

active proctype Group() {
end:
  do
  :: d_step { copy(led, flying); skip }
  :: d_step { finishRound(); skip }
  :: d_step { findHolder(); if :: holder != NOBODY -> issue(ofStaged[holder], holder) :: else fi }   /* another reader */
  :: d_step { term < TERMS ->
              deposedWriter = logged.writer; deposedRevision = logged.revision;
              copy(logged, flying); copy(logged, led);
              term++; issued = 0; ofState = 0;
              for (i : 0 .. N - 1) { ofStaged[i] = 0 }
              skip }
  od
}
