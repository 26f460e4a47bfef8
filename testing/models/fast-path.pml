/* The fast path beside MicroRaft. Both work on one log, one commit index and one set of match indexes, so the hand-over
 * is that either may take any step. There are three voters.
 *
 * Any row or request that a term's leader could have sent may arrive at any time, also once that leader is deposed.
 * An acknowledgement is in the match indexes as soon as it is released, and the leader may act on them at any later
 * time, or never. That covers loss, repetition and reordering, and allows more than the code does.
 *
 * Each scenario has an election, which is one step, and one more kind of trouble:
 *
 *   CRASH     a node loses what it has not synced
 *   LATE      followers note the commit index, and apply at any later time
 *   READS     the first leader checks its leadership, twice
 *   MEMBERS   the first leader removes node 2
 *   RUNS      node 0 or 2 starts again on an empty disk, as process 3, while its older run lives on
 *
 * Deep: -DLENGTH=4 -DONLY=READS
 * Deep: -DTERMS=3 -DONLY=CRASH
 * Deep: -DTERMS=3 -DONLY=LATE
 * Deep: -DTERMS=3 -DONLY=MEMBERS
 */
#ifdef BUG_AN_OLDER_TERM_IS_COMMITTED_BY_COUNTING
#define TERMS 3
#define ONLY LATE
#endif
#if defined(BUG_A_BATCH_IS_NOT_FENCED) || defined(BUG_AN_ACKNOWLEDGEMENT_IS_NOT_FENCED)
#define ONLY RUNS
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef LENGTH
#define LENGTH 3
#endif

#define REACH_STREAMING_AHEAD             1
#define REACH_REPAIR_AFTER_A_LOST_ROW     2
#define REACH_FAST_COMMIT_IN_A_LATER_TERM 3
#define REACH_FAST_COMMIT_AFTER_A_CHANGE  4
#define REACH_A_NEW_RUN_TAKES_A_ROW       5
#define REACH_READ_CONFIRMED_BY_A_CHECK   6
#define REACH_APPLIED_IN_A_LATER_TERM     7
#include "reach.h"

#define CRASH   1
#define LATE    2
#define READS   3
#define MEMBERS 4
#define RUNS    5
byte scenario;

#define bit(x)    (1 << (x))
#define has(s, x) (((s) >> (x)) & 1)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

/* The log of each term's leader. It begins with the entries of `base`, and has its own from `first` to `last`. */
byte terms = 1, leader[TERMS + 1], base[TERMS + 1], first[TERMS + 1], last[TERMS + 1], commit[TERMS + 1];
#define older(t, i)  ((i) < first[t] -> base[t] : (t))
#define termAt(t, i) older(older(t, i), i)

/* So any log is named by its last entry. This says whether the log (t, i) has entry j of term u's leader. */
#define covers(t, i, u, j) ((j) <= (i) && termAt(t, j) == termAt(u, j))

/* Each process. Entry 0 is of term 1, and is committed. */
byte term[4] = 1, logTerm[4] = 1, logEnd[4], diskTerm[4] = 1, diskEnd[4], leftToApply[4];
byte committedTerm = 1, committedEnd;
#define continues(p, t, previous) covers(logTerm[p], logEnd[p], t, previous)
#define logRank(p)                (8 * logTerm[p] + logEnd[p])

/* The set of terms whose leaders still lead, and what each has been told by each node. */
byte leading = 2, matches[3 * (TERMS + 1)], confirmed[3];
#define match(t, n) matches[3 * (t) + (n)]

/* The acknowledgement that waits for a process's fsync. */
byte unsyncedTerm[4], unsyncedIndex[4], unsyncedCheck[4];
bool unsyncedIsOfBatch[4];

/* The latest read. It is stale if a later leader had committed anything when it began. */
byte checks, readDoneAt;
bool readIsStale, crashed;

/* The entry of term 1 that removes node 2. */
byte change;
#define hasChange(t, i) (change && covers(t, i, 1, change))
#define votersOf(t)     (hasChange(t, last[t]) -> 3 : 7)
#define isSteady(t)     (!hasChange(t, last[t]) || commit[t] >= change)

/* The node that has two runs, and the floor of the newer one. Every other process has fenced the older one. */
#define NOBODY 9
byte twin = NOBODY, floor;
#define nodeOf(p)      ((p) == 3 -> twin : (p))
#define exists(p)      ((p) < 3 || twin != NOBODY)
#define arePeers(p, q) (exists(p) && exists(q) && nodeOf(p) != nodeOf(q))
#define admits(p)      ((p) != twin)

