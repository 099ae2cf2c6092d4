package dev.hawser.replication.wal;

import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * How far the log is known to reach. A log that has lost its first or its last part looks whole, so this is kept in a
 * file of its own.
 *
 * <p>The file also holds its own time of birth, which no tool that copies files can set. It is a new file each time, so
 * an old one is noticed even if it was copied over the present one. Only a snapshot of the whole volume goes unnoticed.
 *
 * <pre>
 * oldest segment (8 bytes) | sequence (8) | birth of this file in milliseconds, or 0 (8) | checksum of those (4)
 * </pre>
 *
 * @param oldestSegment no segment from this one on has been retired
 * @param sequence a flush that was synced
 */
record Extent(long oldestSegment, long sequence) {
    private static final String NAME = "log-extent";
    private static final String UNFINISHED = NAME + ".writing";
    private static final int CHECKED_BYTES = 3 * Long.BYTES;
    private static final int BYTES = CHECKED_BYTES + Integer.BYTES;

    /** What a starting server has read, and whether the file is another than the one that was written. */
    record Found(Extent extent, boolean copied) {}

    /** Returns null if the file is missing or damaged. */
    static @Nullable Found read(Disk disk) throws IOException {
        if (!disk.list().contains(NAME)) {
            return null;
        }
        ByteBuffer bytes = ByteBuffer.allocate(BYTES);
        try (Disk.File file = disk.open(NAME)) {
            if (file.size() != BYTES) {
                return null;
            }
            file.read(0, bytes);
        }
        if (bytes.getInt(CHECKED_BYTES) != checksum(bytes)) {
            return null;
        }
        var extent = new Extent(bytes.rewind().getLong(), bytes.getLong());
        long written = bytes.getLong();
        long present = disk.birthMillis(NAME);
        return new Found(extent, written != 0 && present != 0 && written != present);
    }

    void write(Disk disk) throws IOException {
        try (Disk.File file = disk.open(UNFINISHED)) {
            ByteBuffer bytes = ByteBuffer.allocate(BYTES);
            bytes.putLong(oldestSegment).putLong(sequence).putLong(disk.birthMillis(UNFINISHED));
            file.write(0, bytes.putInt(checksum(bytes)).flip());
            file.sync();
        }
        disk.rename(UNFINISHED, NAME);
        disk.syncFolder();
    }

    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes.array(), 0, CHECKED_BYTES);
        return (int) crc.getValue();
    }
}
