package dev.hawser.server.host.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out how fresh a watch's copy is. It asks for the cluster's time now and then. A copy that has reached that time has every commit
 * which was confirmed before the question.
 *
 * <p>An event may wait in buffers for any time, so an age would be too low when it arrives. The moment is therefore counted from the
 * caller's request, which it can place on its own clock.
 */
final class Freshness {
    private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Supplier<CompletableFuture<Long>> present;
    private final long requestNanos;
    private @Nullable CompletableFuture<Long> time;
    private long askedNanos;
    private long freshMillis = -1;

    Freshness(Supplier<CompletableFuture<Long>> present, long requestNanos) {
        this.present = present;
        this.requestNanos = requestNanos;
        askedNanos = requestNanos - GAP_NANOS;
    }

    void askIfDue() {
        if ((time == null || time.isCompletedExceptionally()) && System.nanoTime() - askedNanos >= GAP_NANOS) {
            askedNanos = System.nanoTime();
            time = present.get();
        }
    }

    /** Returns until how long after the request a copy of this time has all confirmed commits, or -1 if that is not known. */
    long millisAt(long copyTime) {
        if (time != null && time.isDone() && !time.isCompletedExceptionally() && time.join() <= copyTime) {
            freshMillis = TimeUnit.NANOSECONDS.toMillis(askedNanos - requestNanos);
            time = null;
        }
        return freshMillis;
    }
}
