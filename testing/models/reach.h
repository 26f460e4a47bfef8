/* With -DREACH=REACH_X the search must fail. That shows that X can happen, so the properties are not empty. */
#ifndef REACH
#define REACH 0
#endif
#define reach(goal, condition) assert(!(REACH == goal && (condition)))
