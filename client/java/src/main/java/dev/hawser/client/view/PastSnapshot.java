package dev.hawser.client.view;

import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.ShareNotOpenException;
import dev.hawser.UnavailableException;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.runtime.Loop;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Some shares as they were. It has nothing to do with those that are open.
 *
 * @param deleted those that have been deleted since
 * @param closed those that an import or a restore had not yet opened
 * @param atMicros what the loop's clock would have said at that time
 */
public record PastSnapshot(
        long time,
        Map<String, ShareCopy> copies,
        List<String> deleted,
        List<String> closed,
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
    public List<String> unavailableShares() {
        return Stream.concat(deleted.stream(), closed.stream()).toList();
    }

    @Override
    public ShareCopy reader(String share) {
        ShareCopy copy = copies.get(share);
        if (copy == null && closed.contains(share)) {
            throw new UnavailableException(
                    "The share '%s' was closed at that moment, by an import or a restore. Choose a later one."
                            .formatted(share));
        } else if (copy == null) {
            throw deleted.contains(share) ? new ShareDeletedException(share) : new ShareNotOpenException(share);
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
