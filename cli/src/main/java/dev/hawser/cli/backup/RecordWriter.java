package dev.hawser.cli.backup;

import dev.hawser.kernel.bytes.ByteWriter;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Writes what {@link RecordReader} reads. */
final class RecordWriter implements Closeable {
    private final FileChannel file;
    private final DataOutputStream out;
    private final CRC32C checksum = new CRC32C();
    private final Path path;
    private final Path partial;

    /** The file has a temporary name until it is published, and only its owner may read it. */
    RecordWriter(Path path, int magic) throws IOException {
        this.path = path;
        partial = Files.createTempFile(BackupFile.folderOf(path), path.getFileName() + ".", ".partial");
        // A signal ends the process without closing this.
        partial.toFile().deleteOnExit();
        file = FileChannel.open(partial, StandardOpenOption.WRITE);
        out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
        out.writeInt(magic);
        out.writeInt(BackupFile.FORMAT);
        RecordReader.add(BackupFile.FORMAT, checksum);
    }

    /** Returns the record's length. */
    int write(Consumer<ByteWriter> encoder) throws IOException {
        var record = new ByteWriter();
        encoder.accept(record);
        int length = record.size() + Integer.BYTES;
        out.writeInt(length);
        RecordReader.add(length, checksum);
        out.writeInt((int) checksum.getValue());
        out.write(record.array(), 0, record.size());
        checksum.update(record.array(), 0, record.size());
        out.writeInt((int) checksum.getValue());
        return record.size();
    }

    void sync() throws IOException {
        out.flush();
        file.force(true);
    }

    Path temporaryPath() {
        return partial;
    }

    /** Makes the file durable, and then its name. */
    void publish() throws IOException {
        sync();
        Files.move(partial, path);
        try (FileChannel folder = FileChannel.open(BackupFile.folderOf(path))) {
            folder.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
        Files.deleteIfExists(partial);
    }
}
