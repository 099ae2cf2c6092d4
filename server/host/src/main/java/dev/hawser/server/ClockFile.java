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
 * Each has a time (8 bytes), 8 bytes that are not used, and the checksum of both (4).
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

    ClockFile(Disk disk, Loop diskLoop) {
        this.disk = disk;
        this.diskLoop = diskLoop;
    }

    /** Returns the latest time that was saved, or 0. It blocks. */
    long load() throws IOException {
        if (!disk.list().contains(NAME)) {
            return 0;
        }
        try (Disk.File file = disk.open(NAME)) {
            long first = read(file, 0);
            long second = read(file, SECOND_SLOT);
            nextSlot = first > second ? SECOND_SLOT : 0;
            return Math.max(first, second);
        }
    }

    /** Starts saving the time, unless the disk is still busy with the last. The task runs on the disk's loop if it has been saved. */
    void save(long time, Runnable onSaved) {
        if (saving.compareAndSet(false, true)) {
            diskLoop.execute(() -> {
                try {
                    write(time);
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

    private void write(long time) throws IOException {
        try (Disk.File file = disk.open(NAME)) {
            ByteBuffer bytes = ByteBuffer.allocate(SLOT_BYTES).putLong(0, time);
            file.write(nextSlot, bytes.putInt(2 * Long.BYTES, checksum(bytes)));
            file.sync();
        }
        nextSlot = SECOND_SLOT - nextSlot;
        if (!named) {
            disk.syncFolder();
            named = true;
        }
    }

    private static long read(Disk.File file, int slot) throws IOException {
        if (file.size() < slot + SLOT_BYTES) {
            return 0;
        }
        ByteBuffer bytes = ByteBuffer.allocate(SLOT_BYTES);
        file.read(slot, bytes);
        return bytes.getInt(2 * Long.BYTES) == checksum(bytes) ? bytes.getLong(0) : 0;
    }

    private static int checksum(ByteBuffer slot) {
        var crc = new CRC32C();
        crc.update(slot.array(), 0, 2 * Long.BYTES);
        return (int) crc.getValue();
    }
}
