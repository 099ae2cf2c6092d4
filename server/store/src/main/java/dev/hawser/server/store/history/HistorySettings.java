package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Micros;
import java.time.Duration;

/**
 * How much history a store keeps. Whichever limit comes first ends it, and so does a disk that is nearly full.
 *
 * @param retentionMicros by both the time of day and the cluster time, which stands still while all servers are down
 * @param maxBytes for all its groups together. With 0 it keeps none
 * @param backlogBytes the most that may wait in the heap to be written, if the heap has room for so much
 */
public record HistorySettings(long retentionMicros, long maxBytes, int segmentBytes, long backlogBytes) {
    public static final HistorySettings DEFAULT = new HistorySettings(Micros.of(Duration.ofDays(7)), 32L << 30);

    /** History goes a segment at a time, so that is a small part of it. */
    public HistorySettings(long retentionMicros, long maxBytes) {
        this(retentionMicros, maxBytes, (int) Math.min(32 << 20, maxBytes / 64), Long.MAX_VALUE);
    }

    /** Tells whether neither of its limits is lower than the other's. */
    public boolean keepsAsMuchAs(HistorySettings other) {
        return retentionMicros >= other.retentionMicros && maxBytes >= other.maxBytes;
    }

    public void writeLimits(ByteWriter out) {
        out.writeLong(retentionMicros).writeLong(maxBytes);
    }

    public static HistorySettings readLimits(ByteReader in) {
        return new HistorySettings(in.readLong(), in.readLong());
    }

    long segmentMicros() {
        return retentionMicros / 16;
    }
}
