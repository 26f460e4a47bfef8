/* The directory's three voters move among five nodes, which join as it goes. At any time any node may be rebooted, with
 * its own disk, an old one or an empty one, so long as at most one present voter is bad. Any node may be silent. No
 * probe may confirm a member in a former configuration, though a timer offers the operator's true list all the while.
 *
 * Only configurations are modelled. former-members.pml has the other groups, which ask the directory.
 *
 * Deep: -DSWAPS=3
 */
#ifndef SWAPS
#define SWAPS 2
#endif

#define REACH_STARTS_BY_ITSELF_AFTER_A_MOVE 1
#define REACH_STARTS_BY_AN_ORDER            2
#define REACH_LIST_IS_REFUSED               3
#define REACH_A_HOLDER_SHOWS_A_MOVE         4
#include "reach.h"

#define bit(x)    (1 << (x))
#define has(s, x) (((s) >> (x)) & 1)
#define count(s)  (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4))

byte voters[SWAPS + 1], nodes[SWAPS + 1], present;   /* nodes: all that the catalog lists in each configuration */
byte knows[5];                                       /* the latest configuration on each disk */
byte confirmed, bad, ordered;                        /* a bad disk that is confirmed is below its floor */
byte seen, heard, n, m;

#ifdef BUG_BELOW_ITS_FLOOR_IS_INTACT
#define intact confirmed
#else
#define intact (confirmed & ~bad)
#endif
#define isLed (count(voters[present] & confirmed & ~bad) >= 2)

inline anyOf(set, node) {
  if
  :: has(set, 0) -> node = 0
  :: has(set, 1) -> node = 1
  :: has(set, 2) -> node = 2
  :: has(set, 3) -> node = 3
  :: has(set, 4) -> node = 4
  fi
}

/* One swap. A majority of the old voters records it, and so does the node that it adds, which has caught up. */
inline move() {
  anyOf(voters[present], n); anyOf(~voters[present], m);
  voters[present + 1] = (voters[present] & ~bit(n)) | bit(m);
  nodes[present + 1] = nodes[present] | bit(m);
  heard = voters[present] & confirmed & ~bad;
  if :: count(heard) == 3 -> anyOf(heard, n); heard = heard & ~bit(n) :: skip fi;
  present++; confirmed = confirmed | bit(m); bad = bad & ~bit(m);
  for (n : 0 .. 4) { knows[n] = (has(heard | bit(m), n) -> present : knows[n]) }
}

inline reboot() {
  anyOf(nodes[present], m);
  confirmed = confirmed & ~bit(m);
  if
  :: skip
  :: knows[m] > 0 && count((bad | bit(m)) & voters[present]) <= 1 ->
     bad = bad | bit(m); knows[m]--;
     do :: knows[m] > 0 -> knows[m]-- :: break od
  fi
}

/* A probe waits for every voter of the latest configuration that it has heard of. */
inline hearTheVoters() {
  do
  :: heard = heard | voters[seen];
     for (n : 0 .. 4) { seen = (has(heard, n) && knows[n] > seen -> knows[n] : seen) }
     if :: (voters[seen] & ~heard) == 0 -> break :: else fi
  od
}

inline confirm() {
  assert(voters[seen] == voters[present]);
  confirmed = confirmed | (bit(m) & voters[seen])
}

inline takeAnOrder() {
  if
#ifndef BUG_LIST_IS_NOT_CHECKED
  :: nodes[seen] != nodes[present] -> reach(REACH_LIST_IS_REFUSED, true)
#endif
  :: else ->
#ifdef BUG_A_LISTED_NODE_MAY_BE_SILENT
     anyOf(31, n); heard = heard | (nodes[seen] & ~bit(n));
#elif !defined(BUG_HOLDERS_ARE_NOT_HEARD)
     heard = heard | nodes[seen];
#endif
     reach(REACH_A_HOLDER_SHOWS_A_MOVE, voters[seen] != voters[present]);
     hearTheVoters();
     reach(REACH_STARTS_BY_AN_ORDER, present > 0 && has(voters[seen], m));
#ifdef BUG_ORDER_IS_KEPT_ON_DISK
     ordered = ordered | bit(m);
#endif
     confirm()
  fi
}

inline probe() {
  anyOf(nodes[present] & ~confirmed, m); seen = knows[m];
  hearTheVoters();
  if
  :: count(voters[seen] & intact) >= 2 || has(ordered, m) ->
     reach(REACH_STARTS_BY_ITSELF_AFTER_A_MOVE, present > 0);
     confirm()
#ifdef BUG_NO_ORDER_IS_NEEDED
  :: confirm()
#endif
  :: else -> takeAnOrder()
  fi
}

/* A leader confirms a voter, or brings one that is confirmed up to date. */
inline lead() {
  anyOf(voters[present], m);
  if
  :: has(confirmed, m) -> knows[m] = present; bad = bad & ~bit(m)
  :: else -> confirmed = confirmed | bit(m)
  fi
}

init {
  atomic { voters[0] = 7; confirmed = 7; if :: nodes[0] = 7 :: nodes[0] = 15 :: nodes[0] = 31 fi }
  do
  :: atomic {
       if
       :: isLed && present < SWAPS -> move()
       :: isLed -> lead()
       :: (nodes[present] & ~confirmed) -> probe()
       :: true -> reboot()
       fi;
       seen = 0; heard = 0; n = 0; m = 0
     }
  od
}
