/* Five Raft members, of which members 0 and 1 are frail: their disks may go back in time, any number of times.
 *
 * A member that starts without its position note is unconfirmed. It does not vote, stand or acknowledge until
 *   (a) a leader has committed an entry that was appended after that start, or
 *   (b) all the others have told it their term and last entry, in two rounds, one after the other.
 * It then treats the term it learned as voted in, and helps no candidate whose log is below the floor it learned.
 *
 * A campaign is one member's candidacy, and then its leadership. It puts one question at a time to the members: first
 * its election, then each entry. A member's support still counts after the member has forgotten giving it.
 * A log is named by its last entry. README.md explains why the steps that are left out can do no more harm.
 *
 * Deep: -DCAMPAIGNS=3
 * Deep: -DTERMS=3 -DCAMPAIGNS=1
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 2   /* at once; 3 at most */
#endif
#ifndef RESTARTS
#define RESTARTS 0    /* 1: any member may also lose only its note, any number of times */
#endif
#define ENTRIES 2     /* in each term */
#define N       5
#define FRAIL   2

#define REACH_REJOIN_BY_LEADER        1
#define REACH_VOTE_FROM_BELOW_FLOOR   2
#define REACH_COMMIT_BY_FORGOTTEN_ACK 3
#include "reach.h"

/* Entries are numbered from 1 in the order of (term, index), which is Raft's order of "up to date". */
#define termOf(e)  (((e) + ENTRIES - 1) / ENTRIES)
#define firstOf(t) (((t) - 1) * ENTRIES + 1)
#define bit(x)     (1 << (x))
#define has(s, x)  (((s) >> (x)) & 1)
#define max(a, b)  ((a) > (b) -> (a) : (b))

#define CONFIRMED   0
#define ASKS_LEADER 1
#define ASKS_ALL    2

/* Each member. */
byte term[N], voted[N], log[N], floor[N], phase[N];
byte runs[N];      /* its campaign, or 0 */
byte supports[N];  /* the campaigns whose question it has said yes to: kept by them, so never rolled back */
bool abandoned[N]; /* for BUG_VOTE_NAMES_ONLY_THE_TERM */
byte old[N];       /* (a): the entries that existed when it asked */
byte heard[N];     /* (b): the highest term in the answers so far */
byte awaited[N];   /* (b): the members that have yet to answer this round */

/* Each campaign. A term of 0 marks a free one. */
byte runsIn[4], last[4];
#define elected(c)  (termOf(last[c]) == runsIn[c])
#define yes(m, c)   has(supports[m], c)
#define majority(c) (yes(0, c) + yes(1, c) + yes(2, c) + yes(3, c) + yes(4, c) >= 3)

/* History. */
byte appended = 1, committed;   /* sets of entries; entry 0 is the empty log */
byte base[TERMS + 1];           /* the log that each term's leader started with */

hidden byte i, j, k, n, swap;

/* ---- Raft ---- */

inline clearSupport(c) { for (i : 0 .. N - 1) { supports[i] = supports[i] & ~bit(c) } }

inline resign(m) { k = runs[m]; runs[m] = 0; runsIn[k] = 0; last[k] = 0; clearSupport(k) }

inline enterTerm(m, t) { if :: t > term[m] -> resign(m); term[m] = t; voted[m] = false :: else fi }

inline store(m, e) { log[m] = e; if :: e >= floor[m] -> floor[m] = 0 :: else fi }

inline append(m, c, e) {
  appended = appended | bit(e); last[c] = e; store(m, e); clearSupport(c); supports[m] = supports[m] | bit(c)
}

inline stand(m, t, e) {
  enterTerm(m, t); voted[m] = true; store(m, e);
  k = (runsIn[1] == 0 -> 1 : (runsIn[2] == 0 -> 2 : 3));
  runs[m] = k; runsIn[k] = t; last[k] = e; supports[m] = supports[m] | bit(k)
}

inline vote(m, c) {
  reach(REACH_VOTE_FROM_BELOW_FLOOR, floor[m] > 0);
  enterTerm(m, runsIn[c]); voted[m] = true; supports[m] = supports[m] | bit(c);
  for (j : 0 .. N - 1) {
    if
    :: runs[j] == c && majority(c) ->
       assert(!has(appended, firstOf(term[j])));   /* one leader a term */
       base[term[j]] = log[j]; append(j, c, firstOf(term[j]))
    :: else
    fi
  }
}

inline acknowledge(m, c) {
  enterTerm(m, runsIn[c]); resign(m); store(m, last[c]); supports[m] = supports[m] | bit(c);
  if
  :: majority(c) ->
     reach(REACH_COMMIT_BY_FORGOTTEN_ACK, yes(0, c) && log[0] == 0);
     committed = committed | bit(last[c]); clearSupport(c)
  :: else
  fi
}

/* ---- The old-disk rule ---- */

inline learn(m, t, e) {
  heard[m] = max(heard[m], t);
#ifndef BUG_NO_FLOOR
  if :: e > log[m] -> floor[m] = max(floor[m], e) :: else fi
#endif
}

inline confirm(m) {
  enterTerm(m, heard[m]);
#ifndef BUG_TERM_NOT_VOTED
  voted[m] = voted[m] || term[m] == heard[m];
#endif
  phase[m] = CONFIRMED; heard[m] = 0; old[m] = 0
}

/* The lowest answer is the most dangerous. So a member answers as the round begins, or else, if it is `late`, just
 * after it has next been wiped. A wiped member may still be catching up on its own term, so it reports none. */
