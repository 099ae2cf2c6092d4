package dev.hawser.replication.checkpoint;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.wal.GuardedDisk;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The checkpoints of all groups on one server. They are written one at a time, so that they never add up to a burst. */
public final class CheckpointFolder {
    private static final Pattern NAME = Pattern.compile("group-(\\d{1,9})-(0\\d{18})\\.checkpoint");
    private static final Pattern UNFINISHED = Pattern.compile("group-\\d+\\.(writing|download)");

    private final GuardedDisk guarded;
    private final Loop background;
    private final long bytesPerSecond;

    /**
     * The groups that want to write. The first has the turn. A group stands here twice at most: a checkpoint from its
     * leader may have replaced the part of the replica that began a write. Belongs to the background loop.
     */
    private final ArrayDeque<Turn> turns = new ArrayDeque<>();

    /** The checkpoints that are about to be deleted, unless the group's next replica stores the same one first. Belongs to the background loop. */
    final Set<String> discarded = new HashSet<>();

    private record Turn(CheckpointFiles owner, Runnable begin) {}

    public CheckpointFolder(GuardedDisk guarded, Loop background, long bytesPerSecond) {
        this.guarded = guarded;
        this.background = background;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns the index of each group's newest checkpoint, and removes what a crash left beside them. */
    public static Map<Integer, Long> scan(Disk disk) throws IOException {
        // A killed process may have left a rename that is visible but not durable.
        disk.syncFolder();
        Map<Integer, Long> newest = newestOn(disk);
        Set<String> kept = new HashSet<>();
        newest.forEach((group, index) -> kept.add(name(group, index)));
        for (String name : disk.list()) {
            if (NAME.matcher(name).matches()
                    ? !kept.contains(name)
                    : UNFINISHED.matcher(name).matches()) {
                disk.delete(name);
            }
        }
        return newest;
    }

    /** Returns the index of each group's newest checkpoint. */
    public static Map<Integer, Long> newestOn(Disk disk) throws IOException {
        Map<Integer, Long> newest = new TreeMap<>();
        for (String name : disk.list()) {
            Matcher checkpoint = NAME.matcher(name);
            if (checkpoint.matches()) {
                newest.merge(Integer.parseInt(checkpoint.group(1)), Long.parseLong(checkpoint.group(2)), Math::max);
            }
        }
        return newest;
    }

    /** Returns the size of all checkpoints on the disk. */
    public static long bytesOn(Disk disk) throws IOException {
        long bytes = 0;
        for (String name : disk.list()) {
            if (NAME.matcher(name).matches()) {
                try (Disk.File file = disk.open(name)) {
                    bytes += file.size();
                }
            }
        }
        return bytes;
    }

    public static String name(int group, long index) {
        return String.format(Locale.ROOT, "group-%d-%019d.checkpoint", group, index);
    }

    /** Returns the files of a replica on the loop, whose newest checkpoint has the index, or 0 if it has none. */
    public CheckpointFiles filesOf(int group, long index, Loop loop) {
        return new CheckpointFiles(this, group, index, loop);
    }

    void run(long delayMicros, GuardedDisk.Work work) {
        if (delayMicros > 0) {
            background.schedule(delayMicros, () -> guarded.attempt(work));
        } else {
            background.execute(() -> guarded.attempt(work));
        }
    }

    long nowMicros() {
        return background.nowMicros();
    }

    long microsToWrite(long bytes) {
        return bytes * Micros.ofSeconds(1) / bytesPerSecond;
    }

    void awaitTurn(CheckpointFiles owner, Runnable begin) {
        turns.add(new Turn(owner, begin));
        if (turns.size() == 1) {
            begin.run();
        }
    }

    /** Ends the turn of the group that has been writing. */
    void endTurn() {
        remove(turns.getFirst()::equals);
    }

    /** Takes back what a group asked for last, whether or not that turn has come. */
    void withdrawLatest(CheckpointFiles owner) {
        turns.stream()
                .filter(turn -> turn.owner().equals(owner))
                .reduce((earlier, later) -> later)
                .ifPresent(latest -> remove(latest::equals));
    }

    void withdrawAll(CheckpointFiles owner) {
        remove(turn -> turn.owner().equals(owner));
    }

    private void remove(Predicate<Turn> over) {
        boolean endsCurrent = !turns.isEmpty() && over.test(turns.getFirst());
        turns.removeIf(over);
        if (endsCurrent && !turns.isEmpty()) {
            turns.getFirst().begin().run();
        }
    }
}
