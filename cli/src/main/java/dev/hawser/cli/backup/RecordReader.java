package dev.hawser.cli.backup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Reads a file of a backup: four bytes for its kind, four for the format, and then records.
 *
 * <pre>
 * length of the body (4 bytes) | CRC-32C (4) | the body, which is the record's bytes and another CRC-32C
 * </pre>
 *
 * The checksum runs on from the start of the file, so a record that is missing, moved or from another file shows as surely as a changed
 * one. Before format 4 it covers only the records' bytes, and stands only before them.
 */
final class RecordReader implements Closeable {
    private static final int MAX_RECORD_BYTES = 128 << 20;
    private static final int FIRST_FORMAT_WITH_CHECKED_LENGTHS = 4;

    /** Says that a file does not hold what was written, or that its writer has not got further. */
    static final class DamagedException extends IOException {
        private static final long serialVersionUID = 1;

        final boolean isCutShort;

        private DamagedException(String message, boolean isCutShort) {
            super(message);
            this.isCutShort = isCutShort;
        }
    }

    private final Path path;
    private final DataInputStream in;
    private final CRC32C checksum = new CRC32C();
    private boolean checksLengths;

    RecordReader(Path path) throws IOException {
        this.path = path;
        in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)));
    }

    /** Returns the format. */
    int readHead(int magic) throws IOException {
        if (Files.size(path) < 2 * Integer.BYTES || in.readInt() != magic) {
            throw new DamagedException(path + " is not a Hawser backup", false);
        }
        int format = in.readInt();
        if (format < 1 || format > BackupFile.FORMAT) {
            throw new IOException("%s has format %d, and this release reads up to format %d"
                    .formatted(path, format, BackupFile.FORMAT));
        }
        checksLengths = format >= FIRST_FORMAT_WITH_CHECKED_LENGTHS;
        if (checksLengths) {
            add(format, checksum);
        }
        return format;
    }

    static void add(int number, CRC32C checksum) {
        checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
    }

    boolean hasMore() throws IOException {
        return in.available() > 0;
    }

    <T> T read(Function<ByteReader, T> decoder) throws IOException {
        try {
            int length = in.readInt();
            int expected = in.readInt();
            int trailerBytes = checksLengths ? Integer.BYTES : 0;
            if (checksLengths) {
                add(length, checksum);
                requireChecksum(expected);
            }
            ByteReader.require(
                    length >= trailerBytes && length <= MAX_RECORD_BYTES, "a record has an impossible length");
            byte[] bytes = in.readNBytes(length - trailerBytes);
            if (bytes.length < length - trailerBytes) {
                ByteReader.require(
                        checksLengths || (beginsARecord(bytes, length, decoder) && !holdsARecord(bytes, decoder)),
                        "a record's length is wrong");
                throw new EOFException();
            }
            checksum.update(bytes);
            requireChecksum(checksLengths ? in.readInt() : expected);
            return decoder.apply(new ByteReader(bytes));
        } catch (EOFException end) {
            throw new DamagedException(path + " is damaged: it is cut short", true);
        } catch (MalformedException malformed) {
            throw damaged(String.valueOf(malformed.getMessage()));
        }
    }

    private void requireChecksum(int expected) {
        ByteReader.require((int) checksum.getValue() == expected, "a checksum is wrong");
    }

    /** Tells whether the rest of the file can be the beginning of so long a record. Its decoder then neither ends nor fails within that. */
    private static boolean beginsARecord(byte[] rest, int length, Function<ByteReader, ?> decoder) {
        var padded = new ByteReader(Arrays.copyOf(rest, length));
        var unused = decodes(padded, decoder);
        return padded.position() > rest.length;
    }

    /** Finds a later record, which a damaged length within this one would hide from its decoder. */
    private static boolean holdsARecord(byte[] rest, Function<ByteReader, ?> decoder) {
        ByteBuffer bytes = ByteBuffer.wrap(rest);
        for (int start = 2 * Integer.BYTES; start < rest.length; start++) {
            int length = bytes.getInt(start - 2 * Integer.BYTES);
            // A small number and some zeros would pass for an empty record, but for the checksum.
            if (length > 0 && length <= rest.length - start && bytes.getInt(start - Integer.BYTES) != 0) {
                var record = new ByteReader(rest, start, length);
                if (decodes(record, decoder) && !record.hasMore()) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean decodes(ByteReader record, Function<ByteReader, ?> decoder) {
        try {
            var unused = decoder.apply(record);
            return true;
        } catch (MalformedException malformed) {
            return false;
        }
    }

    DamagedException damaged(String how) {
        return new DamagedException(path + " is damaged: " + how, false);
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
