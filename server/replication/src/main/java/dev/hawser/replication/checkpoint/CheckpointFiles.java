package dev.hawser.replication.checkpoint;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.wal.GuardedDisk;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One replica's checkpoint files. It is called on the replica's loop and answers there, and does the work on the
 * background loop. A file is opened anew for each step, so abandoned work leaves nothing open.
 */
public final class CheckpointFiles {
    /** Syncing this often keeps the disk's queue short, where the write-ahead log's fsync would wait behind it. */
    static final int SYNC_EVERY_BYTES = 2 << 20;

    private static final long RECHECK_MICROS = 2_000;

    /** A checkpoint that nobody waits for is written at this part of the pace, so that it never takes much of a core or of the disk. */
    private static final int LEISURE_DIVISOR = 4;

    private final CheckpointFolder folder;
    private final int group;
    private final Loop loop;
    private volatile boolean closed;
    private volatile long dueBytes = Long.MAX_VALUE;

    /** Belongs to the background loop. */
    private long newestIndex;

    CheckpointFiles(CheckpointFolder folder, int group, long newestIndex, Loop loop) {
        this.folder = folder;
        this.group = group;
        this.newestIndex = newestIndex;
        this.loop = loop;
    }

    /** Feeds the newest checkpoint to the restore, or reports what is wrong with it. */
    public void restore(
            long index, StateMachine.Restore into, Consumer<StoredCheckpoint> onRestored, Consumer<String> onDamaged) {
        var reading = new Reading(this, CheckpointFolder.name(group, index), index, into);
        reading.start((disk, stored) -> answer(() -> onRestored.accept(stored)), onDamaged);
    }

    /** Renames the newest checkpoint, so that it no longer counts. */
    public void setAside() {
        inBackground(disk -> {
            String name = CheckpointFolder.name(group, newestIndex);
            disk.rename(name, GuardedDisk.nameAside(disk, name));
            disk.syncFolder();
            newestIndex = 0;
        });
    }

    /** Waits until no other group is writing. The task must call {@link #write} or {@link #passTurn}. */
    public void awaitTurn(Runnable onTurn) {
        inBackground(disk -> folder.awaitTurn(this, () -> answer(onTurn)));
    }

    /** Gives up the turn that was asked for last, without having written. */
    public void passTurn() {
        inBackground(disk -> folder.withdrawLatest(this));
    }

    /** Says how much of the checkpoint is in a hurry. The rest is written at leisure, unless another group waits for its turn. */
    public void hurryThrough(long bytes) {
        dueBytes = bytes;
    }

    /** Writes a checkpoint at the folder's pace, in a turn that has come, and ends the turn. */
    public void write(CheckpointHeader header, StateMachine.Checkpoint state, Consumer<StoredCheckpoint> onDurable) {
        inBackground(disk -> {
            var blocks = new Blocks();
            folder.reuseSpare(disk, writingName());
            try (Disk.File file = disk.open(writingName())) {
                blocks.write(file, header.encode());
            }
            writeSome(disk, blocks, header, state, onDurable);
        });
    }

    private void writeSome(
            Disk disk,
            Blocks blocks,
            CheckpointHeader header,
            StateMachine.Checkpoint state,
            Consumer<StoredCheckpoint> onDurable)
            throws IOException {
        long startMicros = folder.nowMicros();
        long startOffset = blocks.offset();
        byte[] chunk;
        try (Disk.File file = disk.open(writingName())) {
            do {
                chunk = state.nextChunk();
                blocks.write(file, chunk);
            } while (chunk != null && blocks.offset() - startOffset < SYNC_EVERY_BYTES);
            if (chunk == null) {
                file.truncate(blocks.offset());
            }
            file.sync();
        }
        if (chunk != null) {
            int slowness = blocks.offset() < dueBytes || folder.isTurnAwaited() ? 1 : LEISURE_DIVISOR;
            long dueMicros = startMicros + slowness * folder.microsToWrite(blocks.offset() - startOffset);
            later(dueMicros - folder.nowMicros(), same -> writeSome(same, blocks, header, state, onDurable));
            return;
        }
        finish(disk, new StoredCheckpoint(header, blocks.offset()), state, onDurable);
    }

    private void finish(
            Disk disk, StoredCheckpoint stored, StateMachine.Checkpoint state, Consumer<StoredCheckpoint> onDurable)
            throws IOException {
        if (state.needsLog()) {
            later(RECHECK_MICROS, same -> finish(same, stored, state, onDurable));
            return;
        }
        publish(disk, writingName(), stored.index());
        answer(() -> onDurable.accept(stored));
        folder.endTurn();
    }

    /** Hands bytes of a checkpoint to the reader, on the background loop, if it is still the newest. */
    public void readPiece(long index, long offset, int maxBytes, Consumer<byte[]> reader, Runnable onDone) {
        inBackground(disk -> {
            if (index == newestIndex) {
                try (Disk.File file = disk.open(CheckpointFolder.name(group, index))) {
                    byte[] piece = new byte[(int) Math.max(0, Math.min(maxBytes, file.size() - offset))];
                    if (piece.length > 0) {
                        file.read(offset, ByteBuffer.wrap(piece));
                    }
                    reader.accept(piece);
                }
            }
            answer(onDone);
        });
    }

    /** Starts a copy of another replica's checkpoint. Any earlier one must have been cancelled or have ended. */
    public Download download(long index) {
        return new Download(this, downloadName(), index);
    }

    /** Abandons all work. */
    public void close() {
        closed = true;
        folder.run(0, disk -> folder.withdrawAll(this));
    }

    /** Removes the files, after {@link #close}. The checkpoint stays until the log has noted the discard, or a crash would make that look like damage. */
    public void delete(Executor onceNoted) {
        folder.run(0, disk -> {
            folder.discarded.add(CheckpointFolder.name(group, newestIndex));
            disk.delete(writingName());
            disk.delete(downloadName());
        });
        onceNoted.execute(() -> folder.run(0, disk -> {
            String name = CheckpointFolder.name(group, newestIndex);
            if (folder.discarded.remove(name)) {
                disk.delete(name);
            }
            disk.syncFolder();
        }));
    }

    /** Makes a synced file the group's checkpoint, unless a newer one has got there first. */
    void publish(Disk disk, String name, long index) throws IOException {
        if (index <= newestIndex) {
            disk.delete(name);
            return;
        }
        folder.discarded.remove(CheckpointFolder.name(group, index));
        disk.rename(name, CheckpointFolder.name(group, index));
        disk.syncFolder();
        if (newestIndex > 0) {
            folder.retire(disk, CheckpointFolder.name(group, newestIndex), CheckpointFolder.name(group, index));
        }
        newestIndex = index;
    }

    int group() {
        return group;
    }

    void inBackground(GuardedDisk.Work work) {
        later(0, work);
    }

    void answer(Runnable task) {
        loop.execute(() -> {
            if (!closed) {
                task.run();
            }
        });
    }

    private void later(long delayMicros, GuardedDisk.Work work) {
        folder.run(delayMicros, disk -> {
            if (!closed) {
                work.run(disk);
            }
        });
    }

    private String writingName() {
        return "group-" + group + ".writing";
    }

    private String downloadName() {
        return "group-" + group + ".download";
    }
}
