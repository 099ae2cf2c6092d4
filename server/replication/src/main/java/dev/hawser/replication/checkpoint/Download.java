package dev.hawser.replication.checkpoint;

import dev.hawser.replication.StateMachine;
import dev.hawser.replication.world.Disk;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** A checkpoint file that is being copied from another replica. It is called on the replica's loop, and answers there. */
public final class Download {
    private final CheckpointFiles files;
    private final String name;
    private final long index;

    /** Belongs to the background loop. */
    private long unsyncedBytes;

    Download(CheckpointFiles files, String name, long index) {
        this.files = files;
        this.name = name;
        this.index = index;
        files.inBackground(disk -> disk.delete(name));
    }

    public void write(long offset, byte[] piece, Runnable onWritten) {
        files.inBackground(disk -> {
            try (Disk.File file = disk.open(name)) {
                file.write(offset, ByteBuffer.wrap(piece));
                unsyncedBytes += piece.length;
                if (unsyncedBytes >= CheckpointFiles.SYNC_EVERY_BYTES) {
                    file.sync();
                    unsyncedBytes = 0;
                }
            }
            files.answer(onWritten);
        });
    }

    /** Checks the whole file, feeds it to the restore, and makes it this replica's durable checkpoint. */
    public void finish(StateMachine.Restore into, Consumer<StoredCheckpoint> onDurable, Consumer<String> onDamaged) {
        Reading.Finish publish = (disk, stored) -> {
            try (Disk.File file = disk.open(name)) {
                file.sync();
            }
            files.publish(disk, name, index);
            files.answer(() -> onDurable.accept(stored));
        };
        new Reading(files, name, index, into).start(publish, onDamaged);
    }

    /** Gives up, before {@link #finish}. */
    public void cancel() {
        files.inBackground(disk -> disk.delete(name));
    }
}
