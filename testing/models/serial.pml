/* Transactions over two collections whose holds run out: is there one serial order of all that landed? (rule 10)
 *
 * There is no coordinator here, only what any number of them can cause. A staged part may be revoked at any time, as
 * with a hold of zero. RESTAGE may arrive at any time. COMMIT may arrive at any time once every part has been staged,
 * so also from a deposed coordinator, in the midst of its successor's RESTAGE or CANCEL.
 *
 * When all have ended, every order of the transactions is tried. In one of them each check must see what it saw, each
 * bound must hold, and the keys must end as they did.
 *
 * Deep: -DEVERY_TRIPLE
 */
#define REACH_LANDS_AFTER_REVOCATION    1
#define REACH_LANDS_AFTER_A_RIVAL_ADD   2
#define REACH_OVERTAKEN_LOSS            3
#define REACH_OVERTAKEN_PARTIAL         4
#define REACH_ALL_FOUR_COMMIT           5
#include "reach.h"

#define ABSENT    0
#define STAGED    1
#define REVOKED   2
#define COMMITTED 3
#define FAILED    4   /* refused or dropped */

/* What a part does. Each collection has one key that parts fight over. */
#define NO_PART   0
#define CHECK     1
#define CHECK_ALL 2   /* checks the whole collection's revision */
#define PUT_OWN   3   /* writes a key that nobody else uses */
#define PUT       4
#define UPDATE    5   /* checks and puts */
#define DELETE    6
#define DEBIT     7   /* adds -1, with a minimum */
#define CREDIT    8   /* adds 1 */

#define MOST 4
/* Part p belongs to transaction p / 2, and to collection p % 2. */
byte kind[2 * MOST], state[2 * MOST];
bool overtaken[2 * MOST];
byte revisionSeen[2 * MOST], valueSeen[2 * MOST];
bool met[2 * MOST];       /* not in the system: a rival for its key has committed since it was staged */
bool asked[MOST];         /* a successor was told that no part had committed */
byte transactions, minimum;

/* A key's value says who put it, and what was added since. Its revision is its last writer, or 0 if it is absent. */
#define ZERO 4
#define valuePutBy(t) (16 * ((t) + 1) + ZERO)
#define amount(value) ((value) % 16)
byte value[2] = ZERO, revision[2], writers[2];

hidden byte q, debits, step, t, c, used, order, fits, found, replayed[2], replayedWriters[2];
hidden int code, rest, codes;

#define writes(p)   (kind[p] >= PUT_OWN)
#define adds(p)     (kind[p] >= DEBIT)
#define usesKey(p)  (kind[p] == CHECK || kind[p] >= PUT)
#define checks(p)   (kind[p] == CHECK || kind[p] == UPDATE)
#define keyConflict(a, b)   (usesKey(a) && usesKey(b) && (writes(a) || writes(b)) && !(adds(a) && adds(b)))
#define wholeConflict(a, b) ((kind[a] == CHECK_ALL && writes(b)) || (kind[b] == CHECK_ALL && writes(a)))
#define conflict(a, b)      (keyConflict(a, b) || wholeConflict(a, b))
#define rival(p)    (q != p && q % 2 == p % 2)
#define room(p)     (amount(value[p % 2]) - minimum)
#define valid(p)    (!(checks(p) && revisionSeen[p] != revision[p % 2]) && \
                     !(kind[p] == CHECK_ALL && revisionSeen[p] != writers[p % 2]) && !(kind[p] == DEBIT && room(p) < 1))
#define sibling(p)  (p + 1 - 2 * (p % 2))
#define isOpen(p)   (state[p] == STAGED || state[p] == REVOKED)

#if defined(BUG_OWN_CHECKS_SUFFICE)            /* the rule before this one */
#define overtakes(p, q) false
#elif defined(BUG_ONLY_WRITERS_OVERTAKE)
#define overtakes(p, q) (conflict(p, q) && writes(p))
#elif defined(BUG_ONLY_WRITERS_ARE_OVERTAKEN)  /* a key can be absent again */
#define overtakes(p, q) (conflict(p, q) && writes(q))
#elif defined(BUG_ONLY_KEYS_CONFLICT)
#define overtakes(p, q) keyConflict(p, q)
#elif defined(BUG_EVERY_COMMIT_OVERTAKES)      /* serializable, but it makes needless partials */
#define overtakes(p, q) true
#else
#define overtakes(p, q) conflict(p, q)
#endif

