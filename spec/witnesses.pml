/* Five voters move to new nodes, and up to two miss each change. The power may fail at any time. A former five start
 * again if all that hold the change which ended them have bad disks, unless one of the others has outlived its lease.
 * With three bad disks that must be impossible, as long as at most two of them are those of present voters.
 *
 * Deep: -DSWAPS=3
 */
#ifndef SWAPS
#define SWAPS 2
#endif

#define REACH_A_WITNESS_LEAVES_IN_THE_END 1
#define REACH_BOTH_UNAWARE_ARE_REPLACED   2
#include "reach.h"

#define bit(x)    (1 << (x))
#define has(s, x) (((s) >> (x)) & 1)
#define count(s)  (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5) + has(s, 6) + has(s, 7))

byte voters, swaps;
byte former[SWAPS], missed[SWAPS];   /* each former five, and those of them that know of nothing later */
byte lacking;                        /* the voters whose logs lack the latest change */
byte away;                           /* the nodes whose leases have run out */
byte unaware, kept, saved;           /* the directory's record, and who has saved a catalog since */
byte everKept, among, n, k;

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
  k = 0
}

inline check() {
  for (k : 0 .. SWAPS - 1) {
    assert(count(missed[k]) < 2 || (missed[k] & away) || count(former[k] & ~missed[k] & voters) >= 3)
  }
  k = 0; n = 0
}

#ifdef BUG_RELEASED_AT_ONCE
#define MOST_UNAWARE 2
#else
#define MOST_UNAWARE 1
#endif

/* What the leader sees: a node that has left never holds the latest change. */
#define stillUnaware (unaware & (lacking | ~voters))
#define mayLeave     (count(stillUnaware) > 1 -> voters & ~kept : voters)

init {
  voters = 31;
end:
  do
  :: atomic { count(voters) == 5 && swaps < SWAPS ->   /* a new node gets its vote, from four of the six */
       lacking = 0;
       if :: anyOf(voters); lacking = bit(n) :: skip fi;
       if :: anyOf(voters); lacking = lacking | bit(n) :: skip fi;
       former[swaps] = voters; missed[swaps] = voters;
       voters = voters | bit(5 + swaps); swaps++;
       learn(voters & ~lacking);
#ifndef BUG_NO_WITNESSES
       if
       :: count(lacking) > 1 ->
#ifdef BUG_A_RECORD_REPLACES_THE_LAST
          kept = 0;
#endif
          unaware = (kept -> unaware | lacking : lacking); kept = kept | (voters & ~lacking); saved = 0;
          everKept = everKept | kept
       :: else
       fi;
#endif
       check() }
  :: atomic { count(voters) == 6 && mayLeave ->        /* one leaves */
       k = mayLeave; anyOf(k);
       voters = voters & ~bit(n); lacking = lacking & voters;
       reach(REACH_A_WITNESS_LEAVES_IN_THE_END, has(everKept, n));
       reach(REACH_BOTH_UNAWARE_ARE_REPLACED, kept && !away && !(unaware & voters));
       check() }
  :: atomic { (unaware & ~away) -> anyOf(unaware & ~away); away = away | bit(n); n = 0 }
  :: atomic { (unaware & ~saved) ->                    /* it hears the directory, which renews its lease */
       anyOf(unaware & ~saved); saved = saved | bit(n); away = away & ~bit(n); learn(bit(n)); check() }
  :: atomic { lacking -> anyOf(lacking); lacking = lacking & ~bit(n); learn(bit(n)); check() }
  :: atomic { kept && count(unaware & ~saved & ~away) <= MOST_UNAWARE -> kept = 0 }
  od
}
