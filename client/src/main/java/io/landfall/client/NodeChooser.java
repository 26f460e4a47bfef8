package io.landfall.client;

import io.landfall.api.CallOrBuilder;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Picks the node for a call: evenly among those that answer, but away from one on which calls pile up. */
final class NodeChooser {
    private static final int TOLERATED_EXCESS = 16;

    private final List<Link> links;

    NodeChooser(List<Link> links) {
        this.links = links;
    }

    /**
     * Returns null if no node answers. Any node accepts any call, so the choice is free.
     *
     * @param avoid where the call was last tried; chosen only if no other node answers
     */
    @Nullable
    Link choose(CallOrBuilder call, @Nullable Link avoid) {
        Link first = anyThatAnswers(avoid);
        if (first == null) {
            return avoid != null && avoid.isUp() ? avoid : null;
        }
        Link second = first.openCalls() > TOLERATED_EXCESS ? anyThatAnswers(avoid) : null;
        return second != null && first.openCalls() > 4 * second.openCalls() + TOLERATED_EXCESS ? second : first;
    }

    private @Nullable Link anyThatAnswers(@Nullable Link avoid) {
        Link chosen = null;
        int seen = 0;
        for (Link link : links) {
            if (link.isUp()
                    && (avoid == null || !link.address().equals(avoid.address()))
                    && ThreadLocalRandom.current().nextInt(++seen) == 0) {
                chosen = link;
            }
        }
        return chosen;
    }
}
