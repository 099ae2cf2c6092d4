package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.peers.Coverage;
import dev.hawser.server.peers.Coverage.Hole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one server has of one group's history: segments that never overlap, perhaps with holes between them. */
final class GroupHistory {
    private static final int WRITE_BYTES = 256 << 10;

    /** Segments with no hole between them. They hold every commit after the start time, up to the settled time. */
    record Run(List<Segment> segments, long after, long through, long startTime, long settled, int expectedGroups) {}

    private record Stretch(long after, long through) {}

    /** Says that some blocks could not be written or synced, and are now missing. */
    static final class UnsavedException extends IOException {
        private static final long serialVersionUID = 1;

        UnsavedException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    final int group;

    /** How many replicas on this server answer for it. Without one, it is only kept until its time is up. */
    int keepers;

    private final Disk disk;
    private final HistorySettings settings;
    private final Packer packer;

    /** By the sequence number before each. */
    private final NavigableMap<Long, Segment> segments = new TreeMap<>();

    /** The latest batches, if they hold nothing. They are written only when something follows, so an idle group fills no disk. */
    private @Nullable Summary idle;

    /** What has been given up for its age or size is not fetched again. */
    private long trimmedThrough;

    private long appliedThrough;

    /** How far the replica has got. A store that keeps nothing must still say so, or it would not count as dropping the history. */
    private @Nullable Summary appliedEnd;

    /** The blocks that it has had without a break since it was loaded. */
    private volatile Stretch loaded = new Stretch(0, 0);

    /** For a retired group, this stands for all time after its last batch. */
    private @Nullable Summary afterEnd;

    GroupHistory(int group, Disk disk, HistorySettings settings, Packer packer) {
        this.packer = packer;
        this.group = group;
        this.disk = disk;
        this.settings = settings;
    }

    /**
     * Takes the files of an earlier run, in the order of their names. It returns false for one that overlaps those before, as a crash can
     * bring back a file that was deleted and replaced.
     */
    boolean load(String name) throws IOException {
        Segment segment = Segment.load(disk, name);
        if (segment == null) {
            disk.delete(name);
            return true;
        }
        long after = segment.summary().after();
        if (after < writtenThrough()) {
            // A damaged file still claims all that it had, and this one may hold what was fetched for it.
            salvage(segments.lastEntry().getValue());
        }
        boolean fits = after >= writtenThrough();
        if (fits) {
            segments.put(after, segment);
            loaded = new Stretch(
                    after == loaded.through ? loaded.after : after,
                    segment.summary().through());
        }
        return fits;
    }

    /** Returns true only if an earlier run has left it these blocks, and some on both sides of them. Any thread may ask. */
    boolean surrounds(long after, long through) {
        Stretch had = loaded;
        return had.after < after && through < had.through;
    }

    Collection<Segment> segments() {
        return segments.values();
    }

    /** Takes blocks in their order, from the replica or from another store, and keeps those that it lacks. */
    void add(List<Block> blocks) throws IOException {
        List<Block> next = new ArrayList<>();
        for (Block block : blocks) {
            Summary summary = block.summary();
            Summary waiting = idle;
            if (summary.after() < (waiting == null ? writtenThrough() : waiting.through())) {
                fitIntoHoles(block, next);
            } else if (waiting != null
                    && summary.isEmpty()
                    && summary.after() == waiting.through()
                    && !summary.hasLeap()) {
                // A recovery's leap is kept apart, so that the files tell at which time of day the old log ended.
                idle = waiting.plus(summary);
            } else {
                takeIdle(next);
                if (summary.isEmpty()) {
                    idle = summary;
                } else {
                    next.add(block);
                }
            }
        }
        write(next);
    }

    private void fitIntoHoles(Block block, List<Block> next) {
        Summary summary = block.summary();
        Map.Entry<Long, Segment> before = segments.floorEntry(summary.after());
        long from = Math.max(
                trimmedThrough, before == null ? 0 : before.getValue().summary().through());
        for (Segment later : segments.subMap(summary.after(), false, summary.through(), false)
                .values()) {
            fit(block, from, later.summary().after(), next);
            from = later.summary().through();
        }
        fit(block, from, idle == null ? Long.MAX_VALUE : idle.after(), next);
    }

