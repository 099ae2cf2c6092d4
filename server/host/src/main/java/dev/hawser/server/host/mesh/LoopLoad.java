package dev.hawser.server.host.mesh;

import java.util.function.LongSupplier;

/**
 * Tells whether a loop should have another thread write to its sockets. That costs each message a wake-up, so it pays only while the loop
 * sends much and is short of time. Only its time on a processor is seen, and a saturated loop may spend a quarter of its time waiting for one.
 * Each change can also make one message overtake another, so it takes less to go on than to begin.
 */
final class LoopLoad {
    static final long PERIOD_NANOS = 250_000_000;

    private static final double BUSY_TO_BEGIN = 0.6;
    private static final double BUSY_TO_GO_ON = 0.45;
    private static final long LEAST_BYTES_IN_PERIOD = 1 << 20;

    private final LongSupplier nanos;
    private final LongSupplier processorNanos;
    private long startNanos;
    private long startProcessorNanos;
    private long bytes;
    private boolean needsHelp;

    LoopLoad(LongSupplier nanos, LongSupplier processorNanos) {
        this.nanos = nanos;
        this.processorNanos = processorNanos;
        startNanos = nanos.getAsLong();
    }

    /** Must be called on the loop, for each message. */
    boolean needsHelpWith(int messageBytes) {
        long elapsedNanos = nanos.getAsLong() - startNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            long usedNanos = processorNanos.getAsLong() - startProcessorNanos;
            needsHelp = bytes >= LEAST_BYTES_IN_PERIOD
                    && usedNanos > (needsHelp ? BUSY_TO_GO_ON : BUSY_TO_BEGIN) * elapsedNanos;
            startNanos += elapsedNanos;
            startProcessorNanos += usedNanos;
            bytes = 0;
        }
        bytes += messageBytes;
        return needsHelp;
    }
}
