/* Blind writes that are staged behind a holder: is there still one serial order of all that landed? (rule 11)
 *
 * Three transactions each use one key in each of two collections. As in serial.pml there is no coordinator, only what
 * any number of them can cause. LAST and COMMIT may arrive at any time once they could have been sent, a hold may run
 * out at any time, and an election makes a leader forget all that is not in its log.
 *
 * Deep: -DEVERY_KIND
 */
#define REACH_THREE_SHARE_A_KEY      1
#define REACH_COMMIT_WAITS           2
#define REACH_BEHIND_A_READER        3
#define REACH_LANDS_AFTER_ITS_HOLDER_IS_DROPPED 4
#define REACH_ALL_COMMIT             5
#include "reach.h"

#define N 3
#define PARTS 6   /* part p belongs to transaction p / 2, and to collection p % 2 */

#define ABSENT    0
#define STAGED    1
#define REVOKED   2
#define OVERTAKEN 3
#define COMMITTED 4
#define FAILED    5   /* refused or dropped */

#define PUT    0
#define UPDATE 1      /* checks and puts */
#define CHECK  2

/* In the log. */
byte kind[PARTS], state[PARTS];
byte ahead[PARTS];    /* the parts that it was staged behind, as bits */
byte writer[2];       /* the part that last wrote the key, plus 1 */
bool commitWaits[PARTS];

/* Only in the leader's memory. */
bool last[PARTS], committing[PARTS];

byte saw[PARTS];      /* the writer that it read */
bool everStaged[PARTS];
byte before[N];       /* the transactions that must precede each in the serial order, as bits */
byte begun;

hidden byte q, t, blocked, holders;

#define bit(n)        (1 << (n))
#define sibling(p)    (p + 1 - 2 * (p % 2))
#define rival(p)      (q != p && q % 2 == p % 2 && (kind[p] != CHECK || kind[q] != CHECK))
#define isOpen(p)     (state[p] >= STAGED && state[p] <= OVERTAKEN)
#define hasEnded(t)   (state[2 * t] >= COMMITTED && state[2 * t + 1] >= COMMITTED)
#define stale(p)      (kind[p] != PUT && saw[p] != writer[p % 2])

#if defined(BUG_BEHIND_ANY_HOLDER)
#define mayGoBehind(p, q) (state[p] == ABSENT && kind[p] == PUT && kind[q] != CHECK)
#elif defined(BUG_A_CHECK_GOES_BEHIND)
#define mayGoBehind(p, q) (state[p] == ABSENT && kind[q] != CHECK && last[q])
#elif defined(BUG_RESTAGED_BEHIND)
#define mayGoBehind(p, q) (kind[p] == PUT && kind[q] != CHECK && last[q])
#elif defined(BUG_READER_GOES_BEHIND_ITS_WRITER)   /* as soon as the writer's COMMIT has arrived, to save its round */
#define mayGoBehind(p, q) (state[p] == ABSENT && kind[q] != CHECK && ((kind[p] == PUT && last[q]) || (follows(p) && saw[p] == q + 1)))
#define follows(p)        (kind[p] == UPDATE && saw[p] > 0 && committing[saw[p] - 1])
#else
#define mayGoBehind(p, q) (state[p] == ABSENT && kind[p] == PUT && kind[q] != CHECK && last[q])
#endif
#ifndef BUG_READER_GOES_BEHIND_ITS_WRITER
#define follows(p) false
#endif

inline release(p, to) {
  state[p] = to; ahead[p] = 0; committing[p] = false; commitWaits[p] = false;
  last[p] = last[p] && to < COMMITTED;
  for (q : 0 .. PARTS - 1) { ahead[q] = ahead[q] & ~bit(p) }
}

/* PEND or RESTAGE. Only the latest holder is looked at, which is the one that no other is behind. */
inline admit(p) {
  holders = 0; blocked = 0;
  for (q : 0 .. PARTS - 1) { if :: rival(p) && state[q] == STAGED -> holders = holders | bit(q); blocked = blocked | ahead[q] :: else fi }
  t = blocked; blocked = false;
  for (q : 0 .. PARTS - 1) { blocked = blocked || ((holders & ~t & bit(q)) && !mayGoBehind(p, q)) }
  if
  :: state[p] == OVERTAKEN || (stale(p) && !follows(p)) -> release(p, FAILED)
  :: else -> if :: !blocked -> state[p] = STAGED; ahead[p] = holders; everStaged[p] = true :: else fi
  fi;
  reach(REACH_THREE_SHARE_A_KEY, state[0] == STAGED && state[2] == STAGED && state[4] == STAGED && kind[0] == PUT);
  reach(REACH_BEHIND_A_READER, ahead[p] == bit(2) && kind[2] == UPDATE)
}

inline commit(p) {
  assert(!stale(p));
  for (q : 0 .. PARTS - 1) {
    if
    :: rival(p) && state[q] == REVOKED -> state[q] = OVERTAKEN
    :: rival(p) && state[q] == COMMITTED -> before[p / 2] = before[p / 2] | bit(q / 2)
    :: else
    fi
  }
  if :: kind[p] != CHECK -> writer[p % 2] = p + 1 :: else fi;
  release(p, COMMITTED)
}

