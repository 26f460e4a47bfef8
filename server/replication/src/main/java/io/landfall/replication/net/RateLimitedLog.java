package io.landfall.replication.net;

import io.netty.handler.ssl.NotSslRecordException;
import java.util.HashSet;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Logs trouble with peers. They retry many times a second, so each line appears once in a while, and only a few do.
final class RateLimitedLog {
    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
    private static final long PERIOD_NANOS = 30_000_000_000L;
    private static final int MAX_PER_PERIOD = 20;

    private final Set<String> logged = new HashSet<>();
    private long periodStartNanos = System.nanoTime();

    /// Netty's own message would quote the bytes that came, which may be a misdirected client's token.
    static String explain(SSLException failure) {
        return failure instanceof NotSslRecordException
                ? "it does not use TLS. Give every node --security, or none"
                : "TLS failed (" + failure.getMessage()
                        + "). Every node needs its own folder from one `landfall certs`";
    }

    synchronized Set<String> recent() {
        return Set.copyOf(logged);
    }

    synchronized void log(String problem) {
        if (System.nanoTime() - periodStartNanos > PERIOD_NANOS) {
            periodStartNanos = System.nanoTime();
            logged.clear();
        }
        if (logged.size() < MAX_PER_PERIOD && logged.add(problem)) {
            LOG.warn("{}", problem);
        }
    }
}
