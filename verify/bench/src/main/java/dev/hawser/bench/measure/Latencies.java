package dev.hawser.bench.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import org.jspecify.annotations.Nullable;

/**
 * A distribution of times, in which work that never finished is infinitely slow. Any thread may use it.
 *
 * <p>Every driver keeps several for each second of a run, and those of a lone console have hardly any times in them. A
 * thousand machines make millions of those, which would take minutes to merge as histograms. So the first few times are
 * simply listed.
 */
public final class Latencies {
    private static final long NEVER_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final int MOST_LISTED = 32;
    private static final long[] NONE = {};

    /** How HdrHistogram's encoding begins, in Base64. */
    private static final String HISTOGRAM_PREFIX = "HIST";

    private long[] listedMicros = NONE;
    private @Nullable Histogram histogram;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Latencies decode(String text) throws DataFormatException {
        var latencies = new Latencies();
        if (text.startsWith(HISTOGRAM_PREFIX)) {
            ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(text));
            latencies.histogram().add(Histogram.decodeFromCompressedByteBuffer(bytes, 0));
        } else if (!text.isEmpty()) {
            latencies.listedMicros = Arrays.stream(text.split(" ", -1))
                    .mapToLong(Long::parseLong)
                    .toArray();
        }
        return latencies;
    }

    @JsonValue
    synchronized String encode() {
        if (histogram == null) {
            return Arrays.stream(listedMicros).mapToObj(Long::toString).collect(Collectors.joining(" "));
        }
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        return Base64.getEncoder()
                .encodeToString(Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer)));
    }

    public synchronized void recordNanos(long nanos) {
        recordMicros(Math.max(0, Math.min(NEVER_MICROS, nanos / 1_000)));
    }

    public void recordNever() {
        recordNanos(Long.MAX_VALUE);
    }

    public synchronized void add(Latencies other) {
        if (other.histogram != null) {
            histogram().add(other.histogram);
        }
        for (long micros : other.listedMicros) {
            recordMicros(micros);
        }
    }

    public synchronized long count() {
        return histogram == null ? listedMicros.length : histogram.getTotalCount();
    }

    /** Returns the mean, to within 1%. */
    public synchronized double meanMillis() {
        Histogram micros = histogram();
        return micros.getMaxValue() >= NEVER_MICROS ? Double.POSITIVE_INFINITY : micros.getMean() / 1e3;
    }

    /** Returns a percentile, rounded up by at most 1%. */
    public synchronized double millisAt(double percentile) {
        long value = histogram().getValueAtPercentile(percentile);
        return value >= NEVER_MICROS ? Double.POSITIVE_INFINITY : value / 1e3;
    }

    private void recordMicros(long micros) {
        if (histogram == null && listedMicros.length < MOST_LISTED) {
            listedMicros = Arrays.copyOf(listedMicros, listedMicros.length + 1);
            listedMicros[listedMicros.length - 1] = micros;
        } else {
            histogram().recordValue(micros);
        }
    }

    private Histogram histogram() {
        if (histogram == null) {
            histogram = new PackedHistogram(NEVER_MICROS, SIGNIFICANT_DIGITS);
            for (long micros : listedMicros) {
                histogram.recordValue(micros);
            }
            listedMicros = NONE;
        }
        return histogram;
    }
}
