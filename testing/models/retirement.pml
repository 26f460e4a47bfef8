/* What a group's former members may forget. It has three voters, or four during a move, so it can survive one bad disk.
 * Its members change one at a time, and a node that has left may be placed again, or be let go and emptied.
 *
 * Raft is taken as given: the committed configurations form one chain, and a log is named by the last of them in it.
 * Any member may lag for ever. After every step the power fails in thought, and a cold start is tried from each node.
 *
 * Deep: -DCHANGES=4
 */
#ifndef CHANGES
#define CHANGES 3
#endif
#define N 4

#define REACH_RETURNS_AFTER_RETIRING    1
#define REACH_LET_GO                    2
#define REACH_ABANDONED_CHANGE_IS_FORGOTTEN 3
#include "reach.h"

#define bit(x)    (1 << (x))
#define has(s, x) (((s) >> (x)) & 1)
#define count(s)  (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define NOBODY    N

byte voters[CHANGES + 1], top;

/* Each disk. `known` is the last configuration that its log shows to be committed. */
byte log[N], known[N], removal[N];
bool blank[N];
byte retired[N];   /* 0, or one of these */
#define RETIRED          1
#define RETIRED_UNPLACED 2   /* a peer's question started it, before it had heard of any placement here */

/* Each node. `sure` is lost with its run. */
byte floor[N], placements[N];
bool sure[N], wanted[N], gone[N];

/* This node's log ends in a change that was never committed, at a higher index than any that was. */
byte abandoner = NOBODY;

/* The one bad disk, and a copy of it from some earlier time. The founders are interchangeable. */
byte frail, oldLog, oldKnown, oldRemoval;
byte oldRetired;
bool oldBlank = true, spoiled;

hidden byte i, j, round, asked, answering, lost, committed, best, recording;

#define reports(n) max(known[n], removal[n])
#define isVoter(n) has(voters[top], n)

inline dropCopy(n) { log[n] = 0; known[n] = 0; blank[n] = true; abandoner = (abandoner == n -> NOBODY : abandoner) }

/* Each entry says that the configuration before it is committed. */
inline catchUp(n) {
  log[n] = top; known[n] = max(known[n], (top > 0 -> top - 1 : 0)); blank[n] = false;
  abandoner = (abandoner == n -> NOBODY : abandoner)
}

inline placeAgain(n) {
  retired[n] = false; sure[n] = false;
#ifdef BUG_RETURNING_MEMBER_FORGETS_ITS_REMOVAL
  removal[n] = 0
#endif
}

/* ---- A cold start ---- */

inline hear() {
  committed = 0; best = 0; lost = 0;
  for (i : 0 .. N - 1) {
    if
    :: has(answering, i) ->
       committed = max(committed, reports(i)); best = max(best, log[i]); lost = lost | (blank[i] -> bit(i) : 0)
    :: else
    fi
  }
}

#define mostLost(s) (2 * count((s) & lost) >= count(s))

/* Only the members of the configurations that it hears of answer. If it may go on, it has every committed entry. */
inline coldStartFrom(n) {
  answering = bit(n);
  for (round : 0 .. CHANGES) {
    hear();
    asked = voters[committed];
    for (i : 0 .. N - 1) { asked = asked | (has(answering, i) && log[i] > committed -> voters[log[i]] : 0) }
    for (i : 0 .. N - 1) { answering = answering | (has(asked, i) && !gone[i] -> bit(i) : 0) }
  }
  hear();
  assert((asked & ~answering) || mostLost(voters[committed]) || best < committed || best == top)
}

/* Every node answers, and a node that was let go is empty. The group must go on. */
inline coldStartOfAll() {
  answering = bit(N) - 1; hear();
  assert(!mostLost(voters[committed]));
  for (i : 0 .. N - 1) { assert(log[i] <= committed || !mostLost(voters[log[i]])) }
  if
  :: abandoner != NOBODY ->
#ifndef BUG_ABANDONED_CHANGE_COUNTS
     reach(REACH_ABANDONED_CHANGE_IS_FORGOTTEN, mostLost(voters[log[abandoner]]));
     assert(best > log[abandoner] || !mostLost(voters[log[abandoner]]))
#else
     assert(!mostLost(voters[log[abandoner]]))
#endif
  :: else
  fi
}

/* A retired member that this does not hold of starts again, and so shows in its node's status. */
#ifdef BUG_OLD_RETIREMENT_IS_BELIEVED
#define staysRetired(n) (retired[n] && !wanted[n])
#elif defined(BUG_RETIREMENT_BEFORE_THE_FIRST_PLACEMENT_IS_FINAL)
#define staysRetired(n) (retired[n] && !wanted[n] && (sure[n] || placements[n] < 2))
#else
#define staysRetired(n) (retired[n] && !wanted[n] && (sure[n] || placements[n] < (retired[n] == RETIRED -> 2 : 1)))
#endif

