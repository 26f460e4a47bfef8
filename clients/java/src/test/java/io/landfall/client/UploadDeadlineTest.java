package io.landfall.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Transaction;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An upload with 10 s to spend was handed to its connection at time 0. Another was answered at 8 s. */
class UploadDeadlineTest {
    private final ScriptedNode node = new ScriptedNode(call -> Answer.newBuilder());
    private final Cluster cluster = new Cluster(List.of(node.address()), Settings.defaults());
    private final AtomicLong putOffTo = new AtomicLong(SECONDS.toNanos(10));
    private final Exchange upload = new Exchange(
            cluster,
            Call.newBuilder().setSubmit(Transaction.getDefaultInstance()).build(),
            EncodedParts.NONE,
            putOffTo.get(),
            Exchange.Until.FINAL);

    @BeforeEach
    void send() {
        upload.putOffDeadline(putOffTo::get);
        upload.encode();
        upload.startTry(0);
        putOffTo.set(SECONDS.toNanos(18));
    }

    @AfterEach
    void close() {
        cluster.close();
        node.close();
    }

    @Test
    void itUsesUpNoDeadlineInTheBuffersOfALinkThatMakesProgress() {
        upload.onProgress(SECONDS.toNanos(9));
        assertThat(upload.isExpired(SECONDS.toNanos(17))).isFalse();
    }

    @Test
    void itEndsADeadlineAfterTheLastAnswerAlthoughItsLinkMakesProgress() {
        upload.onProgress(SECONDS.toNanos(17));
        assertThat(upload.isExpired(SECONDS.toNanos(18))).isTrue();
    }

    @Test
    void itEndsAtItsDeadlineOnALinkThatMakesNone() {
        assertThat(upload.isExpired(SECONDS.toNanos(10))).isTrue();
    }
}