inline countStagedDebits(p) {
  debits = 0;
  for (q : 0 .. 2 * MOST - 1) { debits = debits + (q % 2 == p % 2 && state[q] == STAGED && kind[q] == DEBIT) }
}

inline finish(p, how) {
  state[p] = how; overtaken[p] = false; met[p] = false; revisionSeen[p] = (kind[p] == CHECK_ALL -> revisionSeen[p] : 0)
}

/* PEND, and RESTAGE or COMMIT of a revoked part. While staged rivals are in its way, the part stays as it was. */
inline admit(p) {
  countStagedDebits(p);
  fits = (kind[p] != DEBIT || debits < room(p));
  for (q : 0 .. 2 * MOST - 1) { fits = fits && !(rival(p) && state[q] == STAGED && conflict(p, q)) }
  if
  :: !valid(p) || overtaken[p] ->
     assert(state[p] == ABSENT || met[p]);   /* promise 6: only a rival that really took its keys drops a part */
     reach(REACH_OVERTAKEN_LOSS, valid(p) && state[sibling(p)] == COMMITTED && !writes(sibling(p)));
     reach(REACH_OVERTAKEN_PARTIAL, valid(p) && state[sibling(p)] == COMMITTED && writes(sibling(p)));
     finish(p, FAILED)
  :: valid(p) && !overtaken[p] && fits ->
     state[p] = STAGED;
#ifdef BUG_STAGING_OVERTAKES                   /* serializable, but the rival may yet be cancelled */
     for (q : 0 .. 2 * MOST - 1) { overtaken[q] = overtaken[q] || (rival(p) && state[q] == REVOKED && conflict(p, q)) }
#endif
  :: else
  fi
}

inline overtake(p) {
  countStagedDebits(p);
  for (q : 0 .. 2 * MOST - 1) {
    if
    :: rival(p) && state[q] == REVOKED ->
       met[q] = met[q] || conflict(p, q) || (adds(p) && adds(q));
       overtaken[q] = overtaken[q] || overtakes(p, q);
       if
       :: adds(p) && kind[q] == DEBIT && !overtaken[q] ->
#ifndef BUG_ADDS_ALWAYS_COMMUTE
          overtaken[q] = (debits >= room(p));
#endif
#ifndef BUG_EACH_ADD_FITS_ALONE
          debits++
#endif
          skip
       :: else
       fi
    :: else
    fi
  }
}

inline write(p, key, written) {
  written = written | (writes(p) << (p / 2));
  if
  :: kind[p] == PUT || kind[p] == UPDATE -> key = valuePutBy(p / 2)
  :: kind[p] == DELETE -> key = ZERO
  :: kind[p] == DEBIT -> key--
  :: kind[p] == CREDIT -> key++
  :: else
  fi
}

inline commit(p) {
  reach(REACH_LANDS_AFTER_A_RIVAL_ADD, met[p] && kind[p] == DEBIT);
  overtake(p);
  write(p, value[p % 2], writers[p % 2]);
  if :: kind[p] >= PUT -> revision[p % 2] = (kind[p] == DELETE -> 0 : p / 2 + 1) :: else fi;
  finish(p, COMMITTED)
}

/* A refused part was never staged, so nothing of its transaction commits. */
#define wasStaged(p) (kind[p] == NO_PART || (state[p] != ABSENT && everStaged[p]))
bool everStaged[2 * MOST];

