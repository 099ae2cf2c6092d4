package dev.hawser.cli.backup;

import java.io.Flushable;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Syncs a log now and then, and acknowledges only what is synced, as the cluster may then give that up. */
final class LogPace {
    private static final Duration SYNC_EVERY = Duration.ofMillis(200);
    private static final Duration ACKNOWLEDGE_EVERY = Duration.ofSeconds(1);

    private final LongSupplier clockNanos;
    private final Flushable sync;
    private final LongConsumer acknowledge;
    private long syncedNanos;
    private long acknowledgedNanos;

    LogPace(LongSupplier clockNanos, Flushable sync, LongConsumer acknowledge) {
        this.clockNanos = clockNanos;
        this.sync = sync;
        this.acknowledge = acknowledge;
        syncedNanos = clockNanos.getAsLong();
        // A log may end before a second has passed.
        acknowledgedNanos = syncedNanos - ACKNOWLEDGE_EVERY.toNanos();
    }

    /** Notes that all commits up to a cluster time are written. */
    void onWritten(long time, boolean mustSync) throws IOException {
        if (mustSync || clockNanos.getAsLong() - syncedNanos >= SYNC_EVERY.toNanos()) {
            sync.flush();
            // A slow sync must not make the next one due at once.
            syncedNanos = clockNanos.getAsLong();
            if (syncedNanos - acknowledgedNanos >= ACKNOWLEDGE_EVERY.toNanos()) {
                acknowledge.accept(time);
                acknowledgedNanos = syncedNanos;
            }
        }
    }
}
