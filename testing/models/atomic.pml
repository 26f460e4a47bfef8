/* An atomic transaction over two collections: it is answered after one round.
 *
 * As in commit.pml, a deposed coordinator keeps running, every message may arrive late, twice or never, and a step of a
 * collection or of the ledger is one committed entry. An ordinary rival writes the same key in collection 0. Its other
 * parts are left out, so its hold may run out, and its COMMIT may arrive, at any time.
 *
 * A run has one observer: a reader of both collections, a lookup or a cut. None of them affects another.
 * atomic-rivals.pml has several atomic transactions.
 *
 * Deep: -DTERMS=3
 */
#define REACH_ANSWERED_BEFORE_ANY_COMMIT     1
#define REACH_SUCCESSOR_FINISHES_AN_ANSWER   2
#define REACH_DEPOSED_COORDINATOR_ANSWERS    3
#define REACH_READ_WAITS                     4
#define REACH_GIVEN_UP_WITH_ALL_STAGED       5
#define REACH_OVERTAKES_THE_RIVAL            6
#define REACH_ANSWERED_BEHIND_THE_RIVAL      7
#define REACH_SEEN_HERE_AND_STAGED_THERE     8
#define REACH_CUT_HOLDS_A_STAGED_COMMIT      9
#include "reach.h"

#ifndef TERMS
#define TERMS 2
#endif

#define ABSENT    0
#define STAGED    1
#define REVOKED   2
#define COMMITTED 3
#define FAILED    4   /* refused, dropped or overtaken */

#define PEND    0
#define INQUIRE 1
#define COMMIT  2
#define CANCEL  3

#define NOT_BEGUN 0
#define OPEN      1
#define LANDED    2
#define LOST      3

byte part[2], rival, ledger, term;
bool behindRival, rivalBehind;   /* rule 11, in either order */
bool told;                       /* some caller has heard "committed" */
bool givingUp;                   /* the first coordinator has proposed a loss */
bool decided;                    /* it has sent COMMIT */
bool paused;                     /* it decides nothing, for a cut */
byte requests[2 * TERMS], replies[2 * TERMS];

#define has(set, x) (((set) >> (x)) & 1)
#define heard(c, s) has(replies[2 * me + c], s)
#define both(s)     (heard(0, s) && heard(1, s))
#define either(s)   (heard(0, s) || heard(1, s))
#define leading     (term == me)

inline sendAll(request) {
  requests[2 * me] = requests[2 * me] | (1 << request);
  requests[2 * me + 1] = requests[2 * me + 1] | (1 << request)
}

#if defined(BUG_ANSWER_BEFORE_BEGIN)
#define mayAnswer (!givingUp)
#elif defined(BUG_ANSWER_AFTER_PROPOSING_A_LOSS)
#define mayAnswer begun
#else
#define mayAnswer (begun && !givingUp)
#endif

#ifdef BUG_GIVE_UP_AFTER_ANSWERING
#define mayGiveUp true
#else
#define mayGiveUp (!decided)
#endif

proctype First(byte me) {
  bool begun;
  sendAll(PEND);
end:
  do
  :: atomic { leading && ledger == NOT_BEGUN -> ledger = OPEN; begun = true }
  :: atomic {
       both(STAGED) && !decided && !paused && mayAnswer -> decided = true; told = true; sendAll(COMMIT);
       reach(REACH_ANSWERED_BEFORE_ANY_COMMIT, part[0] == STAGED && part[1] == STAGED);
       reach(REACH_DEPOSED_COORDINATOR_ANSWERS, !leading);
       reach(REACH_ANSWERED_BEHIND_THE_RIVAL, behindRival && rival == STAGED)
     }
#ifdef BUG_ANSWER_WHILE_A_CUT_PAUSES
  :: atomic { both(STAGED) && !told && paused && mayAnswer -> told = true }
#endif
  :: atomic { begun && !givingUp && mayGiveUp -> givingUp = true }   /* a refusal, a timeout or a wound */
  :: atomic {
       givingUp && leading && ledger == OPEN -> ledger = LOST; sendAll(CANCEL);
       reach(REACH_GIVEN_UP_WITH_ALL_STAGED, both(STAGED))
     }
  :: atomic { both(COMMITTED) && leading && ledger == OPEN -> ledger = LANDED }
  od
}

