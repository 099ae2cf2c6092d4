package dev.hawser.server.peers;

import dev.hawser.kernel.runtime.Micros;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * One server's estimate of cluster time, in microseconds. It runs at the rate of the monotonic clock, and is pulled
 * forward by logged times and by other servers, never by a client. Agreement between servers buys latency only.
 * Any thread may use it.
 */
public final class ClusterClock {
    /**
     * How far ahead of its leader's clock a proposal can lie. It is no tunable, because all leaders must agree on it: a time that lies
     * further ahead is taken for news of a faster clock, and pulls the others along.
     */
    public static final long MAX_HEADROOM_MICROS = Micros.ofMillis(13);

    private final LongSupplier monotonicMicros;
    private final AtomicLong offset;
    private final AtomicLong latestLogged = new AtomicLong();

    public ClusterClock(LongSupplier monotonicMicros) {
        this.monotonicMicros = monotonicMicros;
        offset = new AtomicLong(1 - monotonicMicros.getAsLong());
    }

    /** Returns the present, which is never before a time that this server knows to have been logged. */
    public long now() {
        return at(monotonicMicros.getAsLong());
    }

    /** Does the same for a caller that has just read the monotonic clock. */
    public long at(long readMicros) {
        return Math.max(offset.get() + readMicros, latestLogged.get());
    }

    /**
     * Returns the present without regard to a logged time that is just ahead of it. New times are made from this, and other servers are
     * told this. Otherwise each commit at a proposal would move all clocks forward, and cluster time would run fast.
     */
    public long running() {
        return offset.get() + monotonicMicros.getAsLong();
    }

    /** Notes that a group has logged the time. */
    public void onLogged(long time) {
        observe(time - MAX_HEADROOM_MICROS);
        if (time > latestLogged.get()) {
            latestLogged.accumulateAndGet(time, Math::max);
        }
    }

    /** Pulls the clock forward to the time, if it is behind. */
    public void observe(long time) {
        long needed = time - monotonicMicros.getAsLong();
        if (needed > offset.get()) {
            offset.accumulateAndGet(needed, Math::max);
        }
    }
}
