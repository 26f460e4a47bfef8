/* The rule of old-disks.pml, together with what that model leaves out. A group has three voters, 0, 1 and 2, so it can
 * survive one bad disk. Each search tries three scenarios:
 *
 *   MOVE       Learner 3 is promoted, and then voter 2 is removed. Node 0 or node 3 loses its disk at any moment.
 *   OLDER_RUN  Node 0 begins a new run on an empty disk, while its older run stays alive as process 4.
 *   BIRTH      The group is being born, and any of its disks may be wiped, all three included.
 *
 * Going on without a member is in closed-runs.pml.
 *
 * Entries form a tree, and a log is named by its last entry. A leader has one entry in flight. A vote or an
 * acknowledgement counts as soon as it is sent, and still counts after its sender has forgotten it.
 *
 * Deep: -DMORE=1
 */
#ifdef BUG_CONFIRMATION_HIDES_THE_LOSS   /* it takes a stale log, a served entry and a later one */
#define MORE 1
#define ONLY BIRTH
#endif
#ifndef MORE
#define MORE 0   /* further entries, beyond what each scenario needs */
#endif

#define REACH_REMOVAL_COMMITTED        1
#define REACH_OLDER_RUN_IS_DROPPED     2
#define REACH_FOUNDED_AGAIN_UNBORN     3
#define REACH_REFUSES_AFTER_TOTAL_LOSS 4
#include "reach.h"

#define MOVE      1
#define OLDER_RUN 2
#define BIRTH     3
byte scenario;

/* A planted mistake or a goal is looked for only in its own scenario. */
#if defined(BUG_LEARNER_NOT_ASKED) || REACH == 1
#define ONLY MOVE
#elif defined(BUG_OLDER_RUN_NOT_FENCED) || defined(BUG_RUN_NOT_IN_THE_LOG) || REACH == 2
#define ONLY OLDER_RUN
#endif

#define bit(x)    (1 << (x))
#define has(s, x) (((s) >> (x)) & 1)
#define count(s)  (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))
#define OLD       4
#define nodeOf(p) ((p) % 4)

/* Entries. Entry 0 is the empty log. `prefix` is the set of entries in the log that ends there. */
byte entries = 1, termAt[7], prefix[7], votersAt[7];
byte namesRun;    /* the entries that a leader appended for a recovering member */
byte committed, served;
#define length(e)   (count(prefix[e]) + count(prefix[e] >> 4))
#define rank(e)     (termAt[e] * 8 + length(e))
#define isMajority(s, e) (2 * count((s) & votersAt[e]) > count(votersAt[e]))
#define ENTRIES     (MORE + (scenario == BIRTH -> 3 : 4))
#define TERMS       2

/* Processes. */
#define OFF     0
#define ROUND1  1
#define ROUND2  2
#define ASKED   3   /* both rounds are over */
#define TRUSTED 4
#define FOLLOWER  0
#define CANDIDATE 1
#define LEADER    2
byte phase[5], role[5], term[5], log[5], floor[5], applied[5], support[5];
bool voted[5], lostData[5], knowsNewRun[5];

/* A probe. */
byte answered[5], heardTerm[5], best[5], seenVoters[5], seenLost[5], firstFresh[5];
bool heardUnborn[5];

byte faults, frail;
bool born;

hidden byte i;

#define isTrusted(p)    (phase[p] == TRUSTED)
#define belowFloor(e, p) (rank(e) < rank(floor[p]))
#ifdef BUG_OLDER_RUN_NOT_FENCED
#define drops(p, q) false
#else
#define drops(p, q) (q == OLD && knowsNewRun[p])
#endif
#define talks(p, q) (nodeOf(p) != nodeOf(q) && isTrusted(p) && isTrusted(q) && !drops(p, q))

/* ---- Recovery ---- */

inline endProbe(p) {
  answered[p] = 0; heardTerm[p] = 0; best[p] = 0; seenVoters[p] = 0; seenLost[p] = 0; firstFresh[p] = 0;
  heardUnborn[p] = false
}

inline distrust(p) {
  endProbe(p); phase[p] = ROUND1; role[p] = FOLLOWER; support[p] = 0; firstFresh[p] = entries;
  seenVoters[p] = votersAt[0]
}

inline forget(p) { term[p] = 0; voted[p] = false; log[p] = 0; floor[p] = 0; applied[p] = 0 }

inline wipe(p) {
  faults++; forget(p); lostData[p] = true; distrust(p);
#ifdef BUG_NO_RECORD_MEANS_NEW
  if :: scenario == BIRTH -> endProbe(p); phase[p] = TRUSTED :: else fi
#endif
}