proctype Successor(byte me) {
end_elected:
  if
  :: atomic { leading && ledger == NOT_BEGUN -> ledger = LOST; sendAll(CANCEL) }; goto done   /* rule 7 */
  :: atomic { leading && ledger == LOST -> sendAll(CANCEL) }; goto done
  :: atomic { leading && ledger == OPEN -> sendAll(INQUIRE) }
  fi;
end_inquiry:
  if
  :: atomic { either(COMMITTED) || both(STAGED) -> sendAll(COMMIT); told = true };
end_commit:
     atomic {
       both(COMMITTED) && leading && ledger == OPEN -> ledger = LANDED;
       reach(REACH_SUCCESSOR_FINISHES_AN_ANSWER, decided)
     }
  :: atomic { either(FAILED) && leading -> ledger = LOST; sendAll(CANCEL) }
#ifdef BUG_SUCCESSOR_GIVES_UP_ON_SILENCE
  :: atomic { replies[2 * me + 1] == 0 && leading -> ledger = LOST; sendAll(CANCEL) }
#endif
  fi;
done: skip
}

#define rivalIsAhead (behindRival && rival == STAGED)

inline serve(c, request) {
  if
  :: request == PEND && part[c] == ABSENT ->
     if
     :: part[c] = FAILED
     :: c == 1 || rival != STAGED -> part[c] = STAGED
     :: c == 0 && rival == STAGED -> part[c] = STAGED; behindRival = true
     fi
  :: (request == INQUIRE || request == CANCEL) && part[c] == ABSENT -> part[c] = FAILED
  :: request == CANCEL && (part[c] == STAGED || part[c] == REVOKED) -> part[c] = FAILED
  :: request == COMMIT && (part[c] == STAGED || part[c] == REVOKED) && (c == 1 || !rivalIsAhead) ->
     part[c] = COMMITTED;
     if
     :: c == 0 && rival == REVOKED -> rival = FAILED; reach(REACH_OVERTAKES_THE_RIVAL, true)
     :: else
     fi
  :: else
  fi
}

proctype Collection(byte c) {
  byte k, request;
end:
  do
  :: atomic {
       select(k : 0 .. TERMS - 1); select(request : PEND .. CANCEL);
       if
       :: has(requests[2 * k + c], request) ->
          serve(c, request);
          replies[2 * k + c] = replies[2 * k + c] | (1 << part[c])
       :: else
       fi;
       k = 0; request = 0
     }
#ifdef BUG_HOLD_RUNS_OUT
  :: atomic { part[c] == STAGED -> part[c] = REVOKED }
#endif
  od
}

proctype Rival() {
end:
  do
  :: atomic { (rival == ABSENT || rival == REVOKED) && part[0] != STAGED -> rival = STAGED; behindRival = false }
#ifdef BUG_ORDINARY_PART_BEHIND_IT
  :: atomic { rival == ABSENT && part[0] == STAGED && part[1] == STAGED -> rival = STAGED; rivalBehind = true }
#endif
  :: atomic { rival == STAGED -> rival = REVOKED; rivalBehind = false }
  :: atomic {
       rival == STAGED && !(rivalBehind && part[0] == STAGED) -> rival = COMMITTED;
       if :: part[0] == REVOKED -> part[0] = FAILED :: else fi
     }
  od
}

/* Whatever takes the committed value for the truth: a read, a scan, a page of changes, or a final refusal. It reads one
 * collection and then the other, and must see the transaction once it has been told of it or has seen any of it. */
