/* A group of three voters moves among five nodes, one swap at a time. Then the power fails. At most one of its present
 * members comes back with a bad disk, but any number of the others do, and any nodes may stay off. No cold start may go
 * on in a former configuration.
 *
 * Only configurations are modelled. recovery.pml shows that a cold start in the present one loses nothing, and
 * cold-start-order.pml has the directory itself, and majorities that were not rebooted.
 *
 * Deep: -DSWAPS=3
 */
#ifndef SWAPS
#define SWAPS 2
#endif

#define REACH_STARTS_WITH_AN_EMPTY_DISK    1
#define REACH_STARTS_WITH_TWO_OLD_DISKS    2
#define REACH_WAITS_FOR_A_LATER_MEMBER     3
#include "reach.h"

#define bit(x)    (1 << (x))
#define has(s, x) (((s) >> (x)) & 1)
#define count(s)  (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4))

byte voters[SWAPS + 1], present;
byte knows[5];              /* the latest configuration on each disk */
byte placed, placements, dropped, unsettled, repeated, newcomers[5];   /* what the directory has on record */
byte wiped, old, seen, awaited, tookPart, n, m, holders;

inline anyOf(set, node) {
  if
  :: has(set, 0) -> node = 0
  :: has(set, 1) -> node = 1
  :: has(set, 2) -> node = 2
  :: has(set, 3) -> node = 3
  :: has(set, 4) -> node = 4
  fi
}

inline place() {
  anyOf(placed, n); anyOf(~placed, m);
  placed = (placed & ~bit(n)) | bit(m);
  repeated = repeated | (dropped & bit(n));
  unsettled = (unsettled & ~bit(m)) | bit(n);
#ifdef BUG_ONLY_THE_LAST_DROPPED_IS_AWAITED
  unsettled = bit(n);
#endif
  newcomers[n] = 0; holders = bit(m) & ~dropped; dropped = dropped | bit(n);
  for (n : 0 .. 4) { newcomers[n] = (has(unsettled, n) -> newcomers[n] | holders : 0) }
  placements++; n = 0; m = 0; holders = 0
}

/* One swap towards the placement. A majority of the old voters records it, and so does the node that it adds. */
inline move() {
  anyOf(voters[present] & ~placed, n); anyOf(placed & ~voters[present], m);
  voters[present + 1] = (voters[present] & ~bit(n)) | bit(m);
  anyOf(voters[present], n);
  if
  :: holders = (voters[present] | bit(m)) & ~bit(n)
  :: holders = voters[present] | bit(m)
  fi;
  present++;
  for (n : 0 .. 4) { knows[n] = (has(holders, n) -> present : knows[n]) }
  n = 0; m = 0; holders = 0
}

inline learnFrom(nodes) {
  for (n : 0 .. 4) { seen = (has(nodes, n) && knows[n] > seen -> knows[n] : seen) }
}

init {
  bool byDirectory;
  atomic { voters[0] = 7; placed = 7 }
  do
  :: atomic { placements <= SWAPS -> place() }
  :: atomic { present < SWAPS && voters[present] != placed -> move() }
#ifdef BUG_SETTLED_TOO_SOON
  :: atomic { unsettled ->
#else
  :: atomic { unsettled && voters[present] == placed ->
#endif
       unsettled = 0; for (n : 0 .. 4) { newcomers[n] = 0 }; n = 0 }
  :: break
  od;

  /* The power fails. The order of the nodes does not matter, so each is dealt with in turn. */
  for (m : 0 .. 4) {
    atomic {
      if
      :: skip
      :: count((wiped | old | bit(m)) & voters[present]) <= 1 -> wiped = wiped | bit(m); knows[m] = 0
      :: count((wiped | old | bit(m)) & voters[present]) <= 1 && knows[m] > 0 ->
         old = old | bit(m); knows[m]--;
         do :: knows[m] > 0 -> knows[m]-- :: break od
      fi
    }
  }

  /* One node probes. It may wait for ever at any step, so only the nodes that it must hear from need to run. */
  atomic {
    anyOf(31, m); seen = knows[m]; m = 0;
#ifdef BUG_ONLY_A_KNOWN_LOSS_ASKS_THE_DIRECTORY
    byDirectory = (wiped != 0);
#else
    byDirectory = true;
#endif
    do
    :: awaited = voters[seen];
#ifndef BUG_NO_SEARCH
       if
       :: byDirectory ->
          tookPart = 0;
          for (n : 0 .. seen) { tookPart = tookPart | voters[n] }
          awaited = awaited | placed;
          holders = unsettled;   /* but none of those is added after one of its newcomers */
          for (n : 0 .. 4) { holders = ((newcomers[n] & voters[seen]) -> holders & ~bit(n) : holders) }
#ifndef BUG_DROPPED_NODE_NOT_AWAITED
          awaited = awaited | (holders & ~tookPart);
#endif
#ifndef BUG_RETURNED_NODE_NOT_AWAITED
          awaited = awaited | (holders & repeated)
#endif
       :: else
       fi;
#endif
       m = seen; learnFrom(awaited);
       reach(REACH_WAITS_FOR_A_LATER_MEMBER, seen > m && (awaited & ~voters[m]));
       if :: seen == m -> break :: else fi
    od;
    if
    :: count(wiped & voters[seen]) > 1   /* it refuses work */
    :: else ->
       reach(REACH_STARTS_WITH_AN_EMPTY_DISK, present > 0 && (wiped & voters[seen]));
       reach(REACH_STARTS_WITH_TWO_OLD_DISKS, count(old) > 1);
       assert(seen == present || voters[seen] == voters[present])
    fi
  }
}
