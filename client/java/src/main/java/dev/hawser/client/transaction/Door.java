package dev.hawser.client.transaction;

import dev.hawser.kernel.runtime.Micros;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What a new call meets on its own thread, so that refusing it costs the loop nothing. Any thread may use it. */
final class Door {
    private static final int MAX_CALLS = 100_000;
    private static final String TOO_MANY_CALLS =
            "This connection has %,d transactions in progress. Wait for some to end.".formatted(MAX_CALLS);
    private static final String TOO_FAST =
            "This connection starts transactions faster than the cluster commits them. Slow down, and try again.";

    private static final long TOLERATED_MICROS = Micros.ofSeconds(2);

    /** A queue that is younger is only a burst. */
    private static final long SHORTEST_SPELL_MICROS = Micros.ofMillis(500);

    /** A server that takes over is up to speed sooner. It is half the usual deadline, so whoever waits it out has time left. */
    private static final long LONGEST_SPELL_MICROS = Micros.ofSeconds(5);

    /** That of the calls which wait for room to be sent. */
    final Backlog backlog = new Backlog(this, Window.MIN_SIZE, TOLERATED_MICROS);

    private final AtomicInteger inProgress = new AtomicInteger();
    private volatile boolean hasQueue;
    private long queueSinceMicros;

    /** Counts a call in, and returns why it is refused, or null. Either way it must be counted out. */
    @Nullable
    String countIn() {
        int calls = inProgress.incrementAndGet();
        if (calls > MAX_CALLS) {
            return TOO_MANY_CALLS;
        }
        return backlog.isFull() ? TOO_FAST : null;
    }

    void countOut() {
        inProgress.decrementAndGet();
    }

    int callsInProgress() {
        return inProgress.get();
    }

    /** Tells whether calls wait for room. A new one then waits before its body runs, or its snapshot would go stale. */
    boolean hasQueue() {
        return hasQueue;
    }

    /** Only for the loop. */
    void setHasQueue(boolean hasQueue, long nowMicros) {
        if (hasQueue != this.hasQueue) {
            this.hasQueue = hasQueue;
            queueSinceMicros = nowMicros;
        }
    }

    /** Tells whether all work is held up, but not yet for longer than a cluster is slow in passing. Only for the loop. */
    boolean mayBeInSlowSpell(long nowMicros) {
        long ageMicros = nowMicros - queueSinceMicros;
        return hasQueue && ageMicros >= SHORTEST_SPELL_MICROS && ageMicros < LONGEST_SPELL_MICROS;
    }
}