proctype Part(byte p) {
end:
  do
  :: d_step { state[p] == ABSENT ->                                            /* its client reads, and PEND arrives */
       revisionSeen[p] = (kind[p] == CHECK_ALL -> writers[p % 2] : (checks(p) -> revision[p % 2] : 0));
       valueSeen[p] = (checks(p) -> value[p % 2] : 0);
       admit(p);
       everStaged[p] = (state[p] == STAGED);
       if :: state[p] == ABSENT -> revisionSeen[p] = 0; valueSeen[p] = 0 :: else fi }
  :: d_step { state[p] == ABSENT && transactions == 2 -> state[p] = FAILED }   /* refused, as when it times out */
  :: d_step { state[p] == STAGED -> state[p] = REVOKED }
  :: d_step { state[p] == REVOKED ->                                           /* RESTAGE */
#ifdef BUG_RESTAGE_FORGIVES                    /* "nothing has committed yet, so it may as well start again" */
       overtaken[p] = overtaken[p] && !asked[p / 2];
#endif
       admit(p); skip }
  :: d_step { isOpen(p) && wasStaged(sibling(p)) ->                            /* COMMIT */
       if
       :: state[p] == REVOKED -> admit(p); reach(REACH_LANDS_AFTER_REVOCATION, state[p] == STAGED)
       :: else
       fi;
       if :: state[p] == STAGED -> commit(p) :: else fi }
  :: d_step { isOpen(p) && state[sibling(p)] == FAILED -> finish(p, FAILED) }     /* CANCEL */
#ifdef BUG_RESTAGE_FORGIVES
  :: d_step { isOpen(p) && isOpen(sibling(p)) && !asked[p / 2] -> asked[p / 2] = true }
#endif
#ifdef BUG_OVERTAKEN_IS_NOT_LOGGED
  :: d_step { overtaken[p] -> overtaken[p] = false }                           /* the collection's leader changes */
#endif
  od
}

inline replay(p) {
  if
  :: state[p] == COMMITTED ->
     fits = fits && !(checks(p) && valueSeen[p] != replayed[p % 2]) &&
            !(kind[p] == CHECK_ALL && revisionSeen[p] != replayedWriters[p % 2]) &&
            !(kind[p] == DEBIT && amount(replayed[p % 2]) <= minimum);
     write(p, replayed[p % 2], replayedWriters[p % 2])
  :: else
  fi
}

/* Each order is a number, with one digit for each step. */
inline findSerialOrder() {
  found = false;
  codes = 1;
  for (step : 1 .. transactions) { codes = codes * transactions }
  for (code : 0 .. codes - 1) {
    rest = code; used = 0; fits = !found;
    replayed[0] = ZERO; replayed[1] = ZERO; replayedWriters[0] = 0; replayedWriters[1] = 0;
    for (step : 1 .. transactions) {
      t = rest % transactions; rest = rest / transactions;
      fits = fits && !((used >> t) & 1); used = used | (1 << t);
      for (c : 0 .. 1) { order = 2 * t + c; if :: fits -> replay(order) :: else fi }
    }
    found = found || (fits && replayed[0] == value[0] && replayed[1] == value[1])
  }
}

inline anyKind(p) { select(pick : CHECK .. CREDIT); kind[p] = pick }
inline parts(n, first, second) { kind[2 * n] = first; kind[2 * n + 1] = second }

init {
  byte pick;
  atomic {
    minimum = ZERO - 1;
    if
#ifdef EVERY_TRIPLE   /* of every kind in one collection, with the other to force an order on them */
    :: transactions = 3; anyKind(0); anyKind(2); anyKind(4); kind[1] = UPDATE; kind[3] = UPDATE; kind[5] = UPDATE;
end_mirror_image:
       kind[0] <= kind[2] && kind[2] <= kind[4]
#else
    :: transactions = 2; anyKind(0); anyKind(1); anyKind(2); anyKind(3);
end_mirror_image:
       kind[0] <= kind[2] && kind[0] <= kind[1]
    :: transactions = 3; parts(0, CHECK, UPDATE); parts(1, PUT, UPDATE); parts(2, DELETE, UPDATE)
    :: transactions = 3; parts(0, DEBIT, UPDATE); parts(1, DEBIT, UPDATE); parts(2, CREDIT, UPDATE)
    :: transactions = 4; minimum = ZERO - 2;
       parts(0, DEBIT, UPDATE); parts(1, DEBIT, UPDATE); parts(2, DEBIT, UPDATE); parts(3, CREDIT, UPDATE)
#endif
    fi;
    for (pick : 0 .. 2 * transactions - 1) { run Part(pick) }
    pick = 0
  }
  timeout;
  d_step {
    findSerialOrder();
    assert(found);
    reach(REACH_ALL_FOUR_COMMIT, writers[0] == 15 && writers[1] == 15)
  }
}
