package dev.hawser.replication.wal;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What one write and its fsync added to a segment.
 *
 * <p>Clients choose most of the bytes in the log, and can give them any checksum. So a checksum is trusted only to find
 * accidents, and never to say where a flush begins or whether all of it was written. Instead, a segment is divided into
 * <em>cells</em>, and each cell begins with a <em>stamp</em>: the segment's number, inverted in the first cell of a
 * flush. No client's byte is ever written to the place of a stamp, and a disk writes a cell whole or not at all. Hence:
 *
 * <ul>
 *   <li>nothing inside a flush, torn or whole, can pass for the beginning of another;
 *   <li>a cell that a recycled file held before has another segment's stamp, so it cannot begin a flush, nor stand in
 *       for a cell that a loss of power kept from the disk.
 * </ul>
 *
 * <pre>
 * cell:    stamp (4 bytes) | the next 124 bytes of the content
 * content: checksum of the rest (4) | version (4) | payload's length (4) | sequence (8) | payload | zeros to fill a cell
 * </pre>
 *
 * @param sequence counts the flushes of the whole log
 */
record Flush(int version, long sequence, int offset, Slice payload) {
    static final int VERSION = 2;

    /** Divides every size of sector. */
    private static final int CELL_BYTES = 128;

    private static final int STAMP_BYTES = Integer.BYTES;
    private static final int CELL_CONTENT_BYTES = CELL_BYTES - STAMP_BYTES;
    private static final int VERSION_AT = 4;
    private static final int LENGTH_AT = 8;
    private static final int SEQUENCE_AT = 12;
    private static final int HEADER_BYTES = 20;

    /** What a segment of version 1, which had no cells, has in the place of its first stamp. */
    private static final int START_OF_VERSION_1 = 'H' << 24 | 'W' << 16 | 'L' << 8 | 1;

    int end() {
        return offset + sizeBytes(payload.length());
    }

    /** Returns how much of a segment a flush with such a payload takes. */
    static int sizeBytes(int payloadBytes) {
        return Math.toIntExact(cells(payloadBytes) * CELL_BYTES);
    }

    /**
     * Lays out a flush at the start of the array, which has room for {@link #sizeBytes}, and returns it. It works from the last cell to
     * the first, so the payload may be at the start of the same array.
     */
    static ByteBuffer layOut(Slice payload, long segment, long sequence, byte[] array) {
        int size = sizeBytes(payload.length());
        ByteBuffer flush = ByteBuffer.wrap(array, 0, size);
        int stamp = Math.toIntExact(segment);
        int cells = size / CELL_BYTES;
        Arrays.fill(array, cells * STAMP_BYTES + HEADER_BYTES + payload.length(), size, (byte) 0);
        int end = payload.length();
        for (int cell = cells - 1; cell > 0; cell--) {
            int start = cell * CELL_CONTENT_BYTES - HEADER_BYTES;
            System.arraycopy(
                    payload.array(), payload.offset() + start, array, cell * CELL_BYTES + STAMP_BYTES, end - start);
            flush.putInt(cell * CELL_BYTES, stamp);
            end = start;
        }
        System.arraycopy(payload.array(), payload.offset(), array, STAMP_BYTES + HEADER_BYTES, end);
        flush.putInt(~stamp).putInt(0).putInt(VERSION).putInt(payload.length()).putLong(sequence);
        return flush.putInt(STAMP_BYTES, checksum(array, 0, size)).rewind();
    }

    /** Returns the first intact flush at or after the offset, which is that of a cell. Its payload replaces what is in the writer. */
    static @Nullable Flush find(byte[] file, long segment, int fromOffset, ByteWriter room) {
        ByteBuffer bytes = ByteBuffer.wrap(file);
        if (fromOffset == 0 && file.length >= STAMP_BYTES && bytes.getInt(0) == START_OF_VERSION_1) {
            return new Flush(1, 0, 0, Slice.of(new byte[0]));
        }
        for (int at = fromOffset; at <= file.length - CELL_BYTES; at += CELL_BYTES) {
            if (bytes.getInt(at) == ~segment && isIntact(file, segment, at)) {
                int header = at + STAMP_BYTES;
                Slice payload = payload(file, at, bytes.getInt(header + LENGTH_AT), room);
                return new Flush(bytes.getInt(header + VERSION_AT), bytes.getLong(header + SEQUENCE_AT), at, payload);
            }
        }
        return null;
    }

    private static boolean isIntact(byte[] array, long segment, int at) {
        ByteBuffer file = ByteBuffer.wrap(array);
        int length = file.getInt(at + STAMP_BYTES + LENGTH_AT);
        if (length < 0 || cells(length) * CELL_BYTES > file.capacity() - at) {
            return false;
        }
        int size = sizeBytes(length);
        for (int cell = at + CELL_BYTES; cell < at + size; cell += CELL_BYTES) {
            if (file.getInt(cell) != segment) {
                return false;
            }
        }
        return file.getInt(at + STAMP_BYTES) == checksum(array, at, size);
    }

    private static Slice payload(byte[] file, int at, int length, ByteWriter content) {
        int cells = (int) cells(length);
        content.rewind().reserve(cells * CELL_CONTENT_BYTES);
        for (int cell = 0; cell < cells; cell++) {
            content.writeRaw(file, at + cell * CELL_BYTES + STAMP_BYTES, CELL_CONTENT_BYTES);
        }
        return new Slice(content.array(), HEADER_BYTES, length);
    }

    private static long cells(long payloadBytes) {
        return (HEADER_BYTES + payloadBytes + CELL_CONTENT_BYTES - 1) / CELL_CONTENT_BYTES;
    }

    /** Covers all else in the flush. Without the first stamp, a write that got no further would revive the old flush behind it. */
    private static int checksum(byte[] array, int at, int size) {
        int skipped = STAMP_BYTES + Integer.BYTES;
        var crc = new CRC32C();
        crc.update(array, at, STAMP_BYTES);
        crc.update(array, at + skipped, size - skipped);
        return (int) crc.getValue();
    }
}