inline check() {
  for (j : 0 .. N - 1) {
    assert(!(isVoter(j) && staysRetired(j)));
    if :: !gone[j] -> coldStartFrom(j) :: else fi
  }
  coldStartOfAll()
}

/* ---- Steps ---- */

#define step(action) d_step { action; x = 0; y = 0 }

/* The nodes in `y` acknowledge the change. One that is added has caught up first. */
inline change(next) {
  if
  :: top < CHANGES && (y & ~(next)) == 0 && 2 * count(y) > count(next) && (!has(next, x) || has(y, x)) ->
     asked = next; top++; voters[top] = asked; wanted[x] = false;
     for (i : 0 .. N - 1) {
       if
       :: has(y, i) -> reach(REACH_RETURNS_AFTER_RETIRING, i == x && removal[i]); retired[i] = false; catchUp(i)
       :: else
       fi
     }
  :: else
  fi
}

/* Node `x` hears from node `y`. Its floor is later than all that it has forgotten. */
#ifdef BUG_RETIRES_ON_A_STALE_WORD
#define isRecent true
#else
#define isRecent (known[y] >= floor[x])
#endif
inline retire() {
  if
  :: !retired[x] && !wanted[x] && !gone[x] && !blank[y] && has(voters[known[y]], y) && !has(voters[known[y]], x) &&
     known[y] >= max(log[x], reports(x)) && (isRecent || !blank[x]) ->
     removal[x] = known[y]; retired[x] = (placements[x] -> RETIRED : RETIRED_UNPLACED); sure[x] = isRecent; dropCopy(x)
  :: else
  fi
}

inline letGo() {
  recording = 0;
  for (i : 0 .. N - 1) { recording = recording + (isVoter(i) && known[i] == top) }
  if
#ifdef BUG_LET_GO_ON_ONE_DISKS_RECORD
  :: recording > 0 ->
#else
  :: 2 * recording > count(voters[top]) ->
#endif
     reach(REACH_LET_GO, placements[x] > 0); gone[x] = true; removal[x] = 0; retired[x] = false; sure[x] = false;
     floor[x] = 0; placements[x] = 0; dropCopy(x)
  :: else
  fi
}

/* The first copy is an empty disk. */
inline restore(n) {
  spoiled = true; floor[n] = top; sure[n] = false; dropCopy(n);
  log[n] = oldLog; known[n] = oldKnown; removal[n] = oldRemoval; blank[n] = oldBlank; retired[n] = oldRetired;
  oldLog = 0; oldKnown = 0; oldRemoval = 0; oldBlank = true; oldRetired = false
}

active proctype Group() {
  byte x, y;
  if :: frail = 0 :: frail = 3 fi;
  d_step { voters[0] = 7; for (i : 0 .. N - 1) { blank[i] = i > 2; placements[i] = i <= 2 }; skip }
end:
  do
  :: step(check())
  :: atomic {
       select(x : 0 .. N - 1);
       if
       :: !isVoter(x) && !wanted[x] && !gone[x] && top < CHANGES && count(voters[top]) == 3 ->
          step(wanted[x] = true; placements[x] = (placements[x] -> 2 : 1); floor[x] = top; placeAgain(x))
       :: retired[x] && !gone[x] && !staysRetired(x) -> step(placeAgain(x))
       :: wanted[x] && count(voters[top]) == 3 -> select(y : 0 .. bit(N) - 1); skip; step(change(voters[top] | bit(x)))
       :: isVoter(x) && count(voters[top]) == 4 -> select(y : 0 .. bit(N) - 1); skip; step(change(voters[top] & ~bit(x)))
       :: isVoter(x) && !retired[x] -> step(catchUp(x))
       :: isVoter(x) && !blank[x] && log[x] == top && abandoner != x -> step(known[x] = top)
       :: isVoter(x) && !blank[x] && known[x] == top && abandoner == NOBODY -> step(abandoner = x)
       :: !isVoter(x) && !wanted[x] && !gone[x] -> step(letGo())
       :: select(y : 0 .. N - 1); skip; step(retire())

       :: x == frail && !spoiled && !gone[x] ->
          step(oldLog = log[x]; oldKnown = known[x]; oldRemoval = removal[x]; oldBlank = blank[x]; oldRetired = retired[x])
       :: x == frail && !spoiled && !gone[x] -> step(restore(x))
       :: else -> x = 0
       fi
     }
  od
}
