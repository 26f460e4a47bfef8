/* Five voters gain a learner, which then gets a vote. Node 4 misses that, and perhaps node 3 does. Then voters leave as
 * the witnesses allow, and any disk is emptied or restored at any time, while at most two bad ones are those of present
 * voters and at most two are restored. A cold start of the former five must ask whenever no answer shows the vote.
 *
 * witnesses.pml has several moves and no time. This has one move, the dates of the leases, and the cold start's rule.
 *
 * Deep: -DEND=8
 */
#define RECORDED_AT 0
#define SHORT 1
#define LONG  3
#ifndef END
#define END 4
#endif

#define REACH_A_RETIRED_NODE_FREES_THE_WITNESSES_EARLY 1
#define REACH_ONLY_THE_SHORT_LEASE_MAKES_A_START_ASK   2
#define REACH_A_QUICK_START_WITH_TWO_EMPTY_DISKS_ASKS_NOTHING 3
#include "reach.h"

#define bit(x)    (1 << (x))
#define has(s, x) (((s) >> (x)) & 1)
#define count(s)  (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5))
#define FIVE    31
#define LEARNER 5

byte now, votesAt;
bool votes, isReleased, isRetired;
byte unaware, present = 63;
byte emptied, restored;
byte namesLearner;            /* the restored disks that were copied just before the vote, and not just before the record */
byte begunAt;                 /* the earliest that the last process with a bad disk can have begun */
bool isThreeLongDown;         /* node 3 has had no lease for as long as anyone remembers */
byte n, expired, doubted, away;

#define bad (emptied | restored)
#define leased ((now - RECORDED_AT > LONG) -> 0 : (isThreeLongDown -> bit(4) : unaware))

#ifdef BUG_A_RETIRED_NODE_FREES_THE_WITNESSES_AT_ONCE
#define hasWaited true
#else
#define hasWaited (now - RECORDED_AT > SHORT)
#endif

#ifdef BUG_ONLY_THE_EMPTY_NODES_DATE_THE_START
#define datesTheStart(x) has(emptied & FIVE, x)
#else
#define datesTheStart(x) true
#endif

#ifdef BUG_AN_EMPTY_LEARNER_DOES_NOT_COUNT
#define hasLostALearner false
#else
#define hasLostALearner (namesLearner && has(emptied, LEARNER))
#endif

#ifdef BUG_NO_START_DOUBTS_OLD_DISKS
#define oneMore 0
#else
#define oneMore (doubted >= 2)
#endif

/* The latest date that a disk which lacks the vote can show. */
#define dateOf(x) (has(namesLearner, x) -> votesAt : RECORDED_AT)
#define lost count(emptied & FIVE)
#define asks (lost > 2 || (lost > 0 && away > 0 && lost + away > 2))
#define showsNoVote (!(FIVE & ~unaware & ~bad) && (!namesLearner || has(bad, LEARNER)))

inline anyNode() { if :: n = 0 :: n = 1 :: n = 2 :: n = 3 :: n = 4 :: n = LEARNER fi }

inline coldStart() {
  for (n : 0 .. 4) {
    if
    :: has(emptied, n)
    :: else ->
       if
       :: now - dateOf(n) > LONG || (n == 3 && isThreeLongDown) -> expired++
       :: else -> doubted = doubted + ((hasLostALearner || begunAt > dateOf(n) + SHORT) && has(restored, n))
       fi
    fi
  }
  away = expired + oneMore;
  assert(!votes || !showsNoVote || asks);
  reach(REACH_ONLY_THE_SHORT_LEASE_MAKES_A_START_ASK, votes && showsNoVote && lost == 2 && away == 1 && doubted >= 2);
  reach(REACH_A_QUICK_START_WITH_TWO_EMPTY_DISKS_ASKS_NOTHING, lost == 2 && !asks);
  n = 0; expired = 0; doubted = 0; away = 0
}

init {
  if
  :: unaware = bit(4)
  :: unaware = bit(3) | bit(4)
  :: unaware = bit(3) | bit(4); isThreeLongDown = true
  fi;
end:
  do
  :: atomic { now < END -> now++; coldStart() }
  :: atomic { !votes -> votes = true; votesAt = now }
  :: atomic { votes ->   /* a node leaves, and another takes its place */
       anyNode();
       if
       :: has(unaware, n) || isReleased || count(present & FIVE & ~unaware & ~bit(n)) >= 3 -> present = present & ~bit(n)
       :: else
       fi;
       n = 0 }
  :: atomic { !has(present, 4) && !isRetired -> isRetired = true }
  :: atomic { !isReleased && (!leased || (leased == bit(4) && isRetired && hasWaited)) ->
       isReleased = true;
       reach(REACH_A_RETIRED_NODE_FREES_THE_WITNESSES_EARLY, leased) }
  :: atomic { votes ->
       anyNode();
       if
       :: !has(bad | unaware, n) && count((bad | bit(n)) & present) <= 2 ->
          if
          :: emptied = emptied | bit(n)
          :: count(restored) < 2 -> restored = restored | bit(n)
          :: count(restored) < 2 && n != LEARNER -> restored = restored | bit(n); namesLearner = namesLearner | bit(n)
          fi;
          begunAt = (datesTheStart(n) -> now : begunAt)
       :: else
       fi;
       coldStart() }
  od
}
