/* One name in one ledger shard: resends, attempts, resolving, declining, and orphans (rules 2, 4 and 7).
 *
 * Each term's leader decides on its own view, which runs ahead of the log. A barrier commits that view, and is possible
 * only while the leader really leads. A deposed leader keeps deciding. Requests stay in the network until it heals.
 * Every ticket has two parts. No hold runs out here, so no outcome may be partial.
 *
 * Deep: -DTERMS=3
 * Deep: -DIDS=3
 * Deep: -DTICKETS=3
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef IDS
#define IDS 2       /* attempts of the one name */
#endif
#ifndef TICKETS
#define TICKETS 2
#endif

#define REACH_RESEND_COMMITS_BESIDE_ORPHAN 1
#define REACH_SECOND_ATTEMPT_COMMITS       2
#define REACH_OTHER_ATTEMPT                3
#define REACH_ORPHAN_RECORDS_LOSS          4
#define REACH_DECLINED_BESIDE_ORPHAN       5
#define REACH_DECLINED_AFTER_A_LOSS        6
#include "reach.h"

/* A part. */
#define ABSENT    0
#define REFUSED   1
#define STAGED    2
#define COMMITTED 3
#define DROPPED   4

/* What the ledger holds of an ID. */
#define UNKNOWN  0
#define LOST     1
#define LANDED   2
#define BOUND(k) (3 + (k))

typedef View { byte id[IDS]; bool declined }
View view[TERMS];      /* what each leader has decided */
View durable[TERMS];   /* what it knows to be committed */
byte term, reported[IDS];
bool healed, reportedDeclined;

typedef Ticket {
  byte id, issuedIn, part[2];
  bool pend, inquire, commit, cancel;   /* requests in the network */
  bool decided;                         /* its first coordinator has sent COMMIT */
  bool cancelAtBarrier                  /* the present leader has decided to cancel it */
}
Ticket ticket[TICKETS];
byte tickets;

hidden byte i;

#define T            ticket[k]
#define record       view[me].id[T.id]
#define isOpen       (k < tickets && record == BOUND(k))
#define begun        (durable[me].id[T.id] == BOUND(k))
#define either(s)    (T.part[0] == s || T.part[1] == s)
#define both(s)      (T.part[0] == s && T.part[1] == s)
#define wereStaged   (T.part[0] >= STAGED && T.part[1] >= STAGED)   /* the replies may be old */
#define leading      (me == term)
#define running      (leading || (me < term && !healed))
#define holds(a)     ((a) < IDS && view[me].id[(a) % IDS] >= LANDED)
#ifdef BUG_ATTEMPT_BESIDE_OPEN_ONE
#define nameIsTaken  (view[me].id[0] == LANDED || view[me].id[1] == LANDED)
#else
#define nameIsTaken  (holds(0) || holds(1) || holds(2))
#endif
#define ahead(a)     (view[me].id[(a) % IDS] != durable[me].id[(a) % IDS])
#define heldBack(x)  ticket[(x) % TICKETS].cancelAtBarrier

inline report(a, outcome) { assert(reported[a] == UNKNOWN || reported[a] == outcome); reported[a] = outcome }

inline bind(a) {
  ticket[tickets].id = a; ticket[tickets].issuedIn = me; ticket[tickets].pend = true;
  view[me].id[a] = BOUND(tickets); tickets++
}

inline cancelLater() { T.cancelAtBarrier = T.cancelAtBarrier || leading }

inline barrier() {
  durable[me].declined = view[me].declined; reportedDeclined = reportedDeclined || view[me].declined;
  for (i : 0 .. IDS - 1) {
    durable[me].id[i] = view[me].id[i];
    if :: view[me].id[i] == LOST || view[me].id[i] == LANDED -> report(i, view[me].id[i]) :: else fi
  }
  for (i : 0 .. TICKETS - 1) { ticket[i].cancel = ticket[i].cancel || heldBack(i); heldBack(i) = false }
}

