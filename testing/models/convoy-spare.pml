/* A convoy runs only while four nodes count in every one of its groups. See journal/convoys.md.
 *
 * Two groups have the voters 0 to 4. A fault takes a whole node for good, or one member, which restarts its node. There
 * may be any number of faults, but the next comes only once the cluster has done what it can about the last. A running
 * convoy always has a share held in both groups, and any node that counts in both may lead the next.
 *
 * It checks that no group with a majority then holds a share for ever. REACH_TWO_FAULTS_AT_ONCE_STOP_IT shows the case
 * that remains.
 */
#include "reach.h"
#define REACH_TWO_FAULTS_AT_ONCE_STOP_IT 1
#define REACH_ONE_GROUP_GOES_ON_ALONE 2
#define REACH_A_SECOND_CONVOY_IS_CUT_OFF 3

#define NONE 7
#define has(set, n) ((((set) >> (n)) & 1) == 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))

byte counting[2] = 31;
bool holds[2];
bool running, hasAnEnd, hadAFault, hadTwoAtOnce, isSecond;
byte leader = NONE;     /* while its process lasts */

#define hasMajority(g) (count(counting[g]) >= 3)
#ifdef BUG_THREE_ARE_ENOUGH
#define hasSlack (counting[0] == counting[1] && count(counting[0]) >= 3)
#else
#ifdef BUG_ONE_GROUP_WITH_FOUR_IS_ENOUGH
#define hasSlack (count(counting[0]) >= 4 && hasMajority(1))
#else
#define hasSlack (count(counting[0] & counting[1]) >= 4)
#endif
#endif

#ifdef BUG_RUNS_ON_WITHOUT_THE_SPARE
#define mustGiveUp (running && !(hasMajority(0) && hasMajority(1)))
#else
#define mustGiveUp (running && !hasSlack)
#endif

#define mayEnd(g) (holds[g] && !running && hasMajority(g) && (leader != NONE || hasAnEnd || hasMajority(1 - g)))
#define isAtRest (!mustGiveUp && !mayEnd(0) && !mayEnd(1))
#define mayFail (isAtRest || (REACH == REACH_TWO_FAULTS_AT_ONCE_STOP_IT && !hadTwoAtOnce))

inline fail(n, inFirst, inSecond) {
    hadTwoAtOnce = hadTwoAtOnce || !isAtRest;
    reach(REACH_A_SECOND_CONVOY_IS_CUT_OFF, running && isSecond && leader == n);
    counting[0] = counting[0] & ~(inFirst << n);
    counting[1] = counting[1] & ~(inSecond << n);
    running = running && leader != n;
    leader = (leader == n -> NONE : leader);
    hadAFault = true
}

#define NODE_STEPS(n) \
    :: d_step { mayFail && has(counting[0] | counting[1], n) -> fail(n, 1, 1) } \
    :: d_step { mayFail && has(counting[0], n) -> fail(n, 1, 0) } \
    :: d_step { mayFail && has(counting[1], n) -> fail(n, 0, 1) } \
    :: d_step { \
        !holds[0] && !holds[1] && hasSlack && has(counting[0] & counting[1], n) -> \
        leader = n; running = true; holds[0] = true; holds[1] = true; hasAnEnd = false; isSecond = hadAFault \
    }

#define waits(g) (isAtRest && holds[g] && hasMajority(g) && !(running && hasMajority(1 - g)))

active proctype Cell() {
end:
    do
    NODE_STEPS(0)
    NODE_STEPS(1)
    NODE_STEPS(2)
    NODE_STEPS(3)
    NODE_STEPS(4)
    :: d_step { running -> running = false }
    :: d_step { mayEnd(0) -> holds[0] = false; hasAnEnd = true }
    :: d_step { mayEnd(1) -> holds[1] = false; hasAnEnd = true }
    :: d_step {
        waits(0) || waits(1) ->
        reach(REACH_TWO_FAULTS_AT_ONCE_STOP_IT, true);
        assert(hadTwoAtOnce)
    }
    :: d_step { REACH == REACH_ONE_GROUP_GOES_ON_ALONE && hasMajority(0) && !holds[0] && !hasMajority(1) && hasAnEnd -> assert(false) }
    od
}
