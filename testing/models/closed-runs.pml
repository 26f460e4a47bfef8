/* Going on without a member by closing its run. There are five voters.
 *
 * Node 0 may lose its disk without knowing it, and then probes. An operator may name node 4, which is only
 * cut off, and may even lead. The probe closes the latest run that it knows of that node, and stops waiting for it.
 * A named node comes back with its log, in a new run. The leap of the term is left out, since no promise rests on it.
 *
 * A vote or acknowledgement counts as soon as it is sent, and still counts after its sender has forgotten it. A sound
 * member's own probe is left out, because it only raises its term and floor and spreads fences, all of which restrict.
 * For the same reason orders without any bad disk need no model: nothing is forgotten, so Raft's own proof applies.
 * To stay small, the members other than node 4 answer a round at one moment.
 *
 *   -DSTAND_IN   nobody is named. An empty second process answers for node 4, while the first one lives on.
 *
 * Deep: -DSTANDING=31
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef WIPES
#define WIPES 1
#endif
#ifdef BUG_THE_RUN_OF_AN_ANSWER_IS_NOT_PASSED_ON
#define STAND_IN
#endif
#ifdef BUG_TWO_OLD_DISKS_BESIDE_THE_NAMED   /* what going on by itself after a timeout would risk */
#define FRAIL 2
#define STANDING 4
#else
#define FRAIL 1
#endif
#ifndef STANDING
#define STANDING 20   /* the set of nodes that may stand for election: 2 and 4 */
#endif

#define REACH_COMMIT_WITHOUT_THE_NAMED 1
#define REACH_THE_NAMED_LEADS_AGAIN    2
#include "reach.h"

/* Each term has two entries. They are numbered in Raft's order of "up to date", and a log is named by its last. */
#define firstOf(t) (2 * (t) - 1)
#define bit(x)     (1 << (x))
#define has(s, x)  (((s) >> (x)) & 1)
#define count(s)   (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4))
#define max(a, b)  ((a) > (b) -> (a) : (b))

#define FOLLOWER  0
#define CANDIDATE 1
#define LEADER    2
byte term[5], log[5], floor[5], role[5], support[5];
bool voted[5], probing[5];

/* Only node 4 has runs. A fence is twice the highest known one, plus one if that is closed. */
byte latestRun, fence[5];
#define admits(p, q) (q != 4 || 2 * latestRun >= fence[p])
#define closed(p)    (fence[p] % 2)

/* A probe. `told` is the fence that it had when this round began. */
byte answered[2], heard[2], told[2], logOf4[2];
bool secondRound[2];

byte appended = 3, committed = 2, base[TERMS + 1], wipes;
hidden byte i;

inline enterTerm(p, t) {
  if :: t > term[p] -> term[p] = t; voted[p] = false; role[p] = FOLLOWER; support[p] = 0 :: else fi
}

inline append(p, e) { appended = appended | bit(e); log[p] = e; support[p] = bit(p) }

inline check() {   /* every leader starts with every entry that is ever committed in an earlier term */
  for (i : 2 .. TERMS) {
    assert(!has(appended, firstOf(i)) || (committed & (bit(firstOf(i)) - 1)) >> (base[i] + 1) == 0)
  }
}

inline hear(p, c) {
  if
  :: role[c] == LEADER ->
     enterTerm(p, term[c]); role[p] = FOLLOWER; support[p] = 0; log[p] = log[c];
     if :: log[p] >= floor[p] -> floor[p] = 0 :: else fi;
     if :: admits(c, p) && !has(committed, log[c]) -> support[c] = support[c] | bit(p) :: else fi;
     if
     :: count(support[c]) >= 3 ->
        reach(REACH_COMMIT_WITHOUT_THE_NAMED, p == 0 && closed(0) && term[c] > 1);
        committed = committed | bit(log[c]); support[c] = 0
     :: else
     fi
  :: role[c] == CANDIDATE && (term[c] > term[p] || !voted[p]) && log[c] >= max(log[p], floor[p]) ->
     enterTerm(p, term[c]); voted[p] = true;
     if :: admits(c, p) -> support[c] = support[c] | bit(p) :: else fi;
     if
     :: count(support[c]) >= 3 ->
        assert(!has(appended, firstOf(term[c])));   /* one leader a term */
        reach(REACH_THE_NAMED_LEADS_AGAIN, c == 4 && latestRun && closed(0));
        role[c] = LEADER; base[term[c]] = log[c]; append(c, firstOf(term[c]))
     :: else
     fi
  :: else
  fi;
  check()
}