/* Notes carry fences. */
inline learnFences(p, q) { knowsNewRun[p] = knowsNewRun[p] || knowsNewRun[q] }

inline answer(p, q) {
  knowsNewRun[q] = knowsNewRun[q] || scenario == OLDER_RUN; learnFences(q, p);
  answered[p] = answered[p] | bit(nodeOf(q));
  if :: term[q] > heardTerm[p] -> heardTerm[p] = term[q] :: else fi;
  if :: lostData[q] -> seenLost[p] = seenLost[p] | bit(nodeOf(q)) :: else fi;
  seenVoters[p] = seenVoters[p] | votersAt[log[q]];
  if :: has(seenVoters[p], nodeOf(q)) && rank(log[q]) > rank(best[p]) -> best[p] = log[q] :: else fi
}

#ifdef BUG_LEARNER_NOT_ASKED
#define members(p) seenVoters[p]
#else
#define members(p) (scenario == MOVE -> 15 : 7)
#endif
#define silent(p)    (members(p) & ~answered[p] & ~bit(p))
#define roundOver(p) (silent(p) == 0)

#ifdef BUG_LOSS_IS_IGNORED
#define blocked(p) false
#else
#define blocked(p) (best[p] == 0 || count(seenLost[p] & 7) >= 2)
#endif

inline confirm(p, t, e) {
  if :: t > term[p] -> term[p] = t :: else fi;
  voted[p] = true; floor[p] = e; phase[p] = TRUSTED; endProbe(p);
#ifdef BUG_CONFIRMATION_HIDES_THE_LOSS
  lostData[p] = false;
#endif
  caughtUp(p)
}

inline caughtUp(p) { if :: !belowFloor(log[p], p) -> floor[p] = 0; lostData[p] = false :: else fi }

inline conclude(p) {
  reach(REACH_FOUNDED_AGAIN_UNBORN, heardUnborn[p] && best[p] == 0 && committed > 1);
  y = best[p]; i = heardTerm[p]; confirm(p, i, y)
}

/* ---- Raft ---- */

inline enterTerm(p, t) {
  if :: t > term[p] -> term[p] = t; voted[p] = false; role[p] = FOLLOWER; support[p] = 0 :: else fi
}

inline append(p, voters) {
  termAt[entries] = term[p]; prefix[entries] = prefix[log[p]] | bit(entries); votersAt[entries] = voters;
  log[p] = entries; entries++; support[p] = bit(nodeOf(p))
}

inline vote(p, c) {
  enterTerm(p, term[c]); voted[p] = true;
  if
  :: !drops(c, p) -> support[c] = support[c] | bit(nodeOf(p))
  :: else -> reach(REACH_OLDER_RUN_IS_DROPPED, p == OLD)
  fi;
  if
  :: isMajority(support[c], log[c]) ->
     for (i : 0 .. 4) { assert(role[i] != LEADER || term[i] != term[c]) }   /* one leader a term */
     if :: entries < ENTRIES -> role[c] = LEADER; y = votersAt[log[c]]; append(c, y) :: else fi
  :: else
  fi
}

inline acknowledge(p, c) {
  assert(has(prefix[log[c]], applied[p]));   /* nobody takes part with a history that has forked */
  enterTerm(p, term[c]); role[p] = FOLLOWER; support[p] = 0; log[p] = log[c]; applied[p] = applied[c]; caughtUp(p);
#ifndef BUG_RUN_NOT_IN_THE_LOG
  knowsNewRun[p] = knowsNewRun[p] || (scenario == OLDER_RUN && prefix[log[p]] & namesRun);
#endif
  if :: !drops(c, p) && applied[c] != log[c] -> support[c] = support[c] | bit(nodeOf(p)) :: else fi;
  if :: applied[c] != log[c] && isMajority(support[c], log[c]) -> commit(c) :: else fi
}

inline commit(c) {
  /* Nothing that a client was told is lost. */
  for (i : 1 .. 6) {
    assert(!has(served, i) || has(prefix[log[c]], i) || has(prefix[i], log[c]))
  }
  reach(REACH_REMOVAL_COMMITTED, votersAt[log[c]] == 11);
  applied[c] = log[c]; support[c] = 0; committed = committed | bit(log[c]);
#ifdef BUG_SERVES_BEFORE_ITS_BIRTH_IS_RECORDED
  served = served | bit(log[c])
#else
  if :: born -> served = served | bit(log[c]) :: else fi
#endif
}

#define me _pid
#define mayAppend (role[me] == LEADER && applied[me] == log[me] && entries < ENTRIES)
#define isProbing(p) (phase[p] >= ROUND1 && phase[p] <= ASKED)
#define step(action) d_step { action; x = 0; y = 0 }

