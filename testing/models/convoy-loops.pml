/* Blocks across loops. Two collections and a ledger shard each run on a thread of their own. See journal/convoys.md.
 *
 * Transactions 0 and 1 are fused, and may be two sends of one name. Transaction 2 takes two rounds, and its holds may
 * run out at any time. In each collection a transaction checks the key, checks and writes it, or writes another.
 *
 * The shard admits a fused transaction, each collection checks and reserves its part, and the shard adds it to the open
 * block. A closed block is a list, which each collection commits in one step, and then the shard, with the revisions.
 *
 * In every state it tries each end that convoy.pml allows, keeping only the entries that must then survive, and checks that:
 * - block numbers never fall in a log, and a fused transaction has all its parts and its row, or nothing;
 * - the write that a part read survives with it, and is the one before it. All that has committed has a serial order;
 * - a name lands at most once, and a COMMIT is sent only for parts whose staging survives.
 * In the end no key is reserved and every block is settled.
 *
 * Deep: -DEVERY_SHAPE
 */
#include "reach.h"
#define REACH_TWO_IN_ONE_BLOCK 1
#define REACH_READS_AN_UNSETTLED_WRITE 2
#define REACH_ALL_LAND 3
#define REACH_OVERTAKES 4
#define REACH_LOOPS_IN_DIFFERENT_BLOCKS 5

#define PLAIN 2         /* the transaction that takes two rounds */
#define NOBODY 3
#define NEVER 7
#define most(a, b) ((a) > (b) -> (a) : (b))

#define OTHER 0
#define CHECK 1
#define WRITE 2

/* A fused transaction. */
#define NEW 0
#define ADMITTED 1
#define LISTED 2
#define HINDERED 3
/* A part. */
#define ABSENT 0
#define RESERVED 1
#define REVOKED 2
#define COMMITTED 3
#define REFUSED 4

typedef Part {
    byte mode;
    byte state;
    byte read = NOBODY; /* the key's last writer when it was checked */
    byte place;         /* among the collection's commits */
    byte needs          /* its latest entry survives if the end is at least this */
};
Part parts[6];
#define part(x, g) parts[2 * (x) + (g)]
byte phase[2], blockOf[2], rowIn[2];
bool oneName, commitSent;
byte closed, settled;
byte done[3];           /* the last block that each loop has logged. The third is the shard's */
byte lastHeld[2];       /* the last block with an entry in that collection */
byte writer[2] = NOBODY;
byte commits[2];
byte behind[2];         /* the last held block ahead of the plain part's latest entry */
byte behindAtCommit;
hidden byte x, u, g, k;

#define conflict(a, b, c) (part(a, c).mode != OTHER && part(b, c).mode != OTHER && part(a, c).mode + part(b, c).mode > 2)
#ifdef BUG_CHECKS_WITHOUT_RESERVING
#define blocks(b, a, c) (b != a && b == PLAIN && part(b, c).state == RESERVED && conflict(a, b, c))
#else
#define blocks(b, a, c) (b != a && part(b, c).state == RESERVED && conflict(a, b, c))
#endif
#define isFree(a, c) (!blocks(0, a, c) && !blocks(1, a, c) && !blocks(2, a, c))

inline reserve(a, c) {
    part(a, c).state = RESERVED;
    part(a, c).read = (part(a, c).mode == OTHER -> NOBODY : writer[c])
}

inline commit(a, c) {
    part(a, c).state = COMMITTED;
    commits[c]++;
    part(a, c).place = commits[c];
    writer[c] = (part(a, c).mode == WRITE -> a : writer[c])
}

#ifdef BUG_A_CHECK_LEAVES_NO_ENTRY
#define leavesAnEntry(a, c) (part(a, c).mode != CHECK)
#else
#define leavesAnEntry(a, c) (part(a, c).state == COMMITTED)
#endif

