package dev.hawser.replication.checkpoint;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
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
import org.jspecify.annotations.Nullable;

/** The checkpoints of all groups on one server. They are written one at a time, so that they never add up to a burst. */
public final class CheckpointFolder {
    private static final Pattern NAME = Pattern.compile("group-(\\d{1,9})-(0\\d{18})\\.checkpoint");
    private static final Pattern UNFINISHED = Pattern.compile("group-\\d+\\.(writing|download)");

    /** It has the name of an unfinished file, so that every release removes it at its start. No group has this number. */
    private static final String SPARE = "group-1000000000.writing";

    private static final long SPARE_MICROS = Micros.ofSeconds(120);

    private final GuardedDisk guarded;
    private final Loop background;
    private final long bytesPerSecond;
    private final long leastSpareBytes;

    /**
     * The groups that want to write. The first has the turn. A group stands here twice at most: a checkpoint from its
     * leader may have replaced the part of the replica that began a write. Belongs to the background loop.
     */
    private final ArrayDeque<Turn> turns = new ArrayDeque<>();

    /** The checkpoints that are about to be deleted, unless the group's next replica stores the same one first. Belongs to the background loop. */
    final Set<String> discarded = new HashSet<>();

    /** Runs while there is a spare file. Belongs to the background loop. */
    private @Nullable Timer spareExpiry;

    private record Turn(CheckpointFiles owner, Runnable begin) {}

    /** Takes the pace of a checkpoint that is in a hurry, and the size from which a replaced one's file is used again. */
    public CheckpointFolder(GuardedDisk guarded, Loop background, long bytesPerSecond, long leastSpareBytes) {
        this.leastSpareBytes = leastSpareBytes;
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
                bytes += sizeOf(disk, name);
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

    /**
     * Gets rid of a checkpoint that a durable one has replaced. The next is likely to be about as large and to come soon, so the file is kept
     * for that. Overwriting needs neither new blocks nor new memory for the system's cache, whose first touch is very slow in virtual machines.
     */
    void retire(Disk disk, String name, String successor) throws IOException {
        long bytes = sizeOf(disk, name);
        if (bytes < leastSpareBytes || 4 * bytes > 5 * sizeOf(disk, successor) || disk.freeBytes() < 4 * bytes) {
            disk.delete(name);
            return;
        }
        disk.rename(name, SPARE);
        // Otherwise a crash could leave it under its old name, and half overwritten.
        disk.syncFolder();
        forgetSpare();
        spareExpiry = background.schedule(SPARE_MICROS, () -> {
            spareExpiry = null;
            guarded.attempt(same -> same.delete(SPARE));
        });
    }

    /** Gives the spare file this name, if there is one. */
    void reuseSpare(Disk disk, String name) throws IOException {
        if (spareExpiry != null) {
            forgetSpare();
            disk.rename(SPARE, name);
        }
    }

    private void forgetSpare() {
        if (spareExpiry != null) {
            spareExpiry.cancel();
            spareExpiry = null;
        }
    }

    private static long sizeOf(Disk disk, String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            return file.size();
        }
    }

    boolean isTurnAwaited() {
        return turns.size() > 1;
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
