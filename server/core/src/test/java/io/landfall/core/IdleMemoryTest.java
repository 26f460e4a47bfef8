package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.model.Part;
import io.landfall.core.model.Watermark;
import io.landfall.core.runtime.SpareBuffers;
import io.landfall.core.runtime.UnsavedRecords;
import io.landfall.core.wire.Bytes;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;

/// A node holds thousands of collections, at 32 KiB each. One that has been busy must go back to that.
class IdleMemoryTest {
    private static final int COLLECTIONS = 40;
    private static final int MOST_KEPT_BYTES = 8 << 10;

    @Test
    void aLargePartLeavesNothingBehind() throws JMException {
        Part.Touch[] touches =
                IntStream.range(0, 4_000).mapToObj(IdleMemoryTest::put).toArray(Part.Touch[]::new);
        assertThat(bytesKeptAfter(rivals -> {
                    rivals.pend(1, touches);
                    rivals.step(Verb.COMMIT, 1);
                }))
                .isLessThan(MOST_KEPT_BYTES);
    }

    @Test
    void aBurstOfPartsLeavesNothingBehind() throws JMException {
        assertThat(bytesKeptAfter(rivals -> {
                    receiveMany(rivals, number -> rivals.pendOf(number, Rivals.TIMEOUT_MILLIS, put(number)));
                    rivals.rig.pass(500);
                    receiveMany(rivals, number -> new ToCollection.Step(Verb.COMMIT, Rivals.ticket(number), 2));
                }))
                .isLessThan(MOST_KEPT_BYTES);
    }

    @Test
    void oneSmallWriteWaitsForItsSaveInASmallBuffer() {
        UnsavedRecords records = new UnsavedRecords(new SpareBuffers(1 << 20));
        assertThat(records.add(100).buffer().length).isLessThan(200);
    }

    private static Part.Touch put(int key) {
        return Rivals.put(Bytes.of("k" + key), key);
    }

    private static void receiveMany(Rivals rivals, IntFunction<Message> message) {
        rivals.rig.receiveTogether(IntStream.range(1, 3_000).mapToObj(message).toArray(Message[]::new));
    }

    /// What each collection holds beyond one that has just been loaded from the same rows.
    private static long bytesKeptAfter(Consumer<Rivals> work) throws JMException {
        List<Rivals> all = Stream.generate(Rivals::new).limit(COLLECTIONS).toList();
        for (Rivals rivals : all) {
            work.accept(rivals);
            rivals.rig.pass(1_000);
            rivals.rig.receive(new ToCollection.Forget(new Watermark(Rivals.ticket(0), Set.of())));
            rivals.rig.pass(5_000);
            assertThat(rivals.rig.open()).isZero();
        }
        var _ = liveHeap(); // The first call loads classes.
        long used = liveHeap();
        for (Rivals rivals : all) {
            rivals.rig.reload();
            rivals.rig.pass(5_000);
        }
        long kept = used - liveHeap();
        Reference.reachabilityFence(all);
        return kept / COLLECTIONS;
    }

    /// From the histogram, since the heap's own figure counts the gaps that a collection leaves.
    private static long liveHeap() throws JMException {
        String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "gcClassHistogram",
                        new Object[] {null},
                        new String[] {String[].class.getName()});
        return Pattern.compile("\\d+: +\\d+ +(\\d+) +(\\S+)")
                .matcher(histogram)
                .results()
                .filter(row -> !row.group(2).contains("Filler"))
                .mapToLong(row -> Long.parseLong(row.group(1)))
                .sum();
    }
}