inline commitFused(a, c) {
    commit(a, c);
    part(a, c).needs = blockOf[a];
#ifndef BUG_SPARES_THE_REVOKED
    if
    :: part(PLAIN, c).state == REVOKED && conflict(a, PLAIN, c) -> part(PLAIN, c).state = REFUSED; reach(REACH_OVERTAKES, true)
    :: else
    fi;
#endif
    if
    :: leavesAnEntry(a, c) ->
        assert(lastHeld[c] <= blockOf[a]);
        lastHeld[c] = blockOf[a];
        /* A plain entry is sure to survive once a later held entry does. */
        part(PLAIN, c).needs = (part(PLAIN, c).needs == NEVER -> blockOf[a] : part(PLAIN, c).needs)
    :: else
    fi
}

#define isChecked(a) (part(a, 0).state != ABSENT && part(a, 1).state != ABSENT)
#define passed(a) (part(a, 0).state == RESERVED && part(a, 1).state == RESERVED)
#ifdef BUG_LEAVES_THE_NAME_FREE
#define nameIsFree(a) (!oneName || rowIn[1 - a] == 0)
#else
#define nameIsFree(a) (!oneName || phase[1 - a] == NEW || phase[1 - a] == HINDERED)
#endif
#ifdef BUG_ANSWERS_AHEAD_OF_THE_HELD
#define mayAnswer(c) true
#else
#define mayAnswer(c) (behind[c] <= settled)
#endif

#define survives(a, c) (part(a, c).state == COMMITTED && part(a, c).needs <= k)
#define precedesIn(a, b, c) (conflict(a, b, c) && part(a, c).state == COMMITTED && part(b, c).state == COMMITTED && part(a, c).place < part(b, c).place)
#define precedes(a, b) (precedesIn(a, b, 0) || precedesIn(a, b, 1))
#define isRing(a, b, c) (precedes(a, b) && (precedes(b, a) || (precedes(b, c) && precedes(c, a))))
#define logged (done[0] < done[1] -> (done[0] < done[2] -> done[0] : done[2]) : (done[1] < done[2] -> done[1] : done[2]))

inline judge() {
    assert(!isRing(0, 1, 2) && !isRing(0, 2, 1) && !isRing(1, 2, 0));
    assert(!oneName || rowIn[0] == 0 || rowIn[1] == 0);
    for (k : settled .. logged) {
        for (x : 0 .. 1) {
            assert(survives(x, 0) == survives(x, 1) && survives(x, 0) == (rowIn[x] != 0 && rowIn[x] <= k));
            for (g : 0 .. 1) {
                u = part(x, g).read;
                assert(!survives(x, g) || u == NOBODY || survives(u, g))
            }
        }
        assert(!commitSent || (behindAtCommit <= k))
    }
    skip
}

#define FUSED_STEPS(a) \
    :: d_step { phase[a] == NEW && nameIsFree(a) -> phase[a] = ADMITTED; blockOf[a] = numberAtTheStart } \
    :: d_step { phase[a] == ADMITTED && passed(a) -> phase[a] = LISTED; blockOf[a] = numberOnceChecked(a) } \
    :: d_step { phase[a] == ADMITTED && isChecked(a) && !passed(a) -> phase[a] = HINDERED }

#define PART_STEPS(a, c) \
    :: d_step { phase[a] == ADMITTED && part(a, c).state == ABSENT && isFree(a, c) -> reserve(a, c) } \
    :: d_step { phase[a] == ADMITTED && part(a, c).state == ABSENT && !isFree(a, c) -> part(a, c).state = REFUSED } \
    :: d_step { phase[a] == HINDERED && part(a, c).state == RESERVED -> part(a, c).state = REFUSED; part(a, c).read = NOBODY } \
    :: d_step { commitsAtOnce && phase[a] == LISTED && part(a, c).state == RESERVED -> commitFused(a, c) }

#ifdef BUG_NUMBERED_AT_THE_START
#define numberAtTheStart (closed + 1)
#define numberOnceChecked(a) blockOf[a]
#else
#define numberAtTheStart 0
#define numberOnceChecked(a) (closed + 1)
#endif
#ifdef BUG_COMMITS_AS_IT_ARRIVES
#define commitsAtOnce true
#else
#define commitsAtOnce false
#endif

