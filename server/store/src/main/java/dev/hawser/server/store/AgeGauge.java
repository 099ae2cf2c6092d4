package dev.hawser.server.store;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToGroup;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Measures, on this server's own clock, which of the group's times have grown older than the retentions. Time in which no id can be
 * resolved does not count, or a long outage would use up the time in which to ask about its unknown outcomes.
 */
final class AgeGauge {
    private static final int SAMPLES_PER_RETENTION = 64;

    private final StoreSettings settings;
    private final NavigableMap<Long, Long> settledByLocalMicros = new TreeMap<>();

    private long nowMicros;
    private long sampledAtMicros;
    private boolean couldResolve;

    AgeGauge(StoreSettings settings) {
        this.settings = settings;
    }

    long periodMicros() {
        return Math.max(Micros.ofMillis(100), settings.shortRetentionMicros() / SAMPLES_PER_RETENTION);
    }

    ToGroup.Aged sample(long localMicros, long settled, boolean canResolve) {
        if (couldResolve && canResolve) {
            // A longer gap is a pause of this server, and perhaps of all.
            nowMicros += Math.min(localMicros - sampledAtMicros, 2 * periodMicros());
        }
        sampledAtMicros = localMicros;
        couldResolve = canResolve;
        settledByLocalMicros.putIfAbsent(nowMicros, settled);
        Long oldestNeeded = settledByLocalMicros.floorKey(nowMicros - settings.longRetentionMicros());
        if (oldestNeeded != null) {
            settledByLocalMicros.headMap(oldestNeeded).clear();
        }
        return new ToGroup.Aged(
                settledAt(nowMicros - settings.shortRetentionMicros()),
                settledAt(nowMicros - settings.longRetentionMicros()));
    }

    private long settledAt(long localMicros) {
        Map.Entry<Long, Long> sample = settledByLocalMicros.floorEntry(localMicros);
        return sample == null ? 0 : sample.getValue();
    }
}
