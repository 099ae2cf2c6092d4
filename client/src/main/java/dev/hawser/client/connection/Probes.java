package dev.hawser.client.connection;

import dev.hawser.kernel.bytes.ByteReader;

/** Remembers when recent probes were sent, which gives views their age and turns their lease. */
public final class Probes {
    /** What {@link #sentMicros} gives for a probe that it does not remember. */
    public static final long FORGOTTEN = Long.MIN_VALUE;

    private static final int REMEMBERED = 256;
 private static final long JITTER_MICROS = 10_000;

    private final long[] sentMicros = new long[REMEMBERED];
    private long latest;
    private long roundTripMicros;

    /** Numbers a probe that is about to be sent. Numbers keep rising from one link to the next. */
    long next(long nowMicros) {
        sentMicros[(int) (++latest % REMEMBERED)] = nowMicros;
        return latest;
    }

    long latest() {
        return latest;
    }

    void onAnswered(long number, long nowMicros) {
        long sent = sentMicros(number);
        if (sent != FORGOTTEN) {
            long sample = nowMicros - sent;
            // One stall must not buy a long lease, which a whole queue would wait out at the next. A slow link is slow always.
            long believed = Math.min(sample, 2 * roundTripMicros + JITTER_MICROS);
            roundTripMicros = roundTripMicros == 0 || sample < roundTripMicros ? sample : (roundTripMicros + believed) / 2;
        }
    }

    public long sentMicros(long number) {
        ByteReader.require(number <= latest, "a probe is named that was never sent");
        return number == 0 || number <= latest - REMEMBERED ? FORGOTTEN : sentMicros[(int) (number % REMEMBERED)];
    }

    /** Returns the recent time to the gateway and back. */
    public long roundTripMicros() {
        return roundTripMicros;
    }
}