proctype Reader() {
  bool late, waits, second, seen;
  byte c;
  select(c : 0 .. 1);
again:
  atomic {
    late = told || seen;
#ifndef BUG_READ_DOES_NOT_WAIT
    waits = part[c] == STAGED
#endif
  }
end:
  atomic {
    !waits || part[c] != STAGED -> assert(!late || part[c] == COMMITTED);
    reach(REACH_READ_WAITS, late && waits);
    reach(REACH_SEEN_HERE_AND_STAGED_THERE, seen && waits);
    late = false; waits = false;
    if
    :: !second -> seen = part[c] == COMMITTED; second = true; c = 1 - c; goto again
    :: else -> seen = false; c = 0
    fi
  }
}

#ifdef BUG_CUT_IGNORES_AN_INHERITED_TICKET
#define mayPause true
#else
#define mayPause (term == 0 || ledger != OPEN)
#endif

/* This shard's share of a cut. Its instant lies within the pause, so it must hold whatever was answered by the end of
 * that. The shard reports once those transactions are closed, if its leader still leads. */
proctype Cut() {
  bool holds, due, early;
  byte me;
end_pause:
  atomic {
    mayPause -> me = term; paused = term == 0;
#ifdef BUG_CUT_HOLDS_ONLY_WHAT_HAS_LANDED
    holds = part[0] == COMMITTED || part[1] == COMMITTED;
#else
    holds = ledger == LANDED || (term == 0 && decided);
#endif
    early = holds && part[0] == STAGED && part[1] == STAGED
  }
  atomic { due = told; paused = false }
end_report:
  atomic {
    leading && (!holds || ledger == LANDED) ->
    assert((!due || holds) && (!holds || (part[0] == COMMITTED && part[1] == COMMITTED)));
    reach(REACH_CUT_HOLDS_A_STAGED_COMMIT, early);
    holds = false; due = false; early = false; me = 0
  }
}

/* A request about the name. "Pending" is wrong if it arrived after "committed" was told. */
proctype Lookup() {
  bool late;
end_arrives:
  atomic { ledger == OPEN -> late = told }
end:
  if
#ifndef BUG_FIRST_COORDINATOR_SAYS_PENDING
  :: atomic { term == 0 && ledger == OPEN && !decided -> assert(!late) }
#else
  :: atomic { term == 0 && ledger == OPEN -> assert(!late) }
#endif
#ifdef BUG_SUCCESSOR_TRUSTS_PEEK   /* rule 6, as it is for ordinary transactions */
  :: atomic { term > 0 && ledger == OPEN && (part[0] != COMMITTED || part[1] != COMMITTED) -> assert(!late) }
#endif
  :: atomic { ledger > OPEN -> assert(!late || ledger == LANDED); late = false }
  fi
}

init {
  byte i;
  atomic {
    run First(0);
    for (i : 1 .. TERMS - 1) { run Successor(i) }
    run Collection(0); run Collection(1); run Rival(); i = 0;
    if :: run Reader() :: run Lookup() :: run Cut() fi
  }
end:
  do :: atomic { term < TERMS - 1 -> term++ } od
}

#define holdsOrHasLanded(c) (part[c] == STAGED || part[c] == COMMITTED)
#define anyLanded     (part[0] == COMMITTED || part[1] == COMMITTED)
#define neverPartial  (!anyLanded || (holdsOrHasLanded(0) && holdsOrHasLanded(1) && ledger != LOST))
#define answerIsTrue  (!told || (holdsOrHasLanded(0) && holdsOrHasLanded(1) && (ledger == OPEN || ledger == LANDED)))
#define ledgerIsTrue  (ledger != LANDED || (part[0] == COMMITTED && part[1] == COMMITTED))
/* An ordinary part that is staged can always commit without anybody else's majority (promise 6). */
#define rivalIsFree   (!(rival == STAGED && rivalBehind && part[0] == STAGED))

never { do :: assert(neverPartial && answerIsTrue && ledgerIsTrue && rivalIsFree) od }