inline askAll(m, late) {
  awaited[m] = late;
  for (j : 0 .. N - 1) {
    if
#ifdef BUG_ASKS_A_MAJORITY
    :: j == FRAIL || has(awaited[m], j)
#else
    :: has(awaited[m], j)
#endif
    :: else -> k = (log[j] || runs[j] || j >= FRAIL -> term[j] : 0); learn(m, k, log[j])
    fi
  }
}

inline finishColdStarts() {
  for (n : 0 .. N - 1) {
    if
    :: phase[n] == ASKS_ALL && awaited[n] == 0 ->
#ifndef BUG_ONE_ROUND
       askAll(n, 0);
#endif
       confirm(n)
    :: else
    fi
  }
}

inline wipe(m) {
#ifdef BUG_VOTE_NAMES_ONLY_THE_TERM   /* its votes will count if it stands for that term again */
  if :: runs[m] == 1 && !elected(1) -> runs[m] = 0; abandoned[m] = true :: else fi;
#endif
  log[m] = 0; term[m] = 0; voted[m] = false;
  for (j : 0 .. N - 1) { awaited[j] = awaited[j] & ~bit(m) }
}

inline loseNote(m) { resign(m); floor[m] = 0; heard[m] = 0; awaited[m] = 0; old[m] = 0 }

/* ---- After every step ---- */

/* The frail members are interchangeable, and so are the sound ones, so each kind is kept sorted. */
#define key(m) (log[m] << 24 | term[m] << 20 | supports[m] << 16 | runs[m] << 14 | voted[m] << 13 | phase[m] << 11 | floor[m] << 8 | old[m])
#define exchange(a) swap = a[k]; a[k] = a[k + 1]; a[k + 1] = swap
inline order(position) {
  k = position;
  if
  :: key(k) < key(k + 1) -> exchange(term); exchange(voted); exchange(log); exchange(floor); exchange(phase);
     exchange(runs); exchange(supports); exchange(old); exchange(abandoned); exchange(heard); exchange(awaited);
     for (i : 0 .. N - 1) { awaited[i] = (k == 0 -> awaited[i] % 2 * 2 + awaited[i] / 2 : awaited[i]) }
  :: else
  fi
}

inline check() {
  for (i : 2 .. TERMS) {   /* every leader starts with every entry that is ever committed in an earlier term */
    assert(!has(appended, firstOf(i)) || (committed & (bit(firstOf(i)) - 1)) >> (base[i] + 1) == 0)
  }
  order(0); order(2); order(3); order(2)
}

#ifdef BUG_VOTES_UNCONFIRMED
#define mayVote true
#else
#define mayVote (phase[me] == CONFIRMED)
#endif
#ifdef BUG_ENTRY_NOT_FRESH
#define fresh committed
#else
#define fresh (committed & ~old[me])
#endif
#define me _pid
#define upToDate(e)  ((e) >= max(log[me], floor[me]))
#define asks(c)      (runsIn[c] >= max(term[me], 1) && runs[me] != c)
#define mayStand     (mayVote && term[me] < TERMS && (runsIn[1] > 0) + (runsIn[2] > 0) + (runsIn[3] > 0) < CAMPAIGNS)
#define step(action) d_step { action; check(); x = 0; y = 0 }
#define knows(m)     (m != me && (log[m] || runs[m]))   /* otherwise its answer is as low now as it can get */

active [N] proctype Member() {
  byte x, y;
end:
  do
  :: atomic {
       if
       :: mayStand -> select(y : 1 .. 3); select(x : 0 .. 4); skip;
          step(if :: y > term[me] && y <= TERMS && has(appended, x) && upToDate(x) && termOf(x) < y -> stand(me, y, x) :: else fi)
       :: runs[me] && elected(runs[me]) && has(committed, log[me]) && termOf(log[me] + 1) == term[me] ->
          step(x = log[me] + 1; append(me, runs[me], x))
       :: runs[me] -> step(resign(me))
       :: if :: asks(1) -> x = 1 :: asks(2) -> x = 2 :: asks(3) -> x = 3 fi;
          d_step {
            if
            :: mayVote && !elected(x) && upToDate(last[x]) && (runsIn[x] > term[me] || !voted[me]) -> vote(me, x)
            :: phase[me] == CONFIRMED && elected(x) && !has(committed, last[x]) -> acknowledge(me, x)
            :: else
            fi; check(); x = 0
          }

       :: me < FRAIL || RESTARTS ->
          if :: me < FRAIL -> d_step { wipe(me); loseNote(me); skip } :: RESTARTS -> d_step { loseNote(me); skip } fi;
          if
          :: phase[me] = ASKS_LEADER; old[me] = appended
          :: if :: x = 0 :: knows(0) -> x = 1 :: knows(1) -> x = 2 :: knows(0) && knows(1) -> x = 3 fi;
             d_step { phase[me] = ASKS_ALL; askAll(me, x); skip }
          fi;
          step(finishColdStarts())
       :: phase[me] == ASKS_LEADER && fresh -> select(x : 1 .. 6); skip;
          step(if :: has(fresh, x) -> learn(me, termOf(x), x); confirm(me); reach(REACH_REJOIN_BY_LEADER, true) :: else fi)

#ifdef BUG_RESTART_FORGETS_FLOOR
       :: phase[me] == CONFIRMED && floor[me] -> step(floor[me] = 0)
#endif
#ifdef BUG_VOTE_NAMES_ONLY_THE_TERM
       :: mayVote && abandoned[me] && runsIn[1] > term[me] && upToDate(last[1]) ->
          step(enterTerm(me, runsIn[1]); voted[me] = true; store(me, last[1]); runs[me] = 1; abandoned[me] = false)
#endif
       fi
     }
  od
}
