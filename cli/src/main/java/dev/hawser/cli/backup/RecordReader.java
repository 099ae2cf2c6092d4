package dev.hawser.cli.backup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Reads a file of a backup: four bytes for its kind, four for the format, and then records. A record is its length (4 bytes), a CRC-32C (4),
 * and its bytes. The checksum runs on through all the records so far, so a record that is missing, moved or from another file shows as
 * surely as a changed one.
 */
final class RecordReader implements Closeable {
    private static final int MAX_RECORD_BYTES = 128 << 20;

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

    RecordReader(Path path) throws IOException {
        this.path = path;
        in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)));
    }

    /** Returns the format. */
    int readHead(int magic) throws IOException {
        boolean isCutShort = Files.size(path) < 2 * Integer.BYTES;
        if (isCutShort || in.readInt() != magic) {
            throw new DamagedException(path + " is not a Hawser backup", isCutShort);
        }
        int format = in.readInt();
        if (format < 1 || format > BackupFile.FORMAT) {
            throw new IOException("%s has format %d, and this release reads up to format %d"
                    .formatted(path, format, BackupFile.FORMAT));
        }
        return format;
    }

    boolean hasMore() throws IOException {
        return in.available() > 0;
    }

    <T> T read(Function<ByteReader, T> decoder) throws IOException {
        try {
            int length = in.readInt();
            int expected = in.readInt();
            ByteReader.require(length >= 0 && length <= MAX_RECORD_BYTES, "a record has an impossible length");
            byte[] bytes = in.readNBytes(length);
            if (bytes.length < length) {
                throw new EOFException();
            }
            checksum.update(bytes);
            ByteReader.require((int) checksum.getValue() == expected, "a checksum is wrong");
            return decoder.apply(new ByteReader(bytes));
        } catch (EOFException end) {
            throw new DamagedException(path + " is damaged: it is cut short", true);
        } catch (MalformedException malformed) {
            throw damaged(String.valueOf(malformed.getMessage()));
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
