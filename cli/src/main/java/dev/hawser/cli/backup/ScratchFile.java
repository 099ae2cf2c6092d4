package dev.hawser.cli.backup;

import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.bytes.Slice;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A temporary file for a spool. It is gone once it is closed, and on Unix also if the process is killed. */
public final class ScratchFile implements Spool.Scratch, Closeable {
    private static final int BUFFERED_BYTES = 16 << 20;

    private final Path folder;
    private final FileChannel file;

    public ScratchFile(Path folder) throws IOException {
        this.folder = folder;
        file = FileChannel.open(
                Files.createTempFile(folder, "hawser-", ".partial"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Returns the folder for commands that have none of their own to write to. */
    public static Path defaultFolder() {
        return Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
    }

    public Spool newSpool() {
        return newSpool(name -> true);
    }

    Spool newSpool(Predicate<String> isWanted) {
        return new Spool(this, BUFFERED_BYTES, isWanted);
    }

    @Override
    public Supplier<Slice> keep(Slice bytes) {
        try {
            long start = file.size();
            int length = bytes.length();
            Channels.newOutputStream(file.position(start)).write(bytes.array(), bytes.offset(), length);
            return () -> read(start, length);
        } catch (IOException failure) {
            throw explain(failure);
        }
    }

    private Slice read(long start, int length) {
        try {
            byte[] bytes = new byte[length];
            new DataInputStream(Channels.newInputStream(file.position(start))).readFully(bytes);
            return Slice.of(bytes);
        } catch (IOException failure) {
            throw explain(failure);
        }
    }

    private IllegalStateException explain(IOException failure) {
        return new IllegalStateException(
                "Cannot use a temporary file in " + folder + ": " + failure.getMessage(), failure);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
