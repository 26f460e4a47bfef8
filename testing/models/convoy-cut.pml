/* One attempt at a cut over two shards, while three fused transactions write one key. See journal/convoys.md.
 *
 * Transactions 0 and 2 belong to shard 0, and transaction 1 to shard 1. Each is a block of its own. Shard 0 may elect a
 * successor, and the convoy's leader goes on deciding. The convoy may end at any block that convoy.pml allows.
 *
 * If the attempt succeeds, the cut holds all that was visible when it was asked for, and whatever precedes what it holds.
 * It holds nothing that may yet be discarded. With no fault the attempt succeeds, and everything lands.
 *
 * Not modelled: LAST and inherited tickets, which cut.pml has. A cut is a set of transactions, as the feeds give it.
 */
#include "reach.h"
#define REACH_CUT_BETWEEN_THEM 1
#define REACH_SUCCESSOR_INCLUDES_A_HELD_ROW 2
#define REACH_WAITS_AT_THE_GATE 3

#define NEW 0
#define ADMITTED 1
#define RESERVED 2
#define LISTED 3
#define COMMITTED 4     /* in the collection's memory, which frees the key */
#define RECORDED 5      /* in the shard's memory */
#define DURABLE 6       /* all its entries have committed */

#define IDLE 0
#define PROBED 1
#define PAUSED 2
#define RESUMED 3
#define REPORTED 4

#define NONE 7
#define shardOf(x) ((x) & 1)

byte phase[3], blockOf[3];
byte blocks, settled;
byte marked;            /* the last mark in shard 0's log */
byte ends = NONE;
byte step[2];
bool deposed, asked;
byte cut, visible;      /* sets of transactions */
hidden byte x, y;

#define has(set, n) ((((set) >> (n)) & 1) == 1)
#define holdsKey(a) (phase[a] == RESERVED || phase[a] == LISTED)
#define isReleased(a) (blockOf[a] != 0 && blockOf[a] <= (ends == NONE -> settled : ends))
#define isDurable(b) ((blockOf[0] == b && phase[0] == DURABLE) || (blockOf[1] == b && phase[1] == DURABLE) || (blockOf[2] == b && phase[2] == DURABLE))
#define wholeRun (!isDurable(1) -> 0 : (!isDurable(2) -> 1 : (!isDurable(3) -> 2 : 3)))
#define isOwn(s) (s == 1 || !deposed)

#ifdef BUG_FUSES_PAST_THE_GATE
#define passesGate(a) true
#else
#define passesGate(a) (step[shardOf(a)] != PAUSED || !isOwn(shardOf(a)))
#endif

/* A gate at admission would save a hop. But a transaction that it has let in may check its keys after the pause. */
#ifdef BUG_GATE_AT_ADMISSION
#define isDecided(a) (phase[a] >= ADMITTED)
#define mayAdmit(a) passesGate(a)
#define mayList(a) true
#else
#define mayAdmit(a) true
#define mayList(a) passesGate(a)
#ifdef BUG_COUNTS_ONLY_THE_RECORDED
#define isDecided(a) (phase[a] >= RECORDED)
#else
#define isDecided(a) (phase[a] >= LISTED)
#endif
#endif

#ifdef BUG_PROBES_WHILE_HOLDING
#define serves(s) true
#else
#define serves(s) (isOwn(s) || ends != NONE || (!isHeld(0) && !isHeld(2)))
#endif
#define isHeld(a) (phase[a] == DURABLE && blockOf[a] > marked)

/* A successor knows what its replica has applied. It may hold a row that the old leader knew to be settled. */
#define counts(a) (isOwn(shardOf(a)) -> isDecided(a) : isReleased(a) && (ends != NONE || marked >= blockOf[a]))

#ifdef BUG_REPORTS_BEFORE_SETTLING
#define isClosed(a) (!has(cut, a) || phase[a] >= RECORDED)
#else
#define isClosed(a) (!has(cut, a) || isReleased(a))
#endif
#define mayReport(s) (s == 1 -> isClosed(1) : isClosed(0) && isClosed(2))

#define TRANSACTION_STEPS(a) \
    :: d_step { phase[a] == NEW && ends == NONE && mayAdmit(a) -> phase[a] = ADMITTED } \
    :: d_step { phase[a] == ADMITTED && !holdsKey(0) && !holdsKey(1) && !holdsKey(2) -> phase[a] = RESERVED } \
    :: d_step { phase[a] == RESERVED && ends == NONE && mayList(a) -> phase[a] = LISTED; blocks++; blockOf[a] = blocks } \
    :: d_step { phase[a] == LISTED -> phase[a] = COMMITTED } \
    :: d_step { phase[a] == COMMITTED -> phase[a] = RECORDED } \
    :: d_step { phase[a] == RECORDED && ends == NONE && isOwn(shardOf(a)) -> phase[a] = DURABLE }

#define SHARD_STEPS(s) \
    :: d_step { asked && step[s] == IDLE && serves(s) -> step[s] = PROBED } \
    :: d_step { \
        step[s] == PROBED && step[1 - s] >= PROBED -> \
        step[s] = PAUSED; \
        cut = cut | (s == 1 -> counts(1) << 1 : counts(0) | counts(2) << 2) \
    } \
    :: d_step { \
        step[s] == PAUSED && step[1 - s] >= PAUSED -> \
        step[s] = RESUMED; \
        reach(REACH_WAITS_AT_THE_GATE, phase[s] == RESERVED) \
    } \
    :: d_step { step[s] == RESUMED && mayReport(s) -> step[s] = REPORTED; judge() }

inline judge() {
    if
    :: step[0] == REPORTED && step[1] == REPORTED ->
        assert((visible & ~cut) == 0);
        for (x : 0 .. 2) {
            assert(!has(cut, x) || isReleased(x));
            for (y : 0 .. 2) { assert(!has(cut, x) || blockOf[y] == 0 || blockOf[y] > blockOf[x] || has(cut, y)) }
        }
        reach(REACH_CUT_BETWEEN_THEM, cut == 1 && isReleased(1));
        reach(REACH_SUCCESSOR_INCLUDES_A_HELD_ROW, deposed && has(cut, 0) && blockOf[0] > settled)
    :: else
    fi
}

active proctype Node() {
    do
    TRANSACTION_STEPS(0)
    TRANSACTION_STEPS(1)
    TRANSACTION_STEPS(2)
    SHARD_STEPS(0)
    SHARD_STEPS(1)
    :: d_step { ends == NONE && settled < wholeRun -> settled++ }
    :: d_step { !deposed && marked < settled -> marked = settled }
    :: d_step { !asked -> asked = true; visible = isReleased(0) | isReleased(1) << 1 | isReleased(2) << 2 }
    /* An election later in the attempt only makes it fail. */
    :: d_step { !deposed && step[0] == IDLE -> deposed = true }
    :: d_step { deposed && ends == NONE -> ends = settled }
    :: d_step { deposed && ends == NONE -> ends = wholeRun }
    :: timeout -> break
    od;
    assert(deposed || (settled == 3 && step[0] == REPORTED && step[1] == REPORTED))
}
