package dev.hawser.client.view;

import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.ShareNotOpenException;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.runtime.Loop;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;

/**
 * Some shares as they were. It has nothing to do with those that are open.
 *
 * @param unavailableShares those that have been deleted since
 * @param atMicros what the loop's clock would have said at that time
 */
public record PastSnapshot(
        long time,
        Map<String, ShareCopy> copies,
        List<String> unavailableShares,
        Loop loop,
        long atMicros,
        Object origin)
        implements RawSnapshot {
    @Override
    public Duration age() {
        return Duration.of(loop.nowMicros() - atMicros, ChronoUnit.MICROS);
    }

    @Override
    public boolean holds(String share) {
        return copies.containsKey(share);
    }

    @Override
    public List<String> shares() {
        return List.copyOf(copies.keySet());
    }

    @Override
    public ShareCopy reader(String share) {
        ShareCopy copy = copies.get(share);
        if (copy == null) {
            throw unavailableShares.contains(share)
                    ? new ShareDeletedException(share)
                    : new ShareNotOpenException(share);
        }
        return copy;
    }

    @Override
    public Share share(String name) {
        return new CountedShare(new ShareIdentity(name, reader(name).generation()), () -> {});
    }

    @Override
    public String toString() {
        return "Snapshot of the past at " + time;
    }
}