#ifdef BUG_COMMITS_OUT_OF_ORDER
#define mayCommit(p) true
#else
#define mayCommit(p) (ahead[p] == 0)
#endif
#ifdef BUG_REVOKED_WHILE_ITS_COMMIT_WAITS
#define mayRevoke(p) true
#else
#define mayRevoke(p) (!committing[p])
#endif
#ifdef BUG_LAST_BEFORE_THE_OTHERS_ARE_STAGED
#define mayBeToldLast(p) true
#else
#define mayBeToldLast(p) everStaged[sibling(p)]
#endif

proctype Part(byte p) {
end:
  do
  :: d_step { state[p] == ABSENT ->                                            /* its client reads, and PEND arrives */
       if
       :: !(begun & bit(p / 2)) ->
          begun = begun | bit(p / 2);
          for (t : 0 .. N - 1) { if :: hasEnded(t) -> before[p / 2] = before[p / 2] | bit(t) :: else fi }
       :: else
       fi;
       saw[p] = (kind[p] == PUT -> 0 : writer[p % 2]);
#ifdef BUG_READER_GOES_BEHIND_ITS_WRITER
       for (q : 0 .. PARTS - 1) { if :: rival(p) && kind[p] == UPDATE && kind[q] != CHECK && committing[q] -> saw[p] = q + 1 :: else fi }
#endif
       admit(p);
       if :: state[p] == ABSENT -> saw[p] = 0 :: else fi }
  :: d_step { state[p] <= STAGED && !last[p] && mayBeToldLast(p) -> last[p] = true }
  :: d_step { state[p] == STAGED && mayRevoke(p) ->                            /* its hold runs out */
       assert(!committing[p] && !commitWaits[p]);   /* promise 6: its COMMIT came in time */
       release(p, REVOKED); skip }
  :: d_step { state[p] == REVOKED || state[p] == OVERTAKEN -> admit(p); skip } /* RESTAGE, or COMMIT */
  :: d_step { state[p] == STAGED && everStaged[sibling(p)] && !committing[p] ->  /* COMMIT arrives */
       committing[p] = true; last[p] = true;
       reach(REACH_COMMIT_WAITS, ahead[p] != 0) }
  :: d_step { committing[p] && ahead[p] != 0 && !commitWaits[p] -> commitWaits[p] = true }   /* its round ends */
  :: d_step { committing[p] && mayCommit(p) ->
#ifdef BUG_READER_GOES_BEHIND_ITS_WRITER   /* the best that it can do is to drop the reader with its writer */
       if :: stale(p) -> release(p, FAILED) :: else -> commit(p) fi;
#else
       commit(p);
#endif
       skip }
  :: d_step { isOpen(p) && !committing[p] && (state[sibling(p)] == FAILED || state[sibling(p)] == ABSENT) ->
       reach(REACH_LANDS_AFTER_ITS_HOLDER_IS_DROPPED, p == 0 && committing[2] && ahead[2] == bit(0));
       if :: state[sibling(p)] == ABSENT -> state[sibling(p)] = FAILED; last[sibling(p)] = false :: else fi;
       release(p, FAILED); skip }                                              /* CANCEL */
  od
}

proctype Election(byte c) {
end:
  do
  :: d_step {
       for (q : 0 .. PARTS - 1) {
         if
         :: q % 2 == c ->
#ifdef BUG_A_WAITING_COMMIT_IS_FORGOTTEN
            last[q] = false; committing[q] = false;
#else
            last[q] = commitWaits[q]; committing[q] = commitWaits[q];
#endif
#ifdef BUG_ORDER_IS_NOT_LOGGED
            ahead[q] = 0
#endif
         :: else
         fi
       }
       skip }
  od
}

inline parts(n, first, second) { kind[2 * n] = first; kind[2 * n + 1] = second }

init {
  byte p;
  atomic {
#ifdef EVERY_KIND
    select(p : PUT .. CHECK); kind[1] = p; select(p : PUT .. CHECK); kind[2] = p; select(p : PUT .. CHECK); kind[3] = p;
    select(p : PUT .. CHECK); kind[4] = p; select(p : PUT .. CHECK); kind[5] = p;
#else
    if
    :: parts(0, PUT, PUT); parts(1, PUT, PUT); parts(2, PUT, PUT)
    :: parts(0, PUT, CHECK); parts(1, UPDATE, PUT); parts(2, PUT, UPDATE)
    fi;
#endif
    for (p : 0 .. PARTS - 1) { run Part(p) }
    run Election(0); run Election(1); p = 0
  }
  hasEnded(0) && hasEnded(1) && hasEnded(2);
  d_step {
    for (p : 0 .. N - 1) { for (t : 0 .. N - 1) { if :: before[t] & bit(p) -> before[t] = before[t] | before[p] :: else fi } }
    for (t : 0 .. N - 1) { assert(!(before[t] & bit(t))) }
    /* Nothing that landed rests on a write that did not. */
    for (p : 0 .. PARTS - 1) { assert(saw[p] == 0 || state[sibling(p)] != COMMITTED || state[saw[p] - 1] == COMMITTED) }
    reach(REACH_ALL_COMMIT, state[0] + state[1] + state[2] + state[3] + state[4] + state[5] == PARTS * COMMITTED)
  }
}
