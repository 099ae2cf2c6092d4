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

    /** A slow spell, as when a server takes over, leaves less than this. Twice the capacity has piled up more by the time it shows. */
    private static final long TOLERATED_MICROS = Micros.ofSeconds(2);

    /** That of the calls which wait for room to be sent. */
    final Backlog backlog = new Backlog(Window.MIN_SIZE, TOLERATED_MICROS);

    private final AtomicInteger inProgress = new AtomicInteger();
    private volatile boolean hasQueue;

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

    void setHasQueue(boolean hasQueue) {
        this.hasQueue = hasQueue;
    }
}
