package io.landfall.client;

import java.util.List;

/**
 * How many calls one node lets this client have under way, and how many a second the client has lately sent it.
 */
record NodeShare(long calls, double rate) {
    /**
     * How many calls to have under way in all. That is the sum of the shares if the calls are spread as those are.
     * Otherwise it is less, since the share of a node that is idle, dead or catching up would only be spent at the door
     * of a busy one. It is a harmonic mean of what each node's share allows, so the fullest node counts most, but a
     * slow one that few calls need counts little. Only the rates' proportions matter, so a small window does not make
     * itself smaller.
     */
    static int usable(List<NodeShare> shares) {
        double rates = 0;
        double fullness = 0;
        long sum = 0;
        for (NodeShare share : shares) {
            if (share.calls > 0) {
                rates += share.rate;
                fullness += share.rate * share.rate / share.calls;
                sum += share.calls;
            }
        }
        return (int) Math.min(Integer.MAX_VALUE, fullness > 0 ? Math.round(rates * rates / fullness) : sum);
    }
}
