package dev.hawser.cli.backup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Write;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads a backup, and holds its format.
 *
 * <pre>
 * "HWBK" | format (4 bytes) | the manifest | the blocks, by share and key
 * </pre>
 *
 * The manifest and each block are a record: its length (4 bytes), a CRC-32C (4), and its bytes. The checksum runs on
 * through all the records so far, and the manifest counts the objects, so a record that is missing, moved or from
 * another backup shows as surely as a changed one.
 */
public final class BackupFile implements Closeable {
    private static final int MAGIC = 0x4857424B;
    private static final int FORMAT = 2;
    private static final int MAX_RECORD_BYTES = 128 << 20;

    private final Path path;
    private final DataInputStream in;
    private final CRC32C checksum = new CRC32C();
    private final Manifest manifest;
    private long objectsRead;
    private int lastShare = -1;
    private Key lastKey = Key.EMPTY;

    private BackupFile(Path path, DataInputStream in) throws IOException {
        this.path = path;
        this.in = in;
        if (Files.size(path) < 2 * Integer.BYTES || in.readInt() != MAGIC) {
            throw new IOException(path + " is not a Hawser backup");
        }
        int format = in.readInt();
        if (format < 1 || format > FORMAT) {
            throw new IOException(
                    "%s has format %d, and this release reads up to format %d".formatted(path, format, FORMAT));
        }
        manifest = readRecord(record -> Manifest.read(record, format));
    }

    /** Reads all of a backup, and fails unless it is whole and can be restored. */
    public static Manifest verify(Path path) throws IOException {
        try (BackupFile file = open(path)) {
            while (file.nextBlock() != null) {
                // Reading a block checks it.
            }
            return file.manifest;
        }
    }

    static BackupFile open(Path path) throws IOException {
        var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)));
        try {
            return new BackupFile(path, in);
        } catch (IOException failure) {
            in.close();
            throw failure;
        }
    }

    /** Returns the next block, or null after the last. */
    @Nullable
    Block nextBlock() throws IOException {
        if (objectsRead == manifest.objects() && in.read() < 0) {
            return null;
        }
        Block block = readRecord(Block::read);
        objectsRead += block.objects().size();
        if (objectsRead > manifest.objects()
                || block.share() >= manifest.shares().size()) {
            throw damaged("it holds more than its manifest says");
        }
        checkRestorable(block);
        return block;
    }

    /** Applies the rules that the restore's commits must keep, so that nobody learns of a breach on the day of the restore. */
    private void checkRestorable(Block block) throws IOException {
        try {
            for (Change.Put object : block.objects()) {
                ByteReader.require(
                        block.share() > lastShare
                                || (block.share() == lastShare && object.key().compareTo(lastKey) > 0),
                        "its objects are out of order");
                lastShare = block.share();
                lastKey = object.key();
            }
            new Part(block.share(), List.of(), List.of(), List.<Write>copyOf(block.objects())).check();
        } catch (MalformedException breach) {
            throw new IOException(
                    "%s cannot be restored, because of the share '%s': %s"
                            .formatted(path, manifest.shares().get(block.share()), breach.getMessage()),
                    breach);
        }
    }

    @Override
    public void close() throws IOException {
        in.close();
    }

    private <T> T readRecord(Function<ByteReader, T> decoder) throws IOException {
        try {
            int length = in.readInt();
            int expected = in.readInt();
            ByteReader.require(length >= 0 && length <= MAX_RECORD_BYTES, "a record has an impossible length");
            byte[] bytes = in.readNBytes(length);
            ByteReader.require(bytes.length == length, "it is cut short");
            checksum.update(bytes);
            ByteReader.require((int) checksum.getValue() == expected, "a checksum is wrong");
            return decoder.apply(new ByteReader(bytes));
        } catch (EOFException end) {
            throw damaged("it is cut short");
        } catch (MalformedException malformed) {
            throw damaged(String.valueOf(malformed.getMessage()));
        }
    }

    private IOException damaged(String how) {
        return new IOException(path + " is damaged: " + how);
    }

    /** Writes a backup. */
    static final class Writer {
        private final DataOutputStream out;
        private final CRC32C checksum = new CRC32C();

        Writer(DataOutputStream out, Manifest manifest) throws IOException {
            this.out = out;
            out.writeInt(MAGIC);
            out.writeInt(FORMAT);
            writeRecord(manifest::write);
        }

        void write(Block block) throws IOException {
            writeRecord(block::write);
        }

        private void writeRecord(Consumer<ByteWriter> encoder) throws IOException {
            var record = new ByteWriter();
            encoder.accept(record);
            byte[] bytes = record.toArray();
            checksum.update(bytes);
            out.writeInt(bytes.length);
            out.writeInt((int) checksum.getValue());
            out.write(bytes);
        }
    }
}
