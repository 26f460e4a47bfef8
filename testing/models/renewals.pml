/* One transaction whose parts may answer slowly for ever (rules 3 and 9).
 *
 * Time passes in ticks of half a hold. The coordinator renews both parts until their answers come within its window, and
 * then sends COMMIT, which arrives within the hold. A rival revokes a part as soon as it may, and the collections' leaders
 * change at any time. No part may be revoked once COMMIT is sent, and the renewals must end.
 */
#define HOLD     2
#define SLOWEST  4   /* ticks for a question and its answer */
#define MOST_RENEWALS 4

#define REACH_WIDEST_WINDOW        1
#define REACH_NEW_LEADER_PROTECTS  2
#include "reach.h"

#define IDLE     0
#define ASKED    1
#define RENEWED  2   /* the answer is on its way */
#define ANSWERED 3

byte talk[2], heldFor[2], doubled[2];   /* doubled is what the collection's leader knows */
bool revoked[2], committed[2], newLeader;
byte doublings, renewals, askedAgo, sentAgo;
bool sent;

#define window(n)     ((HOLD / 2) << (n))
#ifdef BUG_PROTECTION_DOES_NOT_GROW
#define protection(p) (window(0) + HOLD)
#else
#define protection(p) (window(doubled[p]) + HOLD)
#endif
#define answered      (talk[0] == ANSWERED && talk[1] == ANSWERED)
#ifdef BUG_COMMITS_AFTER_THREE_TRIES
#define fresh         (askedAgo <= window(doublings) || renewals == 2)
#else
#define fresh         (askedAgo <= window(doublings))
#endif

proctype Part(byte p) {
end:
  do
  :: d_step { talk[p] == ASKED -> talk[p] = RENEWED; revoked[p] = false; heldFor[p] = 0; doubled[p] = doublings }
  :: d_step { talk[p] == RENEWED -> talk[p] = ANSWERED }
  :: d_step { !committed[p] && !revoked[p] && heldFor[p] > protection(p) -> revoked[p] = true }
  :: d_step { sent && !committed[p] -> assert(!revoked[p]); committed[p] = true }
  :: d_step { !committed[p] && !revoked[p] && heldFor[p] > 0 ->   /* an election */
#ifdef BUG_WINDOW_IS_NOT_LOGGED
       doubled[p] = 0;
#endif
       heldFor[p] = 0; newLeader = true }
  od
}

proctype Coordinator() {
end:
  do
  :: d_step { !sent && answered && fresh -> sent = true }
  :: d_step { !sent && (talk[0] == IDLE || (answered && !fresh)) ->
#ifndef BUG_WINDOW_IS_FIXED
       doublings = doublings + (renewals > 0);
#endif
       renewals++; assert(renewals <= MOST_RENEWALS);
       talk[0] = ASKED; talk[1] = ASKED; askedAgo = 0 }
  od
}

#define awaitsAnswers (!sent && talk[0] != IDLE && !answered && askedAgo < SLOWEST)
#define commitTravels (sent && !(committed[0] && committed[1]) && sentAgo < HOLD)

init {
  atomic { run Part(0); run Part(1); run Coordinator() }
  do
  :: d_step { awaitsAnswers || commitTravels ->
       askedAgo = askedAgo + !sent; sentAgo = sentAgo + sent;
       heldFor[0] = heldFor[0] + (heldFor[0] < 16); heldFor[1] = heldFor[1] + (heldFor[1] < 16) }
  :: committed[0] && committed[1] -> break
  od;
  reach(REACH_WIDEST_WINDOW, window(doublings) == SLOWEST);
  reach(REACH_NEW_LEADER_PROTECTS, newLeader && doublings > 0)
}