/* Whether q's vote would elect p. */
#define bar(p)          max(logRank(p), ((p) == 3 -> floor : 0))
#define isVoterTo(p, q) (nodeOf(q) != 2 || !hasChange(logTerm[p], logEnd[p]))
#define mayElect(p, q)  (arePeers(p, q) && admits(p) && admits(q) && isVoterTo(p, p) && isVoterTo(p, q) && \
                         logRank(p) >= max(bar(p), bar(q)))

hidden byte i, n, count, voters, holders, newCommit;

inline release(p) {
  if
#ifdef BUG_AN_ACKNOWLEDGEMENT_IS_NOT_FENCED
  :: has(leading, unsyncedTerm[p]) && (admits(p) || unsyncedIsOfBatch[p]) ->
#else
  :: has(leading, unsyncedTerm[p]) && admits(p) ->
#endif
     match(unsyncedTerm[p], nodeOf(p)) = max(match(unsyncedTerm[p], nodeOf(p)), unsyncedIndex[p]);
     confirmed[nodeOf(p)] = max(confirmed[nodeOf(p)], unsyncedCheck[p])
  :: else
  fi;
  forgetUnsynced(p)
}

inline forgetUnsynced(p) { unsyncedTerm[p] = 0; unsyncedIndex[p] = 0; unsyncedCheck[p] = 0; unsyncedIsOfBatch[p] = false }

inline sync(p) { diskTerm[p] = logTerm[p]; diskEnd[p] = logEnd[p]; release(p) }

inline acknowledge(p, t, index, check) {
  unsyncedTerm[p] = t; unsyncedIndex[p] = max(unsyncedIndex[p], index); unsyncedCheck[p] = max(unsyncedCheck[p], check);
  if :: diskTerm[p] == logTerm[p] && diskEnd[p] == logEnd[p] -> release(p) :: else fi
}

inline stopLeading(p) {
  if
  :: leader[term[p]] == p && has(leading, term[p]) ->
     leading = leading & ~bit(term[p]);
#ifndef BUG_AN_ACKNOWLEDGEMENT_OF_ANY_TERM_COUNTS
     for (n : 0 .. 2) { match(term[p], n) = 0; confirmed[n] = 0 }
#endif
  :: else
  fi
}

/* A new term is synced, and with it all that the member wrote before. */
inline enterTerm(p, t) {
  if :: t > term[p] -> stopLeading(p); sync(p); term[p] = t :: else fi
}

#ifdef BUG_AN_ACKNOWLEDGEMENT_OF_ANY_TERM_COUNTS
#define counted(t, n) (leader[t] == 0 -> min(last[t], max(match(1, n), match(t, n))) : match(t, n))
#else
#define counted(t, n) match(t, n)
#endif
#ifdef BUG_THE_LEADER_COUNTS_ITS_UNSYNCED_LOG
#define ownMatch(t) last[t]
#else
#define ownMatch(t) (diskTerm[leader[t]] == t -> diskEnd[leader[t]] : first[t] - 1)
#endif

/* Raft's rule, over the set `voters`. Two make a majority of either configuration. */
inline advanceCommit(t, lowest) {
  newCommit = 0;
  for (i : lowest .. last[t]) {
    count = 0;
    for (n : 0 .. 2) { count = count + (has(voters, n) && (n == nodeOf(leader[t]) -> ownMatch(t) : counted(t, n)) >= i) };
    if :: count >= 2 && i > commit[t] -> newCommit = i :: else fi
  };
  if
  :: newCommit ->
     holders = 0;
     for (n : 0 .. 3) {
       if :: exists(n) && covers(diskTerm[n], diskEnd[n], t, newCommit) -> holders = holders | bit(nodeOf(n)) :: else fi
     };
     holders = holders & votersOf(t);
     assert(has(holders, 0) + has(holders, 1) + has(holders, 2) >= 2);   /* a majority of the voters has it on disk */
     for (n : t + 1 .. terms) { assert(covers(n, first[n] - 1, t, newCommit)) };   /* and so has every later leader */
     for (i : 0 .. 3) {   /* and every member that could still be elected */
       for (n : 0 .. 3) { assert(!mayElect(i, n) || continues(i, t, newCommit)) }
     };
     commit[t] = newCommit;
     if :: newCommit > committedEnd -> committedEnd = newCommit; committedTerm = termAt(t, newCommit) :: else fi;
     assert(!(t == 1 && readIsStale && newCommit >= readDoneAt))   /* a later entry confirms a read too */
  :: else
  fi
}

