package io.landfall.server.process;

import io.landfall.replication.log.FileReadRetries;
import io.landfall.replication.net.Handshakes;
import io.landfall.replication.net.ReceivedOffers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Lets a starting node give up what its disk will not read only once the leaders of all its groups offer copies.
final class CopyWait implements FileReadRetries.Consent {
    private static final Logger LOG = LoggerFactory.getLogger(CopyWait.class);

    private final Path unread;
    private final Handshakes handshakes;
    private final ReceivedOffers offers;
    private final AtomicBoolean hasAsked = new AtomicBoolean();

    CopyWait(Path unread, Handshakes handshakes, ReceivedOffers offers) {
        this.unread = unread;
        this.handshakes = handshakes;
        this.offers = offers;
    }

    @Override
    public boolean mayGiveUp(IOException failure) {
        if (handshakes.self() != Handshakes.NOBODY) {
            // A node that runs has forgotten nothing, and heals from its own memory.
            return true;
        }
        if (!hasAsked.getAndSet(true)) {
            LOG.error(
                    "The disk fails reads in {} ({}). This node keeps its data and tries again, until that works or all its groups serve without it. Peers then restore it.",
                    unread,
                    failure.getMessage());
            handshakes.askForCopies(offers);
        }
        return offers.coverEveryGroup();
    }
}
