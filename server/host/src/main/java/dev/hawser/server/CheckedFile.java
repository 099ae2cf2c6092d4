package dev.hawser.server;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A small file that is replaced as a whole, and begins with a checksum of the rest (4 bytes). All its methods block. */
record CheckedFile(Disk disk, String name) {
    private static final int MAX_BYTES = 1 << 20;

    boolean exists() throws IOException {
        return disk.list().contains(name);
    }

    /** Returns its contents, or null if it is missing or damaged. */
    @Nullable
    ByteReader read() throws IOException {
        if (!exists()) {
            return null;
        }
        ByteBuffer bytes;
        try (Disk.File file = disk.open(name)) {
            bytes = ByteBuffer.allocate((int) Math.min(file.size(), MAX_BYTES));
            file.read(0, bytes);
        }
        return bytes.capacity() <= Integer.BYTES || bytes.getInt(0) != checksum(bytes)
                ? null
                : new ByteReader(bytes.array(), Integer.BYTES, bytes.capacity() - Integer.BYTES);
    }

    void write(byte[] contents) throws IOException {
        ByteBuffer bytes =
                ByteBuffer.allocate(Integer.BYTES + contents.length).putInt(0).put(contents);
        bytes.putInt(0, checksum(bytes));
        String unfinished = name + ".writing";
        try (Disk.File file = disk.open(unfinished)) {
            file.write(0, bytes.rewind());
            file.truncate(bytes.capacity());
            file.sync();
        }
        disk.rename(unfinished, name);
        disk.syncFolder();
    }

    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes.slice(Integer.BYTES, bytes.capacity() - Integer.BYTES));
        return (int) crc.getValue();
    }
}
