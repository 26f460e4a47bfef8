package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Outcome.Kind;
import io.landfall.api.ReadResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A read shows the writes that the function made before it, and none that it made afterwards. */
@Timeout(60)
class OwnWritesTest {
    private static final Entry STORED =
            Entry.newBuilder().setKey("k").setRevision(3).setInt(7).build();

    private final CountDownLatch mayAnswer = new CountDownLatch(1);
    private final ScriptedNode node = new ScriptedNode(this::answer);
    private final Landfall landfall = Landfall.connect(node.address());
    private final List<Entry> read = new CopyOnWriteArrayList<>();

    @AfterEach
    void close() {
        landfall.close();
        node.close();
    }

    @Test
    void anOpenReadDoesNotShowALaterDelete() {
        writeWhileReading(tx -> tx.delete("c", "k"));
        assertThat(read).containsExactly(STORED);
    }

    @Test
    void anOpenReadDoesNotShowALaterAdd() {
        writeWhileReading(tx -> tx.add("c", "k", 1));
        assertThat(read).containsExactly(STORED);
    }

    @Test
    void aKeyThatWasReadAndThenDeletedReadsAsAbsent() {
        mayAnswer.countDown();
        landfall.transact("b", tx -> {
            read.add(tx.read("c", "k"));
            tx.delete("c", "k");
            read.add(tx.read("c", "k"));
        });
        assertThat(read).containsExactly(STORED, Entry.newBuilder().setKey("k").build());
    }

    /** The 0 may be the caller's own, from before a rival inserted the key. */
    @Test
    void aCheckOfAbsenceStillSpeaksOfWhatIsStored() {
        mayAnswer.countDown();
        landfall.transact("b", tx -> {
            tx.delete("c", "k");
            tx.read("c", "k");
            tx.expect("c", "k", 0).put("c", "k", 1);
        });

        assertThat(node.calls)
                .filteredOn(Call::hasSubmit)
                .flatMap(call -> call.getSubmit().getParts(0).getChecksList())
                .containsExactly(Check.newBuilder().setKey("k").build());
    }

    private void writeWhileReading(Consumer<AsyncTx> write) {
        Outcome outcome = landfall.async()
                .transact("b", tx -> {
                    CompletableFuture<Boolean> open = tx.read("c", "k").thenApply(read::add);
                    write.accept(tx);
                    mayAnswer.countDown();
                    return open;
                })
                .join();
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    }

    private Answer.Builder answer(Call call) {
        Uninterruptibles.awaitUninterruptibly(mayAnswer);
        return call.hasRead()
                ? Answer.newBuilder().setRead(ReadResponse.newBuilder().addEntries(STORED))
                : Answer.newBuilder()
                        .setOutcome(io.landfall.api.Outcome.newBuilder().setOutcome(Kind.COMMITTED));
    }
}
