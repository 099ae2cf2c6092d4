package dev.hawser.client.connection;

import dev.hawser.kernel.bytes.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Remembers when recent probes were sent, which gives views their age and turns their lease. */
public final class Probes {
    private static final int REMEMBERED = 256;
    private static final double STEADY_FACTOR = 1.5;

    private final Moment[] sentAt = new Moment[REMEMBERED];
    private long latest;
    private final long[] roundTripsMicros = new long[3];
    private long answered;
    private long latestAnswered;

    /** The round trip to the gateway that the process has moved to, until a probe is answered there. */
    private long expectedMicros;

    /** The quickest round trip of this session. */
    private long quickestMicros = Long.MAX_VALUE;

    /** Numbers a probe that is about to be sent. Numbers keep rising from one link to the next. */
    long next(Moment now) {
        sentAt[(int) (++latest % REMEMBERED)] = now;
        return latest;
    }

    public long latest() {
        return latest;
    }

    /** Tells whether the gateway has read all that was sent in its session before the probe after this one. */
    public boolean isAnyAnsweredAfter(long number) {
        return latestAnswered > number;
    }

    void expectRoundTrip(long micros) {
        expectedMicros = micros;
    }

    /** Returns the round trip of what is sent next, which just after a move may be longer than the last few. */
    public long nextRoundTripMicros() {
        return Math.max(roundTripMicros(), expectedMicros);
    }

    void onWelcome() {
        quickestMicros = Long.MAX_VALUE;
    }

    /** Returns how much longer than the session's quickest the oldest unanswered probe has taken so far, or 0 before any answer. */
    public long overdueMicros(long nowMicros) {
        long oldest = Math.max(latestAnswered, latest - REMEMBERED) + 1;
        return oldest > latest || quickestMicros == Long.MAX_VALUE
                ? 0
                : Math.max(0, nowMicros - sentAt[(int) (oldest % REMEMBERED)].monotonicMicros() - quickestMicros);
    }

    /** Takes the moment at which the answer would have come if the gateway had not held it. */
    void onAnswered(long number, long atMicros) {
        latestAnswered = Math.max(latestAnswered, number);
        expectedMicros = 0;
        Moment sent = sentAt(number);
        if (sent != null) {
            long tookMicros = Math.max(0, atMicros - sent.monotonicMicros());
            quickestMicros = Math.min(quickestMicros, tookMicros);
            roundTripsMicros[(int) (answered++ % roundTripsMicros.length)] = tookMicros;
        }
    }

    /** Returns when a probe was sent, or null if that was too long ago to remember. */
    public @Nullable Moment sentAt(long number) {
        ByteReader.require(number <= latest, "a probe is named that was never sent");
        return number == 0 || number <= latest - REMEMBERED ? null : sentAt[(int) (number % REMEMBERED)];
    }

    /** Returns the round trip without a slow spell. The last few show the distance if they agree, and else the session's quickest does. */
    public long bestRoundTripMicros() {
        long least = roundTripMicros();
        boolean agree = Arrays.stream(roundTripsMicros).allMatch(micros -> micros <= STEADY_FACTOR * least);
        return agree ? least : Math.min(quickestMicros, least);
    }

    /**
     * Returns the time to the gateway and back: the least of the last few, since one stall must not buy a long lease,
     * which a whole queue would wait out at the next.
     */
    public long roundTripMicros() {
        long least = answered == 0 ? 0 : roundTripsMicros[0];
        for (int i = 1; i < Math.min(answered, roundTripsMicros.length); i++) {
            least = Math.min(least, roundTripsMicros[i]);
        }
        return least;
    }
}
