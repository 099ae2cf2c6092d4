package dev.hawser.replication.checkpoint;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One pass over a checkpoint file, a block for each task, which checks it and feeds it to a restore. */
final class Reading {
    private final CheckpointFiles files;
    private final String name;
    private final long index;
    private final StateMachine.Restore into;
    private final Blocks blocks = new Blocks();
    private @Nullable CheckpointHeader header;

    /** What follows, on the background loop, once the whole file has been read. */
    interface Finish {
        void run(Disk disk, StoredCheckpoint stored) throws IOException;
    }

    Reading(CheckpointFiles files, String name, long index, StateMachine.Restore into) {
        this.files = files;
        this.name = name;
        this.index = index;
        this.into = into;
    }

    void start(Finish finish, Consumer<String> onDamaged) {
        files.inBackground(disk -> step(disk, finish, onDamaged));
    }

    private void step(Disk disk, Finish finish, Consumer<String> onDamaged) throws IOException {
        byte[] chunk;
        try (Disk.File file = disk.open(name)) {
            if (header == null) {
                header = readHeader(file);
            }
            chunk = blocks.read(file);
        } catch (MalformedException e) {
            files.answer(() -> onDamaged.accept(name + ": " + e.getMessage()));
            return;
        }
        if (chunk == null) {
            finish.run(disk, new StoredCheckpoint(header, blocks.offset()));
        } else {
            into.accept(chunk);
            start(finish, onDamaged);
        }
    }

    private CheckpointHeader readHeader(Disk.File file) throws IOException {
        byte[] block = blocks.read(file);
        CheckpointHeader read = CheckpointHeader.decode(block == null ? new byte[0] : block);
        ByteReader.require(
                read.group() == files.group() && read.last().index() == index,
                "it is another checkpoint than its name says");
        return read;
    }
}
