package dev.hawser.replication.wal;

import dev.hawser.kernel.bytes.Slice;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What one write and its fsync added to a segment. The header's checksum also covers the segment's number and the
 * flush's offset, so what a recycled file held before is never taken for a flush.
 *
 * @param sequence counts the flushes of the whole log
 */
record Flush(int version, long sequence, int offset, Slice payload) {
    static final int VERSION = 1;
    static final int HEADER_BYTES = 24;

    private static final int MAGIC = 'H' << 16 | 'W' << 8 | 'L';
    private static final int CHECKED_HEADER_BYTES = HEADER_BYTES - Integer.BYTES;

    int end() {
        return offset + HEADER_BYTES + payload.length();
    }

    /** Fills in the header, for which the bytes have room before the payload. */
    static ByteBuffer withHeader(Slice bytes, long segment, long offset, long sequence) {
        byte[] array = bytes.array();
        int length = bytes.length() - HEADER_BYTES;
        ByteBuffer flush = ByteBuffer.wrap(array, 0, bytes.length());
        flush.putInt(MAGIC << 8 | VERSION)
                .putInt(length)
                .putLong(sequence)
                .putInt(checksum(array, HEADER_BYTES, length));
        return flush.putInt(headerChecksum(array, 0, segment, offset)).rewind();
    }

    /** Returns the first intact flush at or after the offset. */
    static @Nullable Flush find(byte[] file, long segment, int fromOffset) {
        ByteBuffer bytes = ByteBuffer.wrap(file);
        for (int at = fromOffset; at <= file.length - HEADER_BYTES; at++) {
            if (file[at] != 'H'
                    || bytes.getInt(at) >>> 8 != MAGIC
                    || bytes.getInt(at + CHECKED_HEADER_BYTES) != headerChecksum(file, at, segment, at)) {
                continue;
            }
            int start = at + HEADER_BYTES;
            int length = bytes.getInt(at + 4);
            if (length >= 0
                    && length <= file.length - start
                    && bytes.getInt(at + 16) == checksum(file, start, length)) {
                return new Flush(file[at + 3], bytes.getLong(at + 8), at, new Slice(file, start, length));
            }
        }
        return null;
    }

    private static int checksum(byte[] array, int start, int length) {
        var crc = new CRC32C();
        crc.update(array, start, length);
        return (int) crc.getValue();
    }

    private static int headerChecksum(byte[] array, int start, long segment, long offset) {
        var crc = new CRC32C();
        crc.update(array, start, CHECKED_HEADER_BYTES);
        crc.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(segment)
                .putLong(offset)
                .flip());
        return (int) crc.getValue();
    }
}