/* What a leader does for clients. A resend of a known ID only waits for its outcome, so it needs no step. */
proctype Front(byte me; byte a) {
  bool lookedUp;
end:
  do
  :: d_step { running && !healed && view[me].id[a] == UNKNOWN && !nameIsTaken && tickets < TICKETS -> bind(a) }
  :: d_step { running && !healed && view[me].id[a] == UNKNOWN ->   /* another attempt has the name, or it was resolved */
              reach(REACH_OTHER_ATTEMPT, nameIsTaken); view[me].id[a] = LOST }
#ifdef BUG_STALE_LOOKUP
  :: d_step { running && !lookedUp && view[me].id[a] == UNKNOWN -> lookedUp = true }
  :: d_step { running && lookedUp && !nameIsTaken && tickets < TICKETS -> bind(a) }
#endif
#ifdef BUG_ANSWER_BEFORE_BARRIER
  :: d_step { running && view[me].id[a] == LOST && reported[a] != LOST -> report(a, LOST) }
#endif
  od
}

/* The application declines the name. That waits while an attempt is open, and is too late once one has landed. From
 * then on every ID that has no outcome reads as lost, as it does in LedgerRecord.outcome. */
proctype Decline(byte me) {
end:
  do
#ifdef BUG_DECLINE_BESIDE_OPEN_ONE
  :: d_step { running && !healed && !view[me].declined && view[me].id[0] != LANDED && view[me].id[1] != LANDED ->
#else
  :: d_step { running && !healed && !view[me].declined && !(holds(0) || holds(1) || holds(2)) ->
#endif
              view[me].declined = true;
#ifdef BUG_DECLINE_LOSES_ONE_ID
              for (i : 0 .. 0) {
#else
              for (i : 0 .. IDS - 1) {
#endif
                if :: view[me].id[i] == UNKNOWN -> view[me].id[i] = LOST :: else fi
              }
#ifdef BUG_DECLINE_ANSWERED_BEFORE_BARRIER
              reportedDeclined = true;
#endif
              skip }
  od
}

/* What a leader does about one ticket, as its first coordinator or as a successor. */
proctype Coordinator(byte me; byte k) {
end:
  do
  :: d_step { running && isOpen && T.issuedIn < me && !T.inquire -> T.inquire = true }
#ifdef BUG_COMMIT_BEFORE_BEGIN
  :: d_step { running && isOpen && wereStaged && !T.commit -> T.commit = true; T.decided = true }
#endif
  :: d_step { running && isOpen && begun && wereStaged && !T.commit ->
              T.commit = true; T.decided = T.decided || T.issuedIn == me }
  :: d_step { running && isOpen && both(COMMITTED) -> report(T.id, LANDED); record = LANDED }
  :: d_step { running && isOpen && either(REFUSED) ->
              record = LOST; cancelLater();
#ifdef BUG_CANCEL_BEFORE_BEGIN
              T.cancel = true
#else
              T.cancel = T.cancel || begun
#endif
            }
  :: d_step { running && !healed && isOpen && T.issuedIn == me && !T.decided -> record = LOST; cancelLater() }   /* gives up */

  /* Rule 7: a part that is still staged asks about itself. */
  :: d_step { leading && either(STAGED) && !isOpen && !T.cancel && !T.cancelAtBarrier ->
              reach(REACH_ORPHAN_RECORDS_LOSS, record == UNKNOWN);
#ifdef BUG_ORPHAN_LOSES_ITS_RESEND
              if :: record > LANDED -> record = LOST :: else fi;
#endif
              if :: record == UNKNOWN -> record = LOST :: else fi;
              cancelLater() }
#ifdef BUG_ORPHAN_TRUSTS_MEMORY
  :: d_step { running && either(STAGED) && !isOpen && !T.cancel -> T.cancel = true; record = (record -> record : LOST) }
#endif
  od
}

proctype Log(byte me) {
end:
  do :: d_step { leading && (ahead(0) || ahead(1) || ahead(2) || view[me].declined != durable[me].declined
                             || heldBack(0) || heldBack(1) || heldBack(2)) -> barrier(); skip } od
}

#define P T.part[c]
proctype Part(byte k; byte c) {
end:
  do
  :: d_step { P == ABSENT && T.pend -> P = STAGED }
  :: d_step { P == ABSENT && (T.pend || T.inquire || T.cancel) -> P = REFUSED }
  :: d_step { P == STAGED && T.commit -> P = COMMITTED }
  :: d_step { P == STAGED && T.cancel -> P = DROPPED }
  od
}

inline elect() {
  view[term + 1].declined = durable[term].declined; durable[term + 1].declined = durable[term].declined;
  for (i : 0 .. IDS - 1) { view[term + 1].id[i] = durable[term].id[i]; durable[term + 1].id[i] = durable[term].id[i] }
  for (i : 0 .. TICKETS - 1) { heldBack(i) = false }
  term++
}

/* Deposed leaders stop, and whatever no open ticket's coordinator would send again is lost. */
inline heal() {
  healed = true;
  for (i : 0 .. TICKETS - 1) {
    ticket[i].pend = ticket[i].pend && ticket[i].issuedIn == term;
    ticket[i].inquire = false; ticket[i].commit = false; ticket[i].cancel = false
  }
}

/* Once nothing more can happen, nothing is reserved, and whatever was staged has an outcome. */
inline checkFinished() {
  for (i : 0 .. tickets - 1) {
    assert(ticket[i].part[0] != STAGED && ticket[i].part[1] != STAGED);
    assert(durable[term].id[ticket[i].id] <= LANDED);
    assert(reported[ticket[i].id] != UNKNOWN || (ticket[i].part[0] < STAGED && ticket[i].part[1] < STAGED))
  }
}

init {
  byte t, x;
  atomic {
    for (t : 0 .. TERMS - 1) {
      run Log(t); run Decline(t);
      for (x : 0 .. IDS - 1) { run Front(t, x) }
      for (x : 0 .. TICKETS - 1) { run Coordinator(t, x) }
    }
    for (x : 0 .. TICKETS - 1) { run Part(x, 0); run Part(x, 1) }
  }
  do
  :: d_step { term < TERMS - 1 -> elect(); skip }
  :: d_step { heal(); skip }; break
  od;
  timeout;
  d_step { checkFinished(); skip }
}

#define landed(k)     ((k) < TICKETS && (ticket[(k) % TICKETS].part[0] == COMMITTED || ticket[(k) % TICKETS].part[1] == COMMITTED))
#define dropped(k)    (ticket[(k) % TICKETS].part[0] == DROPPED || ticket[(k) % TICKETS].part[1] == DROPPED)
#define sound(k)      (!landed(k) || (!dropped(k) && reported[ticket[(k) % TICKETS].id] != LOST))
#define nameLandsOnce (landed(0) + landed(1) + landed(2) <= 1)
#define retried(same) (landed(1) && (ticket[0].id == ticket[1].id) == same && dropped(0))

active proctype Properties() {
end:
  if
  :: atomic { !nameLandsOnce -> assert(false) }
  :: atomic { !(sound(0) && sound(1) && sound(2)) -> assert(false) }   /* no partial, and no effect of a loss */
  :: atomic { reportedDeclined && (landed(0) || landed(1) || landed(2)) -> assert(false) }
  :: atomic { REACH == REACH_DECLINED_BESIDE_ORPHAN && reportedDeclined && ticket[0].part[0] == STAGED &&
              ticket[0].issuedIn < term && !ticket[0].inquire -> assert(false) }
  :: atomic { REACH == REACH_DECLINED_AFTER_A_LOSS && reportedDeclined && ticket[0].part[0] == REFUSED &&
              ticket[0].issuedIn == term -> assert(false) }
  :: atomic { REACH == REACH_RESEND_COMMITS_BESIDE_ORPHAN && retried(true) -> assert(false) }
  :: atomic { REACH == REACH_SECOND_ATTEMPT_COMMITS && retried(false) -> assert(false) }
  fi
}