inline advanceCommitFast(t) {
#ifdef BUG_THE_OLD_VOTERS_ARE_KEPT
  voters = 7;
#else
  voters = votersOf(t);
#endif
#ifdef BUG_AN_OLDER_TERM_IS_COMMITTED_BY_COUNTING
  advanceCommit(t, 1);
#else
  advanceCommit(t, first[t]);
#endif
  reach(REACH_FAST_COMMIT_IN_A_LATER_TERM, t > 1 && newCommit > first[t]);
  reach(REACH_FAST_COMMIT_AFTER_A_CHANGE, change && newCommit > change && hasChange(t, newCommit))
}

/* The leader and one follower make a majority. */
inline confirmRead() {
#ifdef BUG_THE_ANSWER_TO_AN_EARLIER_CHECK_COUNTS
  count = confirmed[1] || confirmed[2];
#else
  count = confirmed[1] == checks || confirmed[2] == checks;
#endif
  reach(REACH_READ_CONFIRMED_BY_A_CHECK, count && last[1] == 0);
  assert(!(count && readIsStale))   /* a deposed leader confirms no read */
}

/* What a member applies is committed. */
inline apply(p, upTo) { assert(upTo <= committedEnd && continues(p, committedTerm, upTo)) }

/* MicroRaft's follower, once it and its leader have found where their logs agree. It applies at once. */
inline takeRequest(p, t, upTo) {
  enterTerm(p, t);
  if :: !continues(p, t, upTo) -> logTerm[p] = termAt(t, upTo); logEnd[p] = upTo :: else fi;
  n = min(commit[t], upTo);
  apply(p, n);
  acknowledge(p, t, upTo, 0)
}

/* The fast path's follower. A row that it does not take is one of MicroRaft's requests. */
#ifdef BUG_A_ROW_OF_AN_OLDER_TERM_IS_TAKEN
#define isOfItsTerm(p, t) (term[p] >= t)
#else
#define isOfItsTerm(p, t) (term[p] == t)
#endif
#if defined(BUG_THE_TERM_OF_THE_LAST_ENTRY_IS_IGNORED)
#define endsAt(p, t, previous) (logEnd[p] == previous)
#elif defined(BUG_A_GAP_IS_IGNORED)
#define endsAt(p, t, previous) (logTerm[p] == t && logEnd[p] <= previous)
#else
#define endsAt(p, t, previous) (logTerm[p] == t && logEnd[p] == previous)
#endif
#ifdef BUG_A_BATCH_IS_NOT_FENCED
#define takesRow(p, t, previous) (isOfItsTerm(p, t) && endsAt(p, t, previous))
#else
#define takesRow(p, t, previous) (isOfItsTerm(p, t) && endsAt(p, t, previous) && admits(leader[t]))
#endif

inline takeRow(p, t, previous, entries, checkNumber) {
  assert(continues(p, t, previous));   /* Raft's log matching, on which the naming of logs rests */
  logEnd[p] = previous + entries;
  reach(REACH_STREAMING_AHEAD, entries && t == 1 && logEnd[p] == 2 && diskEnd[p] == 0);
  reach(REACH_A_NEW_RUN_TAKES_A_ROW, entries && p == 3);
#ifdef BUG_ALL_THAT_WAS_TAKEN_IS_APPLIED
  n = previous;
#else
  n = min(commit[t], previous);
#endif
  if :: scenario == LATE -> leftToApply[p] = max(leftToApply[p], n) :: else -> apply(p, n) fi;
#ifdef BUG_AN_ACKNOWLEDGEMENT_IS_NOT_FENCED
  unsyncedIsOfBatch[p] = true;
#endif
  acknowledge(p, t, logEnd[p], checkNumber);
#ifdef BUG_ACKNOWLEDGED_BEFORE_THE_FSYNC
  release(p)
#endif
}

