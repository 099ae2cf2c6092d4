package dev.hawser.server;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster time at which a store last ran. After a blackout the logs alone would give the time of the groups that can
 * elect a leader, and those may have been down for long before it.
 *
 * <p>The file has two slots in sectors of their own, which are written in turn, so a loss of power tears one at most.
 * Each has a time (8 bytes), its origin (8) and their checksum (4).
 */
final class ClockFile {
    /** How often the time is saved, and so how far back it can go. */
    static final int PERIOD_TICKS = 10;

    private static final Logger LOG = LoggerFactory.getLogger(ClockFile.class);
    private static final String NAME = "clock";
    private static final int SLOT_BYTES = 2 * Long.BYTES + Integer.BYTES;
    private static final int SECOND_SLOT = 512;

    private final Disk disk;
    private final Loop diskLoop;
    private final AtomicBoolean saving = new AtomicBoolean();
    private volatile @Nullable String failure;
    private int nextSlot;
    private boolean named;

    /**
     * What one slot holds.
     *
     * @param originMicros the time of day less the cluster time. It gives a guess at the cluster time of any later moment
     */
    record Reading(long time, long originMicros) {
        static final Reading NONE = new Reading(0, 0);
    }

    ClockFile(Disk disk, Loop diskLoop) {
        this.disk = disk;
        this.diskLoop = diskLoop;
    }

    /** Returns the latest time that was saved, or {@link Reading#NONE}. It blocks. */
    Reading load() throws IOException {
        if (!disk.list().contains(NAME)) {
            return Reading.NONE;
        }
        try (Disk.File file = disk.open(NAME)) {
            Reading first = read(file, 0);
            Reading second = read(file, SECOND_SLOT);
            nextSlot = first.time > second.time ? SECOND_SLOT : 0;
            return first.time > second.time ? first : second;
        }
    }

    /** Starts saving the time, unless the disk is still busy with the last. The task runs on the disk's loop if it has been saved. */
    void save(Reading reading, Runnable onSaved) {
        if (saving.compareAndSet(false, true)) {
            diskLoop.execute(() -> {
                try {
                    write(reading);
                    failure = null;
                    saving.set(false);
                    onSaved.run();
                } catch (IOException cause) {
                    if (failure == null) {
                        LOG.error("Cannot save the time, so this store will answer no time rounds until it can", cause);
                    }
                    failure = cause.toString();
                    saving.set(false);
                }
            });
        }
    }

    /** Returns why the last save has failed, or null. Any thread may ask. */
    @Nullable
    String failure() {
        return failure;
    }

    private void write(Reading reading) throws IOException {
        try (Disk.File file = disk.open(NAME)) {
            file.write(
                    nextSlot,
                    ByteBuffer.allocate(SLOT_BYTES)
                            .putLong(reading.time)
                            .putLong(reading.originMicros)
                            .putInt(checksum(reading))
                            .flip());
            file.sync();
        }
        nextSlot = SECOND_SLOT - nextSlot;
        if (!named) {
            disk.syncFolder();
            named = true;
        }
    }

    private static Reading read(Disk.File file, int slot) throws IOException {
        if (file.size() < slot + SLOT_BYTES) {
            return Reading.NONE;
        }
        ByteBuffer bytes = ByteBuffer.allocate(SLOT_BYTES);
        file.read(slot, bytes);
        var reading = new Reading(bytes.getLong(0), bytes.getLong(Long.BYTES));
        return bytes.getInt(2 * Long.BYTES) == checksum(reading) ? reading : Reading.NONE;
    }

    private static int checksum(Reading reading) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(reading.time)
                .putLong(reading.originMicros)
                .array());
        return (int) crc.getValue();
    }
}
