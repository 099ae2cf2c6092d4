package dev.hawser.torture.referee;

import dev.hawser.torture.workload.Notice;
import java.util.EnumMap;
import java.util.Map;

/** Counts how the clients' writing transactions end. Any thread may call it. */
final class Tally {
    private final Map<Notice.Kind, Long> counts = new EnumMap<>(Notice.Kind.class);

    synchronized void count(Notice.Kind kind) {
        counts.merge(kind, 1L, Long::sum);
    }

    @Override
    public synchronized String toString() {
        return "%,d committed, %,d aborted, %,d refused, %,d unknown"
                .formatted(
                        of(Notice.Kind.COMMITTED),
                        of(Notice.Kind.ABORTED),
                        of(Notice.Kind.REFUSED),
                        of(Notice.Kind.UNKNOWN));
    }

    private long of(Notice.Kind kind) {
        return counts.getOrDefault(kind, 0L);
    }
}
