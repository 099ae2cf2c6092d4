package dev.hawser.bench.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** A distribution of times, in which work that never finished is infinitely slow. Any thread may use it. */
public final class Latencies {
    private static final long NEVER_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final int SIGNIFICANT_DIGITS = 2;

    /** Packed, as a run keeps some for each of its seconds, also in a console's small heap. */
    private final Histogram micros = new PackedHistogram(NEVER_MICROS, SIGNIFICANT_DIGITS);

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Latencies decode(byte[] bytes) throws DataFormatException {
        var latencies = new Latencies();
        latencies.micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
        return latencies;
    }

    @JsonValue
    synchronized byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        return Arrays.copyOf(buffer.array(), micros.encodeIntoCompressedByteBuffer(buffer));
    }

    public synchronized void recordNanos(long nanos) {
        micros.recordValue(Math.max(0, Math.min(NEVER_MICROS, nanos / 1_000)));
    }

    public void recordNever() {
        recordNanos(Long.MAX_VALUE);
    }

    public synchronized void add(Latencies other) {
        micros.add(other.micros);
    }

    public synchronized long count() {
        return micros.getTotalCount();
    }

    /** Returns the mean, to within 1%. */
    public synchronized double meanMillis() {
        return micros.getMaxValue() >= NEVER_MICROS ? Double.POSITIVE_INFINITY : micros.getMean() / 1e3;
    }

    /** Returns a percentile, rounded up by at most 1%. */
    public synchronized double millisAt(double percentile) {
        long value = micros.getValueAtPercentile(percentile);
        return value >= NEVER_MICROS ? Double.POSITIVE_INFINITY : value / 1e3;
    }
}
