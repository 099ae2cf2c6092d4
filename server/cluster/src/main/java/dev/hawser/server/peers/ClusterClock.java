package dev.hawser.server.peers;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * One server's estimate of cluster time, in microseconds. It runs at the rate of the monotonic clock, and is pulled
 * forward by logged times and by other servers, never by a client. Agreement between servers buys latency only.
 * Any thread may use it.
 */
public final class ClusterClock {
    private final LongSupplier monotonicMicros;
    private final AtomicLong offset;

    public ClusterClock(LongSupplier monotonicMicros) {
        this.monotonicMicros = monotonicMicros;
        offset = new AtomicLong(1 - monotonicMicros.getAsLong());
    }

    public long now() {
        return offset.get() + monotonicMicros.getAsLong();
    }

    /** Pulls the clock forward to the time, if it is behind. */
    public void witness(long time) {
        long needed = time - monotonicMicros.getAsLong();
        if (needed > offset.get()) {
            offset.accumulateAndGet(needed, Math::max);
        }
    }
}
