package dev.hawser.server.store.history;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.ToHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Ends the oldest history when its time is up or its room is needed, and tells how near that a consumer is. */
final class Retention {
    /** The history leaves half of what it could have to the log and the checkpoints, within these bounds, and yields as those grow. */
    static final long LEAST_FREE_BYTES = 128 << 20;

    private static final long AMPLE_FREE_BYTES = 4L << 30;

    /** So much may lie beyond the room while another store has yet to say that it has it too. */
    private static final long UNCONFIRMED_BYTES = LEAST_FREE_BYTES / 8;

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

    /** It is called at each tick, before {@link #trim}. */
    void measure() {
        bytes = 0;
        for (Segment segment : segments().toList()) {
            bytes += segment.bytes();
            if (++segment.unreadTicks > READER_TICKS) {
                segment.forgetExtents();
            }
        }
        boolean wasSmall = hasSmallDisk();
        long available = Math.min(Long.MAX_VALUE / 2, disk.freeBytes()) + bytes;
        roomOnDisk = Math.max(0, available - Math.min(AMPLE_FREE_BYTES, Math.max(LEAST_FREE_BYTES, available / 2)));
        if (wasSmall && !hasSmallDisk()) {
            groups.forEach(GroupHistory::wantAllAgain);
        }
    }

    void trim(LastCopy lastCopy, SpareNotes notes) throws IOException {
        List<GroupHistory> candidates = new ArrayList<>(groups);
        while (true) {
            GroupHistory history = candidates.stream()
                    .filter(group -> group.oldest() != null)
                    .min(Comparator.comparingLong(Retention::endOfOldest))
                    .orElse(null);
            Segment oldest = history == null ? null : history.oldest();
            if (history == null || oldest == null || !(isOverRoom() || isPastLimits(oldest))) {
                return;
            }
            if (isPastLimits(oldest) || lastCopy.isSpare(history.group, oldest.summary())) {
                if (isOverRoom()) {
                    notes.noteGivenUp(history.group, oldest.summary());
                }
                history.dropOldest();
                bytes -= oldest.bytes();
            } else {
                history.closeOldest();
                candidates.remove(history);
            }
        }
    }

    static long endOfOldest(GroupHistory history) {
        Segment oldest = history.oldest();
        return oldest == null ? Long.MAX_VALUE : oldest.summary().endTime();
    }

    private boolean isPastLimits(Segment oldest) {
        double slack = oldest.unreadTicks <= READER_TICKS ? 1.1 : 1;
        return bytes > slack * (double) settings.maxBytes()
                || ageOf(oldest) > slack * (double) settings.retentionMicros();
    }

    /** Either clock may leap, so a segment is only as old as both say. */
    private long ageOf(Segment segment) {
        return Math.min(
                clock.now() - segment.summary().endTime(),
                loop.wallMicros() - segment.summary().timeOfDayMicros());
    }

    long bytes() {
        return bytes;
    }

    boolean isDiskFull() {
        return roomOnDisk == 0;
    }

    boolean isOverRoom() {
        return bytes > roomOnDisk;
    }

    boolean isFarOverRoom() {
        return bytesUntilFarOverRoom() < 0;
    }

    long bytesUntilFarOverRoom() {
        return roomOnDisk + UNCONFIRMED_BYTES - bytes;
    }

    /** Tells whether the disk has less room than the history is set to take. */
    boolean hasSmallDisk() {
        return roomOnDisk < settings.maxBytes();
    }

    /** Returns the time up to which history is not worth fetching, since it would be the next to go, and soon. */
    long wantedAfter() {
        boolean isFull =
                nearlyFills(bytes) && bytes + 2L * settings.segmentBytes() >= Math.min(roomOnDisk, settings.maxBytes());
        return isFull ? groups.stream().mapToLong(Retention::endOfOldest).min().orElse(Long.MAX_VALUE) : 0;
    }

    /** The segment that has just gone counts too, since in a small room it was most of the history. */
    boolean isLimitedByDisk() {
        return hasSmallDisk() && nearlyFills(bytes + settings.segmentBytes());
    }

    private boolean nearlyFills(long size) {
        return size >= 0.9 * (double) Math.min(roomOnDisk, settings.maxBytes());
    }

    /** See {@link ToHistory.Holdings#marks}. They stop short of 100%, which stands for a loss. */
    List<Long> marks() {
        NavigableMap<Long, Double> usedBefore = new TreeMap<>(Comparator.reverseOrder());
        double room = (double) Math.max(1, Math.min(roomOnDisk, settings.maxBytes()));
        long unreadBytes = 0;
        for (Segment segment : segments()
                .sorted(Comparator.comparing((Segment each) -> each.summary().highest())
                        .reversed())
                .toList()) {
            unreadBytes += segment.bytes();
            usedBefore.merge(segment.summary().highest().time(), unreadBytes / room, Math::max);
            usedBefore.merge(
                    segment.summary().endTime(), (double) ageOf(segment) / settings.retentionMicros(), Math::max);
        }
        List<Long> marks = new ArrayList<>();
        usedBefore.forEach((time, used) -> {
            while (marks.size() < Math.min(99, (int) (100 * used))) {
                marks.add(time);
            }
        });
        return marks;
    }

    private Stream<Segment> segments() {
        return groups.stream().flatMap(group -> group.segments().stream());
    }
}