inline merge(p, q) { fence[p] = max(fence[p], fence[q]) }

inline ask(p, q) {
#ifdef STAND_IN
  if
  :: q == 4 ->
#ifndef BUG_THE_RUN_OF_AN_ANSWER_IS_NOT_PASSED_ON
     fence[p] = 2;
#endif
     answered[p] = answered[p] | bit(q)
  :: else ->
#endif
#ifndef BUG_THE_OTHERS_LEARN_ONLY_AFTER_THE_VERDICT
  merge(q, p);
#endif
#ifndef BUG_A_LATER_RUN_DOES_NOT_REOPEN
  merge(p, q);
#endif
  if
  :: admits(p, q) ->
     if :: q == 4 -> fence[p] = 2 * latestRun :: else fi;
     answered[p] = answered[p] | bit(q); heard[p] = max(heard[p], term[q]);
     if :: q == 4 -> logOf4[p] = max(logOf4[p], log[q]) :: else -> floor[p] = max(floor[p], log[q]) fi
  :: else
  fi
#ifdef STAND_IN
  fi
#endif
}

#define me _pid
#define step(action) d_step { action; x = 0 }
#ifdef BUG_NO_ROUND_AFTER_THE_CLOSING
#define isLastRound(p) secondRound[p]
#else
#define isLastRound(p) (secondRound[p] && told[p] == fence[p])
#endif

active [5] proctype Member() {
  byte x;
end:
  do
  :: atomic { term[4] && !probing[me] ->
       if
       :: has(STANDING, me) && role[me] != LEADER && term[me] < TERMS && log[me] >= floor[me] && admits(me, me) ->
          step(term[me]++; voted[me] = true; role[me] = CANDIDATE; support[me] = bit(me))
       :: role[me] == LEADER && has(committed, log[me]) && log[me] % 2 -> step(x = log[me] + 1; append(me, x))
       :: select(x : 0 .. 4); skip;
          step(if :: x != me && term[x] >= term[me] && admits(me, x) -> hear(me, x) :: else fi)
#ifndef STAND_IN
       /* A new run is recorded by three of the four others before it takes part. */
       :: me == 4 && latestRun == 0 && FRAIL == 1 -> select(x : 0 .. 3); skip;
          step(latestRun = 1; role[me] = FOLLOWER; support[me] = 0;
               for (i : 0 .. 4) { if :: i != x -> fence[i] = max(fence[i], 2) :: else fi })
#endif
       fi }
  :: d_step { term[4] && me == wipes % FRAIL && wipes < WIPES * FRAIL ->
       wipes++; term[me] = 0; voted[me] = false; log[me] = 0; floor[me] = 0; role[me] = FOLLOWER; support[me] = 0;
       fence[me] = 0; probing[me] = true;
       answered[me] = bit(me); logOf4[me] = 0; heard[me] = 0; told[me] = 0; secondRound[me] = false }
  :: atomic { probing[me] ->
       if
       :: !has(answered[me], 3) -> step(for (x : 0 .. 3) { ask(me, x) })
       :: !has(answered[me], 4) -> step(ask(me, 4))
#ifndef STAND_IN
       :: !closed(me) -> fence[me]++
#endif
       :: (answered[me] | closed(me) << 4) == 31 ->
          step(if
               :: isLastRound(me) ->
                  term[me] = heard[me]; voted[me] = true; probing[me] = false;
                  if :: !closed(me) -> floor[me] = max(floor[me], logOf4[me]) :: else fi;
                  logOf4[me] = 0; answered[me] = 0; heard[me] = 0; told[me] = 0; secondRound[me] = false
               :: else -> secondRound[me] = true; told[me] = fence[me]; answered[me] = bit(me)
               fi)
       fi }
  od
}

/* Term 1 has a leader, and every member holds its first entry. */
active proctype Beginning() {
  byte x;
  atomic {
    if :: x = 0 :: x = 2 :: x = 4 fi;
    step(for (i : 0 .. 4) { term[i] = 1; voted[i] = true; log[i] = 1 }; role[x] = LEADER)
  }
}