    private static void fit(Block block, long from, long to, List<Block> next) {
        Summary summary = block.summary();
        if (summary.after() >= from && summary.through() <= to) {
            next.add(block);
        } else if (summary.isEmpty() && Math.max(summary.after(), from) < Math.min(summary.through(), to)) {
            next.add(new Block(summary.within(from, to)));
        }
    }

    /** Notes how far the replica has got, whether or not its blocks could be kept. */
    void noteApplied(Summary last) {
        appliedThrough = last.through();
        appliedEnd = last.end();
        if (last.through() > (idle == null ? writtenThrough() : idle.through())) {
            idle = appliedEnd;
        }
    }

    /** Tells whether the replica has yet to replay its log as far as the last hole, and so may fill it. */
    boolean awaitsReplay() {
        return afterEnd == null && (appliedThrough == 0 || runs().stream().anyMatch(run -> run.after > appliedThrough));
    }

    /** See {@link Coverage#replayedThrough}. */
    long replayedThrough() {
        return keepers == 0 ? 0 : afterEnd != null ? Long.MAX_VALUE : appliedThrough;
    }

    void endAt(long sequence, long time) {
        afterEnd = new Summary(
                sequence,
                sequence,
                time,
                Long.MAX_VALUE,
                0,
                0,
                HistoryPosition.END,
                HistoryPosition.START,
                new TreeMap<>());
    }

    @Nullable
    Summary idleBatches() {
        return idle;
    }

    long endTime() {
        return afterEnd == null ? Long.MAX_VALUE : afterEnd.startTime();
    }

    /** Makes all that it has been given durable. */
    void sync() throws IOException {
        writeIdle();
        try {
            for (Segment segment : segments.values()) {
                segment.sync();
            }
            disk.syncFolder();
        } catch (IOException failure) {
            throw unsaved(failure);
        }
    }

    private UnsavedException unsaved(IOException failure) {
        if (failure instanceof Segment.DamagedException cutBack) {
            try {
                salvage(cutBack.segment);
            } catch (IOException another) {
                failure.addSuppressed(another);
            }
        }
        return new UnsavedException(failure);
    }

    /** Writes the idle batches once they have passed a time, so that the files tell by which time of day that was. */
    void date(long time) throws IOException {
        if (idle != null && idle.startTime() < time && time <= idle.endTime()) {
            writeIdle();
        }
    }

    private void writeIdle() throws IOException {
        List<Block> next = new ArrayList<>();
        takeIdle(next);
        write(next);
    }

    private void takeIdle(List<Block> next) {
        if (idle != null && idle.after() < idle.through()) {
            next.add(new Block(idle));
        }
        idle = null;
    }

    private void write(List<Block> blocks) throws IOException {
        int end = 0;
        while (end < blocks.size()) {
            int start = end;
            int bytes = 0;
            do {
                bytes += blocks.get(end++).records().length();
            } while (end < blocks.size()
                    && bytes < Math.min(WRITE_BYTES, settings.segmentBytes())
                    && blocks.get(end).summary().after()
                            == blocks.get(end - 1).summary().through());
            try {
                Segment segment = segmentFor(blocks.get(start).summary());
                segment.append(blocks.subList(start, end), packer);
                segments.put(segment.summary().after(), segment);
                segment.syncIfDue();
            } catch (IOException failure) {
                throw unsaved(failure);
            }
        }
    }

    private Segment segmentFor(Summary next) throws IOException {
        Map.Entry<Long, Segment> entry = segments.floorEntry(next.after());
        if (entry != null && !entry.getValue().isFinished()) {
            Segment before = entry.getValue();
            if (before.takesMore()
                    && before.summary().through() == next.after()
                    && before.bytes() < settings.segmentBytes()
                    && next.endTime() - before.summary().startTime() < settings.segmentMicros()) {
                return before;
            }
            before.finish();
        }
        return Segment.startingWith(disk, group, next);
    }

    private long writtenThrough() {
        return segments.isEmpty()
                ? trimmedThrough
                : segments.lastEntry().getValue().summary().through();
    }

    @Nullable
    Segment oldest() {
        return segments.isEmpty() ? null : segments.firstEntry().getValue();
    }

