package io.landfall.client;

import java.util.List;

/**
 * How many calls one node lets this client have under way, and how many a second the client has lately sent it.
 */
record NodeShare(long calls, double rate) {
    /**
     * The sum of the shares, as far as the calls go to their nodes. That of a node which is idle, dead or catching up
     * would be spent at the busy ones. A node counts in full if it gets half the mean rate. Only the rates' proportions
     * matter, so a small window does not make itself smaller.
     */
    static int usable(List<NodeShare> shares) {
        double enough = shares.stream().mapToDouble(NodeShare::rate).average().orElse(0) / 2;
        return (int) Math.ceil(shares.stream()
                .mapToDouble(share -> share.rate >= enough ? share.calls : share.calls * share.rate / enough)
                .sum());
    }
}
