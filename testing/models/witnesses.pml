/* Five voters move to new nodes, and up to two miss each change. The power may fail at any time. A former five start
 * again if all that hold the change which ended them have bad disks, and at most two of the five are empty or have
 * outlived their leases. With at most two restored disks, that takes a node which missed the change and has a lease.
 * It must be impossible as long as at most two bad disks are those of present voters, and no retired node starts with
 * its data. With two such nodes it must be impossible even if they are retired. short-lease.pml has the case of one.
 *
 * Deep: -DSWAPS=3
 */
#ifndef SWAPS
#define SWAPS 2
#endif

#define REACH_A_WITNESS_LEAVES_IN_THE_END 1
#define REACH_BOTH_UNAWARE_ARE_REPLACED   2
#define REACH_ONE_OF_FOUR_WITNESSES_LEAVES 3
#define REACH_A_DEAD_WITNESS_LEAVES_AFTER_ONE_HAS_CAUGHT_UP 4
#include "reach.h"

#define bit(x)    (1 << (x))
#define has(s, x) (((s) >> (x)) & 1)
#define count(s)  (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5) + has(s, 6) + has(s, 7))

byte voters, swaps;
byte former[SWAPS], missed[SWAPS];   /* each former five, and those of them whose logs show nothing later */
byte lacking;                        /* the voters whose logs lack the latest change */
byte away, retired;                  /* the nodes whose leases have run out, and those that are gone for good */
byte unaware, kept, saved;           /* the directory's record, and who has said that it has saved it */
bool isCurrent;                      /* whether that record is of the present move */
bool wasReleased, wasNarrowed;
byte among, n, k;

inline anyOf(set) {
  among = set;
  if
  :: has(among, 0) -> n = 0
  :: has(among, 1) -> n = 1
  :: has(among, 2) -> n = 2
  :: has(among, 3) -> n = 3
  :: has(among, 4) -> n = 4
  :: has(among, 5) -> n = 5
  :: has(among, 6) -> n = 6
  :: has(among, 7) -> n = 7
  fi;
  among = 0
}

inline learn(nodes) {
  for (k : 0 .. SWAPS - 1) { missed[k] = missed[k] & ~(nodes) }
  lacking = lacking & ~(nodes);
  k = 0
}

#define leased(k) (missed[k] & ~away)

inline check() {
  for (k : 0 .. SWAPS - 1) {
    assert((!(leased(k) & ~retired) && count(leased(k)) < 2) || count(former[k] & ~missed[k] & voters) >= 3)
  }
  k = 0; n = 0
}

#ifdef BUG_ONE_UNAWARE_NEEDS_NO_RECORD
#define needsNoRecord (count(lacking) <= 1)
#else
#define needsNoRecord (!lacking)
#endif

#ifdef BUG_A_RETURNED_NODE_IS_NO_WITNESS
#define keepsTheReturned true
#else
#define keepsTheReturned (!kept || !(unaware & voters & ~lacking & ~kept))
#endif

#define isRecorded (needsNoRecord || (isCurrent && !(lacking & ~unaware) && keepsTheReturned))

/* What the leader sees: a node that has left never holds the latest change. */
#define stillUnaware (unaware & (lacking | ~voters))

/* A node that has caught up is a witness at once. A new record says so only while some voter still lacks a change. */
#define witnesses (kept -> kept | (unaware & voters & ~lacking) : 0)

#ifdef BUG_ALL_MAY_LEAVE_BESIDE_ONE_UNAWARE
#define MOST_UNAWARE 1
#else
#define MOST_UNAWARE ((kept & ~voters) -> 0 : 1)
#endif

#ifdef BUG_NO_WITNESSES
#define mayLeave(x) true
#else
#define mayLeave(x) (!has(witnesses, x) || count(stillUnaware & ~bit(x)) <= MOST_UNAWARE)
#endif

#define leftAndCaughtUp (unaware & saved & ~voters)

#define waitedFor (unaware & ~saved & ~away)

#ifdef BUG_RELEASED_BESIDE_ONE_UNAWARE
#define mayRelease (count(waitedFor) <= 1)
#else
#define mayRelease (count(waitedFor) <= 1 && !(waitedFor & ~retired))
#endif

inline record(nodes) {
#ifdef BUG_A_RECORD_REPLACES_THE_LAST
  kept = 0;
#endif
  unaware = (kept -> unaware | nodes : nodes); kept = kept | (voters & ~nodes); saved = 0;
  isCurrent = true
}

init {
  voters = 31;
end:
  do
  :: atomic { count(voters) == 5 && swaps < SWAPS ->   /* a new node gets its vote, from four of the six */
       lacking = 0; isCurrent = false;
       /* The founders are alike at first. */
       if :: k = (swaps -> voters : bit(4)); anyOf(k); lacking = bit(n) :: skip fi;
       if :: k = (swaps -> voters : bit(3)); anyOf(k); lacking = lacking | bit(n) :: skip fi;
       /* The record may be made while it is a learner, of a node that has missed that change too. */
       if :: lacking -> anyOf(lacking); record(bit(n)) :: lacking -> record(lacking) :: skip fi;
       former[swaps] = voters; missed[swaps] = voters;
       voters = voters | bit(5 + swaps); swaps++;
       learn(voters & ~lacking);
       check() }
  :: atomic { count(voters) == 6 && !isRecorded -> record(lacking) }
  :: atomic { count(voters) == 6 && isRecorded ->      /* one leaves */
       anyOf(voters);
       if
       :: mayLeave(n) ->
          voters = voters & ~bit(n); lacking = lacking & voters;
          if :: has(unaware, n) -> retired = retired | bit(n) :: skip fi;
          reach(REACH_A_WITNESS_LEAVES_IN_THE_END, wasReleased && !has(unaware, n) && (unaware & voters & away));
          reach(REACH_BOTH_UNAWARE_ARE_REPLACED, kept && !away && count(unaware & ~voters) == 2);
          reach(REACH_A_DEAD_WITNESS_LEAVES_AFTER_ONE_HAS_CAUGHT_UP, wasNarrowed && has(kept & unaware & ~saved, n));
          reach(REACH_ONE_OF_FOUR_WITNESSES_LEAVES, has(kept, n) && (stillUnaware & ~bit(n)))
       :: else
       fi;
       check() }
  :: atomic { (unaware & ~away) -> anyOf(unaware & ~away); away = away | bit(n); n = 0 }
  :: atomic { (unaware & ~saved) ->   /* it renews its lease and says that it has the record, once its log is level */
       anyOf(unaware & ~saved); saved = saved | bit(n); away = away & ~bit(n);
#ifndef BUG_THE_CATALOG_ALONE_WILL_DO
       learn(bit(n));
#endif
       check() }
  :: atomic { lacking -> anyOf(lacking); learn(bit(n)); check() }
  :: atomic { kept && leftAndCaughtUp ->   /* it becomes a witness that has left, in what is otherwise the same record */
       anyOf(leftAndCaughtUp); unaware = unaware & ~bit(n);
#ifndef BUG_ONE_THAT_LEFT_UNAWARE_IS_FORGOTTEN
       kept = kept | bit(n);
#endif
       saved = saved & ~bit(n); n = 0;
#if REACH == REACH_A_DEAD_WITNESS_LEAVES_AFTER_ONE_HAS_CAUGHT_UP
       wasNarrowed = true
#endif
     }
  :: atomic { kept && mayRelease -> kept = 0; wasReleased = true }
  od
}
