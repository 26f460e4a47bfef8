package io.landfall.bench;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/// Percentiles of waits, some of which may be infinite.
final class Waits {
    /// Stands for infinity, which JSON lacks. Unlike null, it fails any comparison with a limit in the right way.
    static final double INFINITE_MS = 1e9;

    private static final long INFINITE_MICROS = 100_000_000;

    record Summary(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {}

    private final Histogram micros;

    Waits(int digits) {
        micros = new Histogram(INFINITE_MICROS, digits);
    }

    void record(boolean served, long nanos) {
        micros.recordValue(served ? Math.clamp(nanos / 1_000, 0, INFINITE_MICROS) : INFINITE_MICROS);
    }

    void add(Waits other) {
        micros.add(other.micros);
    }

    void write(DataOutput out) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoByteBuffer(bytes);
        out.writeInt(length);
        out.write(bytes.array(), 0, length);
    }

    void addFrom(DataInput in) throws IOException {
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        micros.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), INFINITE_MICROS));
    }

    Summary summary() {
        return new Summary(micros.getTotalCount(), at(50), at(99), at(99.9), at(100));
    }

    private double at(double percentile) {
        long value = micros.getValueAtPercentile(percentile);
        return value >= INFINITE_MICROS ? INFINITE_MS : value / 1e3;
    }

    static String format(double ms) {
        return ms >= INFINITE_MS ? "never" : String.format(Locale.ROOT, "%.1f ms", ms);
    }
}
