/* When a collection may forget a part (rule 8). One ledger shard, one collection, three tickets.
 *
 * Tickets 0 and 1 belong to the shard's first term and ticket 2 to its second. Requests stay in the network for ever,
 * and watermarks arrive late and out of order. Ticket 0 may also need a dead collection, and then it never closes.
 */
#define TICKETS 3

#define REACH_FORGETS_ABOVE_OPEN_TICKET 1
#define REACH_IGNORES_LATE_PEND         2
#define REACH_KEEPS_COVERED_ORPHAN      3
#include "reach.h"

#define UNUSED 0
#define OPEN   1
#define CLOSED 2   /* its ID has an outcome */

#define ABSENT    0
#define STAGED    1
#define COMMITTED 2
#define BARRED    3   /* refused or dropped */

#define bit(x)    (1 << (x))
#define has(s, x) (((s) >> (x)) & 1)

/* The shard: what its leader has decided, and what its log has applied. */
byte term, decided[TICKETS], applied[TICKETS];
bool stuck;

/* The network. */
typedef Watermark { byte floor; byte open }
Watermark sent[2];
bool pend[TICKETS], commit[TICKETS], cancel[TICKETS];

/* The collection. */
Watermark known;
byte part[TICKETS];
bool everStaged[TICKETS], landed[TICKETS];

hidden byte i;

#define covered(w)    ((bit(w.floor) - 1) & ~w.open)
#define forgotten(k)  has(covered(known), k)
#define termOf(k)     ((k) / 2)
#define neverBegins(k) (applied[k] == UNUSED && termOf(k) < term)

#ifdef BUG_WATERMARK_FROM_MEMORY
#define source decided
#else
#define source applied
#endif
#define stillOpen ((source[0] == OPEN) + 2 * (source[1] == OPEN) + 4 * (source[2] == OPEN))
#ifdef BUG_FLOOR_WAITS_FOR_OLDEST
#define floorNow (source[0] == OPEN -> 0 : firstUnused)
#else
#define floorNow firstUnused
#endif
#define firstUnused (term == 0 -> (source[0] != UNUSED) + (source[1] != UNUSED) : 2 + (source[2] != UNUSED))
#ifdef BUG_NO_OPEN_LIST
#define openNow 0
#else
#define openNow stillOpen
#endif

inline receive(w) {
#ifdef BUG_LAST_WATERMARK_WINS
  known.open = w.open; known.floor = (w.floor > known.floor -> w.floor : known.floor);
#else
  i = covered(known) | covered(w);
  known.floor = (w.floor > known.floor -> w.floor : known.floor);
  known.open = (bit(known.floor) - 1) & ~i;
#endif
  for (i : 0 .. TICKETS - 1) {   /* a request about a ticket that is or may yet be open is never ignored */
    assert(!forgotten(i) || applied[i] == CLOSED || neverBegins(i))
  }
  reach(REACH_FORGETS_ABOVE_OPEN_TICKET, stuck && applied[0] == OPEN && forgotten(1) && landed[1])
}

#define k _pid
active [TICKETS] proctype Ticket() {
end:
  do
  /* Its coordinator. */
  :: d_step { termOf(k) == term && !pend[k] && (k != 1 || pend[0]) -> decided[k] = OPEN; pend[k] = true }
  :: d_step { decided[k] == OPEN && applied[k] == OPEN && everStaged[k] && !commit[k] -> commit[k] = true }
  :: d_step { decided[k] == OPEN && landed[k] && !(stuck && k == 0) -> decided[k] = CLOSED }
  :: d_step { decided[k] == OPEN && !commit[k] && !(stuck && k == 0) && (termOf(k) == term || part[k] == BARRED) ->
              decided[k] = CLOSED }
  :: d_step { decided[k] == UNUSED && part[k] == STAGED -> decided[k] = CLOSED }   /* an orphan asks */
  :: d_step { applied[k] == CLOSED && !commit[k] && !cancel[k] -> cancel[k] = true }

  /* Its part. */
  :: d_step { part[k] == ABSENT && pend[k] && !forgotten(k) -> part[k] = STAGED; everStaged[k] = true }
  :: d_step { part[k] == ABSENT && pend[k] && !forgotten(k) && !everStaged[k] -> part[k] = BARRED }
  :: d_step { part[k] == STAGED && commit[k] -> assert(!landed[k]); part[k] = COMMITTED; landed[k] = true }
  :: d_step { part[k] == STAGED && cancel[k] ->
              reach(REACH_KEEPS_COVERED_ORPHAN, forgotten(k) && termOf(k) < term); part[k] = BARRED }
  :: d_step { part[k] >= COMMITTED && forgotten(k) -> reach(REACH_IGNORES_LATE_PEND, landed[k]); part[k] = ABSENT }
#ifdef BUG_FORGETS_OPEN_PARTS
  :: d_step { part[k] == STAGED && forgotten(k) -> part[k] = ABSENT }
#endif
  od
}

#define ahead(x) (decided[x] != applied[x])
#define isNews(w) (w.floor != floorNow || w.open != openNow)

/* Once nothing more can happen, only an open ticket takes up memory, and whatever was staged has an outcome. */
inline checkFinished() {
  for (i : 0 .. TICKETS - 1) {
    assert(part[i] == ABSENT || applied[i] == OPEN);
    assert(!everStaged[i] || applied[i] != UNUSED)
  }
}

active proctype Shard() {
  if :: stuck = true :: skip fi;
  do
  :: d_step { ahead(0) || ahead(1) || ahead(2) -> for (i : 0 .. TICKETS - 1) { applied[i] = decided[i] }; skip }
  :: d_step { term == 0 -> term = 1; for (i : 0 .. TICKETS - 1) { decided[i] = applied[i] }; skip }
  :: d_step { isNews(sent[0]) -> sent[0].floor = floorNow; sent[0].open = openNow }
  :: d_step { isNews(sent[1]) -> sent[1].floor = floorNow; sent[1].open = openNow }
  :: d_step { covered(sent[0]) & ~covered(known) -> receive(sent[0]) }
  :: d_step { covered(sent[1]) & ~covered(known) -> receive(sent[1]) }
#ifdef BUG_LAST_WATERMARK_WINS
  :: d_step { sent[1].open != known.open -> receive(sent[1]) }
#endif
  :: timeout -> d_step { checkFinished(); skip }; break
  od
}
