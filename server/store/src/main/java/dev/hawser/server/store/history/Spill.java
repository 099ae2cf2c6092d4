package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks of one batch for which the heap has no room. The replica's loop adds them, and then the history's loop takes them. Its file is
 * never synced, and loses its name at once, since a restart makes the blocks again from the log.
 */
final class Spill implements AutoCloseable {
    static final String NAME_PREFIX = "history-spill-";

    private static final Logger LOG = LoggerFactory.getLogger(Spill.class);

    private final Disk.File file;
    private final Queue<Integer> lengths = new ArrayDeque<>();
    private long addedBytes;
    private long takenBytes;

    Spill(Disk disk, long number) throws IOException {
        file = disk.open(NAME_PREFIX + number);
        try {
            disk.delete(NAME_PREFIX + number);
        } catch (IOException failure) {
            close();
            throw failure;
        }
    }

    void add(Block block) throws IOException {
        var out = new ByteWriter(block.usualBytes());
        block.write(out);
        file.write(addedBytes, ByteBuffer.wrap(out.array(), 0, out.size()));
        addedBytes += out.size();
        lengths.add(out.size());
    }

    boolean isEmpty() {
        return lengths.isEmpty();
    }

    Block take() throws IOException {
        byte[] bytes = new byte[lengths.remove()];
        file.read(takenBytes, ByteBuffer.wrap(bytes));
        takenBytes += bytes.length;
        try {
            return Block.read(new ByteReader(bytes), bytes);
        } catch (MalformedException damaged) {
            throw new IOException("a temporary file is damaged", damaged);
        }
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException failure) {
            LOG.warn("A temporary file of the history could not be closed", failure);
        }
    }
}