/* One heartbeat over a network that works. A streaming follower gets a row, and any other gets MicroRaft's repair. */
inline beat(t, p, streaming) {
  if
  :: streaming && takesRow(p, t, last[t]) -> takeRow(p, t, last[t], 0, 0)
  :: streaming && !takesRow(p, t, last[t]) ->
     reach(REACH_REPAIR_AFTER_A_LOST_ROW, logTerm[p] == t && logEnd[p] < last[t]);
#ifndef BUG_A_REFUSAL_DOES_NOT_HAND_BACK
     streaming = continues(p, t, last[t]);
#endif
     enterTerm(p, t)
  :: else -> takeRequest(p, t, last[t])
  fi
}

#define me leader[t]
inline append(t) { last[t]++; logTerm[me] = t; logEnd[me] = last[t] }

inline elect(p, q) {
  terms++; enterTerm(p, terms); enterTerm(q, terms);
  assert(continues(p, committedTerm, committedEnd));   /* a new leader has all that is committed */
  leader[terms] = p; leading = leading | bit(terms); base[terms] = logTerm[p];
  last[terms] = logEnd[p]; first[terms] = logEnd[p] + 1; append(terms)
}

/* The new run is confirmed by asking all the others, as in old-disks.pml. */
inline beginRun(node) {
  for (q : 0 .. 2) {
    if :: q != node -> sync(q); floor = max(floor, logRank(q)); term[3] = max(term[3], term[q]) :: else fi
  };
  twin = node
}

#define step(action)             d_step { action; t = 0; p = 0; q = 0; x = 0 }
#define maybe(condition, action) step(if :: condition -> action :: else fi)

active proctype Group() {
  byte t, p, q, x;
#ifdef ONLY
  scenario = ONLY;
#else
  select(scenario : CRASH .. RUNS);
#endif
  do
  /* A leader's steps. */
  :: atomic { select(t : 1 .. terms); skip;
       if
       :: maybe(has(leading, t) && last[t] < LENGTH - (t == 1), append(t))
       :: maybe(has(leading, t) && isSteady(t), advanceCommitFast(t))
       :: maybe(has(leading, t), voters = votersOf(t); advanceCommit(t, first[t]))
       :: t == 1 && scenario == MEMBERS ->
          maybe(has(leading, t) && !change && last[t] < LENGTH - 1, append(t); change = last[t])
       :: t == 1 && scenario == READS && has(leading, t) && checks < 2 ->
#ifdef BUG_AN_EARLIER_ENTRY_CONFIRMS_A_READ
          step(checks++; readIsStale = committedTerm > 1; readDoneAt = last[t])
#else
          step(checks++; readIsStale = committedTerm > 1; readDoneAt = last[t] + 1)
#endif
       :: t == 1 && has(leading, t) && checks -> step(confirmRead())
       fi }
  /* A follower's steps. Only the first leader sends checks, and a change of members is never in a row. */
  :: atomic { select(t : 1 .. terms); select(p : 0 .. 3); skip;
       if
       :: arePeers(me, p) -> select(x : 0 .. last[t]); skip;
          if
          :: maybe(admits(me) && term[p] <= t, takeRequest(p, t, x))
          :: x >= first[t] && takesRow(p, t, x) ->
             if
             :: x < last[t] && !(t == 1 && x + 1 == change) -> step(takeRow(p, t, x, 1, 0))
             :: select(q : 0 .. (t == 1 -> checks : 0)); skip; step(takeRow(p, t, x, 0, q))
             fi
          fi
       /* Once the network heals, two heartbeats of the newest leader bring a follower level, even one that streams. */
       :: arePeers(me, p) && t == terms && has(leading, t) && admits(me) ->
          step(x = true; beat(t, p, x); beat(t, p, x); assert(continues(p, t, last[t])))
       :: else -> step(skip)
       fi }
  :: atomic { select(p : 0 .. 3); skip;
       if
       :: maybe(exists(p), sync(p))
       :: leftToApply[p] ->
          step(reach(REACH_APPLIED_IN_A_LATER_TERM, term[p] > 1 && logTerm[p] == 1); x = leftToApply[p]; apply(p, x))
       :: terms < TERMS && logEnd[p] < LENGTH -> select(q : 0 .. 3); skip;
          maybe(mayElect(p, q), elect(p, q))
       :: scenario == CRASH && !crashed && p < 3 ->
          step(crashed = true; stopLeading(p); logTerm[p] = diskTerm[p]; logEnd[p] = diskEnd[p]; forgetUnsynced(p))
       :: scenario == RUNS && twin == NOBODY && p % 2 == 0 -> step(beginRun(p))
       fi }
  od
}