    void dropOldest() throws IOException {
        Segment oldest = Objects.requireNonNull(oldest());
        oldest.delete();
        long dropped = segments.pollFirstEntry().getValue().summary().through();
        loaded = new Stretch(Math.max(loaded.after, dropped), loaded.through);
        trimmedThrough = oldest.summary().through();
    }

    /** Lets the oldest segment grow no more, so that a moment comes when all of it can be spared. */
    void closeOldest() throws IOException {
        Segment oldest = Objects.requireNonNull(oldest());
        try {
            if (oldest.takesMore()) {
                oldest.finish();
            }
        } catch (IOException failure) {
            throw unsaved(failure);
        }
    }

    void wantAllAgain() {
        trimmedThrough = 0;
    }

    /** Keeps what lies before the damage, if the segment is one of its own. The rest becomes a hole. */
    void salvage(Segment damaged) throws IOException {
        long after = damaged.summary().after();
        if (segments.remove(after, damaged)) {
            loaded = new Stretch(0, 0);
            Segment rest = damaged.salvage();
            if (rest != null
                    && rest.summary().after() == after
                    && rest.summary().through() <= damaged.summary().through()) {
                segments.put(after, rest);
            } else {
                damaged.delete();
            }
        }
    }

    /** Returns the runs, the oldest first. */
    List<Run> runs() {
        List<Run> runs = new ArrayList<>();
        segments.values()
                .forEach(segment -> extend(runs, segment.summary()).segments.add(segment));
        if (idle != null) {
            extend(runs, idle);
        } else if (runs.isEmpty() && appliedEnd != null) {
            extend(runs, appliedEnd);
        }
        if (afterEnd != null) {
            extend(runs, afterEnd);
        }
        return runs;
    }

    private static Run extend(List<Run> runs, Summary next) {
        int last = runs.size() - 1;
        Run before = last >= 0 && runs.get(last).through == next.after()
                ? runs.remove(last)
                : new Run(new ArrayList<>(), next.after(), 0, next.startTime(), 0, 0);
        var run = new Run(
                before.segments,
                before.after,
                next.through(),
                before.startTime,
                Math.max(before.settled, next.settled()),
                next.expectedGroups());
        runs.add(run);
        return run;
    }

    List<Coverage.Span> spans() {
        return runs().stream()
                .map(run -> new Coverage.Span(run.after, run.through, run.startTime, run.settled))
                .toList();
    }

    /** Returns the time after which it has no hole, or the highest of all if it has nothing. */
    long wholeAfter() {
        List<Run> runs = runs();
        return runs.isEmpty() ? Long.MAX_VALUE : runs.get(runs.size() - 1).startTime;
    }

    /** Returns what other stores may have and this one lacks, the latest first. It leaves out the holes that end by the time. */
    List<Hole> holesAfter(long time) {
        List<Hole> holes = new ArrayList<>();
        long after = trimmedThrough;
        for (Run run : runs()) {
            if (run.after > after && run.startTime > time) {
                holes.add(0, new Hole(after, run.after));
            }
            after = run.through;
        }
        return holes;
    }

    /** Returns the first of its blocks that lie in another store's hole, encoded. */
    Slice blocksIn(Hole hole, int maxBytes) throws IOException {
        var out = new ByteWriter();
        Predicate<Summary> isWanted = summary ->
                summary.through() > hole.after() && summary.after() < hole.through() && out.size() < maxBytes;
        for (Segment segment : segments.values()) {
            for (Segment.Extent extent :
                    isWanted.test(segment.summary()) ? segment.extents() : List.<Segment.Extent>of()) {
                if (isWanted.test(extent.summary())) {
                    segment.read(extent).stream()
                            .filter(block -> isWanted.test(block.summary()))
                            .forEach(block -> block.write(out));
                }
            }
        }
        if (idle != null && idle.after() < idle.through() && isWanted.test(idle)) {
            new Block(idle).write(out);
        }
        return out.toSlice();
    }

    /** Returns the name of a share that has left the group, if that lies in what it has. */
    @Nullable
    String nameOf(int share) {
        return segments.values().stream()
                .map(segment -> segment.summary().names().get(share))
                .filter(Objects::nonNull)
                .findAny()
                .orElse(null);
    }
}
