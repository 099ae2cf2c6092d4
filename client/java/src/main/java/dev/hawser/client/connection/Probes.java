package dev.hawser.client.connection;

import dev.hawser.kernel.bytes.ByteReader;
import java.util.Arrays;

/** Remembers when recent probes were sent, which gives views their age and turns their lease. */
public final class Probes {
    /** What {@link #sentMicros} gives for a probe that it does not remember. */
    public static final long FORGOTTEN = Long.MIN_VALUE;

    private static final int REMEMBERED = 256;

    private final long[] sentMicros = new long[REMEMBERED];
    private long latest;
    private final long[] roundTripsMicros = new long[3];
    private long answered;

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
            roundTripsMicros[(int) (answered++ % roundTripsMicros.length)] = nowMicros - sent;
        }
    }

    public long sentMicros(long number) {
        ByteReader.require(number <= latest, "a probe is named that was never sent");
        return number == 0 || number <= latest - REMEMBERED ? FORGOTTEN : sentMicros[(int) (number % REMEMBERED)];
    }

    /**
     * Returns the time to the gateway and back: the least of the last few, since one stall must not buy a long lease,
     * which a whole queue would wait out at the next.
     */
    public long roundTripMicros() {
        return Arrays.stream(roundTripsMicros).limit(answered).min().orElse(0);
    }
}