active [5] proctype Process() {
  byte x, y;
end:
  do
  :: atomic { isTrusted(me) ->
       if
       :: role[me] != LEADER && term[me] < TERMS && has(votersAt[log[me]], nodeOf(me)) && floor[me] == 0 &&
          (scenario != BIRTH || entries < ENTRIES) ->
          step(term[me]++; voted[me] = true; role[me] = CANDIDATE; support[me] = bit(nodeOf(me)))
       :: role[me] == LEADER && born && applied[me] == log[me] && !served -> served = bit(log[me])
       :: mayAppend && scenario != MOVE -> step(y = votersAt[log[me]]; append(me, y))
       :: mayAppend && scenario == MOVE && votersAt[log[me]] == 7 -> step(append(me, 15))
       :: mayAppend && votersAt[log[me]] == 15 && me != 2 -> step(append(me, 11))
       :: mayAppend && me != OLD && (isProbing(0) || isProbing(1) || isProbing(2) || isProbing(3)) ->
          step(namesRun = namesRun | bit(entries); knowsNewRun[me] = scenario == OLDER_RUN; y = votersAt[log[me]]; append(me, y))
       :: select(x : 0 .. 4); skip;
          step(if
               :: !talks(me, x) || role[x] == FOLLOWER || term[x] < term[me]
               :: else ->
                  if
                  :: isTrusted(me) && role[x] == LEADER -> acknowledge(me, x)
                  :: isTrusted(me) && role[x] == CANDIDATE && (term[x] > term[me] || !voted[me])
                     && rank(log[x]) >= rank(log[me]) && !belowFloor(log[x], me) -> vote(me, x)
                  :: else
                  fi
               fi)
       fi }

  /* A probe asks the members one at a time: in any order, or in a fixed one where all three may be asking. */
  :: atomic { phase[me] == ROUND1 || phase[me] == ROUND2 ->
       if
       :: select(x : 0 .. 3); skip; step(if :: has(silent(me), x) && (scenario != BIRTH || silent(me) % bit(x) == 0) -> answer(me, x); learnFences(me, x) :: else fi)
       :: roundOver(me) ->
          step(answer(me, me); answered[me] = (phase[me] == ROUND1 -> 0 : answered[me]); phase[me]++)
       fi }
  :: atomic { phase[me] == ASKED && !born && !heardUnborn[me] -> heardUnborn[me] = true }
  :: atomic { phase[me] == ASKED ->
       if
       :: !blocked(me) || heardUnborn[me] -> step(conclude(me))
       :: else -> reach(REACH_REFUSES_AFTER_TOTAL_LOSS, served && faults == 3)
       fi }
  :: atomic { isProbing(me) ->
       select(x : 0 .. 3); skip;
       step(if
            :: role[x] == LEADER && has(namesRun & committed, log[x]) && log[x] >= firstFresh[me] ->
               y = log[x]; learnFences(me, x);
               if :: y >= firstFresh[me] -> i = term[x]; confirm(me, i, y) :: else fi
            :: else
            fi) }
  od
}

active proctype World() {
  byte x, y;
  atomic {
    select(scenario : MOVE .. BIRTH);
#ifdef ONLY
    scenario = ONLY;
#endif
    if :: scenario == MOVE -> frail = 3 :: frail = 0 fi;
    if :: scenario == BIRTH -> x = 0 :: else -> select(x : 0 .. 1) fi;
    step(prefix[0] = 1; votersAt[0] = 7; committed = 1;
         for (i : 0 .. 2) { phase[i] = TRUSTED }
         if
         :: scenario != BIRTH ->   /* x leads term 1, and every member holds its first entry */
            born = true; term[x] = 1; role[x] = LEADER; append(x, 7); support[x] = 0; committed = 3; served = 2;
            phase[3] = (scenario == MOVE -> TRUSTED : OFF);
            for (i : 0 .. 3) { if :: phase[i] -> term[i] = 1; voted[i] = true; log[i] = 1; applied[i] = 1 :: else fi }
         :: else
         fi)
  }
end:
  do
  :: scenario == MOVE && faults == 0 -> step(wipe(frail))
  :: scenario == OLDER_RUN && faults == 0 ->
     step(phase[OLD] = TRUSTED; role[OLD] = role[0]; term[OLD] = term[0]; voted[OLD] = voted[0]; log[OLD] = log[0];
          applied[OLD] = applied[0]; support[OLD] = support[0]; wipe(0))
  :: scenario == BIRTH && faults < 3 -> step(x = faults; wipe(x))
  :: atomic { scenario == BIRTH && committed > 1 && !born -> born = true }
  od
}
