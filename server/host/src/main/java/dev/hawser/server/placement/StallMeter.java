package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.runtime.Timer;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Measures for what part of the time this process stands still, as it does when its host withholds cores or its container is throttled. It
 * asks to be woken at fixed times, and counts those that it misses. Its loop has no other work, so a busy server does not look stalled.
 */
public final class StallMeter {
    private static final int SAMPLES_PER_TICK = 5;

    /** A busy scheduler keeps a thread waiting for up to about this part of a tick, which is 3 ms. */
    private static final int GRACE_PARTS = 32;

    /** One long pause says little of the next second. */
    private static final int MOST_MISSED_AT_ONCE = 10;

    private static final int AVERAGED_SAMPLES = 128;

    /** Two seconds. In less, a host that withholds a tenth of the time now and then looks like one that withholds a third. */
    private static final int RECENT_SAMPLES = 100;

    private final Loop loop;
    private final long periodMicros;
    private final long graceMicros;
    private final AtomicInteger met = new AtomicInteger();
    private final AtomicInteger missed = new AtomicInteger();
    private final BitSet recentlyMissed = new BitSet(RECENT_SAMPLES);
    private int nextSample;
    private volatile int recentPercent;
    private volatile long wakingMicros;
    private volatile boolean isStopped;

    public StallMeter(Loop loop, Silence silence) {
        this.loop = loop;
        periodMicros = silence.tickMicros() / SAMPLES_PER_TICK;
        graceMicros = silence.tickMicros() / GRACE_PARTS;
    }

    /** Any thread may call it, and cancel the result. */
    public Timer start() {
        loop.execute(() -> sample(loop.nowMicros()));
        return () -> isStopped = true;
    }

    /** Returns the part of the time since the last call, in percent. Any thread may call it. */
    int takePercent() {
        int late = missed.getAndSet(0);
        return 100 * late / Math.max(1, late + met.getAndSet(0));
    }

    /** Returns the part of the last two seconds, in percent. Any thread may call it. */
    public int recentPercent() {
        return recentPercent;
    }

    /** Returns how long a thread usually takes to wake, apart from the stalls. Any thread may call it. */
    long wakingMicros() {
        return wakingMicros;
    }

    private void sample(long dueMicros) {
        if (isStopped) {
            return;
        }
        long lateMicros = Math.max(0, loop.nowMicros() - dueMicros);
        if (lateMicros <= graceMicros) {
            long before = wakingMicros;
            wakingMicros = before + (lateMicros - before) / AVERAGED_SAMPLES;
        }
        long passed = lateMicros / periodMicros + 1;
        int inTime = lateMicros % periodMicros <= graceMicros ? 1 : 0;
        met.addAndGet(inTime);
        int late = (int) Math.min(passed - inTime, MOST_MISSED_AT_ONCE);
        missed.addAndGet(late);
        for (int i = 0; i < late + inTime; i++) {
            recentlyMissed.set(nextSample, i < late);
            nextSample = (nextSample + 1) % RECENT_SAMPLES;
        }
        recentPercent = 100 * recentlyMissed.cardinality() / RECENT_SAMPLES;
        long nextMicros = dueMicros + passed * periodMicros;
        loop.schedule(nextMicros - loop.nowMicros(), () -> sample(nextMicros));
    }
}
