package dev.hawser.server.store.history;

import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.peers.ClusterClock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Ends the oldest history when its time is up or its room is needed, and tells how near that each consumer is. */
final class Retention {
    /** The history leaves half of what it could have to the log and the checkpoints, within these bounds, and yields as those grow. */
    static final long LEAST_FREE_BYTES = 128 << 20;

    private static final long AMPLE_FREE_BYTES = 4L << 30;

    /** A segment that was read so lately is spared a little, or a consumer that starts with the oldest would lose it at once. */
    private static final int READER_TICKS = 100;

    private final Collection<GroupHistory> groups;
    private final Disk disk;
    private final HistorySettings settings;
    private final ClusterClock clock;
    private final Loop loop;
    private long bytes;
    private long roomOnDisk = Long.MAX_VALUE;

    Retention(Collection<GroupHistory> groups, Disk disk, HistorySettings settings, ClusterClock clock, Loop loop) {
        this.loop = loop;
        this.groups = groups;
        this.disk = disk;
        this.settings = settings;
        this.clock = clock;
    }

    void tick() throws IOException {
        bytes = 0;
        for (Segment segment : segments().toList()) {
            bytes += segment.bytes();
            if (++segment.unreadTicks > READER_TICKS) {
                segment.forgetExtents();
            }
        }
        boolean wasShort = roomOnDisk < settings.maxBytes();
        long available = Math.min(Long.MAX_VALUE / 2, disk.freeBytes()) + bytes;
        roomOnDisk = Math.max(0, available - Math.min(AMPLE_FREE_BYTES, Math.max(LEAST_FREE_BYTES, available / 2)));
        if (wasShort && roomOnDisk >= settings.maxBytes()) {
            groups.forEach(GroupHistory::wantAllAgain);
        }
        while (true) {
            GroupHistory history = groups.stream()
                    .filter(group -> group.oldest() != null)
                    .min(Comparator.comparingLong(group ->
                            Objects.requireNonNull(group.oldest()).summary().endTime()))
                    .orElse(null);
            Segment oldest = history == null ? null : history.oldest();
            if (history == null || oldest == null || !mustGo(oldest)) {
                return;
            }
            history.dropOldest();
            bytes -= oldest.bytes();
        }
    }

    private boolean mustGo(Segment oldest) {
        double slack = oldest.unreadTicks <= READER_TICKS ? 1.1 : 1;
        return bytes > roomOnDisk
                || bytes > slack * (double) settings.maxBytes()
                || ageOf(oldest) > slack * (double) settings.retentionMicros();
    }

    /** Either clock may leap, so a segment is only as old as both say. */
    private long ageOf(Segment segment) {
        return Math.min(
                clock.now() - segment.summary().endTime(),
                loop.wallMicros() - segment.summary().timeOfDayMicros());
    }

    boolean isDiskFull() {
        return roomOnDisk == 0;
    }

    /** Tells whether anything older that was fetched now would soon have to go again. */
    boolean isNearlyFull() {
        return nearlyFills(bytes);
    }

    /** The segment that has just gone counts too, since in a small room it was most of the history. */
    boolean isLimitedByDisk() {
        return roomOnDisk < settings.maxBytes() && nearlyFills(bytes + settings.segmentBytes());
    }

    private boolean nearlyFills(long size) {
        return size >= 0.9 * (double) Math.min(roomOnDisk, settings.maxBytes());
    }

    HistoryReport report(List<ConsumerEntry> consumers, Lineage lineage, boolean fetching, @Nullable String shortage) {
        long now = clock.now();
        long wholeAfter = groups.stream()
                .filter(group -> group.keepers > 0)
                .mapToLong(GroupHistory::wholeAfter)
                .max()
                .orElse(now);
        List<HistoryReport.ConsumerLag> lags = new ArrayList<>();
        for (ConsumerEntry consumer : consumers) {
            HistoryPosition position = consumer.position();
            long lagMicros = lineage.microsBetween(position.time(), now);
            long unreadBytes = segments()
                    .filter(segment -> segment.summary().highest().isAfter(position))
                    .mapToLong(Segment::bytes)
                    .sum();
            long ageMicros = segments()
                    .filter(segment -> segment.summary().endTime() > position.time())
                    .mapToLong(this::ageOf)
                    .max()
                    .orElse(0);
            double used = Math.max(
                    (double) ageMicros / settings.retentionMicros(),
                    (double) unreadBytes / Math.max(1, Math.min(roomOnDisk, settings.maxBytes())));
            boolean isLost = wholeAfter != Long.MAX_VALUE && !position.covers(wholeAfter);
            lags.add(new HistoryReport.ConsumerLag(
                    consumer.name(), consumer.pattern(), lagMicros, isLost ? 1 : Math.min(0.99, used)));
        }
        return new HistoryReport(bytes, lineage.microsBetween(wholeAfter, now), fetching, shortage, lags);
    }

    private Stream<Segment> segments() {
        return groups.stream().flatMap(group -> group.segments().stream());
    }
}