inline logBlock(c) {
    done[c]++;
    for (x : 0 .. 1) {
        if
        :: phase[x] == LISTED && blockOf[x] <= done[c] && part(x, c).state == RESERVED ->
            assert(part(x, c).mode == OTHER || part(x, c).read == writer[c]);
            commitFused(x, c)
        :: else
        fi
    }
    skip
}

inline logPlain(c) {
    part(PLAIN, c).needs = NEVER;
    behind[c] = lastHeld[c]
}

#define isStaged(c) (part(PLAIN, c).state == RESERVED || part(PLAIN, c).state == REVOKED)
#define COLLECTION_STEPS(c) \
    PART_STEPS(0, c) \
    PART_STEPS(1, c) \
    :: d_step { done[c] < closed -> logBlock(c) } \
    :: d_step { part(PLAIN, c).state == ABSENT && isFree(PLAIN, c) -> reserve(PLAIN, c); logPlain(c) } \
    :: d_step { part(PLAIN, c).state == RESERVED && part(PLAIN, c).mode != OTHER -> part(PLAIN, c).state = REVOKED } \
    :: d_step { \
        commitSent && isStaged(c) && isFree(PLAIN, c) -> \
        assert(part(PLAIN, c).mode != WRITE || part(PLAIN, c).read == writer[c]); \
        commit(PLAIN, c); \
        logPlain(c) \
    }

inline shape(a, first, second) {
    part(a, 0).mode = first;
    part(a, 1).mode = second
}

inline anyShape(a) {
    if
    :: shape(a, WRITE, WRITE)
    :: shape(a, CHECK, WRITE)
    :: shape(a, WRITE, CHECK)
#ifdef EVERY_SHAPE
    :: shape(a, CHECK, CHECK)
    :: shape(a, OTHER, CHECK)
    :: shape(a, WRITE, OTHER)
    :: shape(a, OTHER, OTHER)
#endif
    :: shape(a, OTHER, WRITE)
    :: shape(a, CHECK, OTHER)
    fi
}

active proctype Node() {
    atomic {
        if
        :: anyShape(0); anyShape(1); anyShape(PLAIN)
        :: oneName = true
        fi
    }
    do
    FUSED_STEPS(0)
    FUSED_STEPS(1)
    COLLECTION_STEPS(0)
    COLLECTION_STEPS(1)
    :: d_step { (phase[0] == LISTED && blockOf[0] > closed) || (phase[1] == LISTED && blockOf[1] > closed) -> closed++ }
    /* A row needs the revisions of its parts. */
    :: d_step {
#ifdef BUG_THE_SHARD_DOES_NOT_WAIT
        done[2] < closed ->
#else
        done[2] < done[0] && done[2] < done[1] ->
#endif
        done[2]++;
        for (x : 0 .. 1) {
            if
            :: rowIn[x] == 0 && phase[x] == LISTED && blockOf[x] <= done[2] && part(x, 0).state == COMMITTED && part(x, 1).state == COMMITTED ->
                rowIn[x] = done[2]
            :: else
            fi
        }
        skip
    }
    :: d_step { settled < logged -> settled++ }
    :: d_step {
        !commitSent && part(PLAIN, 0).state != ABSENT && part(PLAIN, 1).state != ABSENT && mayAnswer(0) && mayAnswer(1) ->
        commitSent = true;
        behindAtCommit = most(behind[0], behind[1])
    }
    :: timeout -> break
    od;
    skip;
    d_step {
        assert(settled == closed);
        for (x : 0 .. 5) { assert(parts[x].state == COMMITTED || parts[x].state == REFUSED || (oneName && x < 4 && phase[x / 2] == NEW)) }
        reach(REACH_TWO_IN_ONE_BLOCK, !oneName && rowIn[0] == 1 && rowIn[1] == 1);
        reach(REACH_ALL_LAND, commits[0] == 3 && commits[1] == 3 && precedes(0, 2) && precedes(2, 1))
    }
}

/* It may take its one step in any state. */
active proctype Judge() {
    d_step {
        judge();
        reach(REACH_READS_AN_UNSETTLED_WRITE, part(1, 0).read == 0 && part(1, 0).state == COMMITTED && settled == 0);
        reach(REACH_LOOPS_IN_DIFFERENT_BLOCKS, done[0] == done[1] + 2)
    }
}
