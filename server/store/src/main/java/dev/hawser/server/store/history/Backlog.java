package dev.hawser.server.store.history;

import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that a store's replicas have recorded, and its history's loop has yet to write.
 *
 * <p>A few bytes of log can replace a megabyte, so no limit on the log bounds this, and no disk is sure to keep up. Instead each replica has
 * an equal part of the room, and begins no batch while half of that is taken. A batch cannot pause, so whatever it has beyond the room goes
 * into a {@link Spill}. Blocks are dropped only if the disk is full, or has failed so that the store stops.
 */
final class Backlog {
    private static final int HELD_BYTES_PER_BLOCK = 400;

    /** Room is given back after so many bytes have been written. */
    private static final int PIECE_BYTES = 1 << 20;

    /** What becomes of the blocks. */
    interface Writer {
        /** Hears of a batch, on its replica's loop. Unless it is urgent, more may be gathered before {@link #drain} is called. */
        void onQueued(boolean isUrgent);

        /** Takes some of a group's blocks, in their order, during {@link #drain}. */
        void write(int group, List<Block> blocks);

        /** Hears, on any loop, that the disk is short of room for a block, and tells whether that can be spared. */
        boolean mayDrop(int group, Block block);

        /** Hears that a spill could not be written or read, on any loop. */
        void onFailed(IOException failure);
    }

    /** The spilled blocks follow the held ones, and the bytes count both. */
    private record Batch(
            Intake from, Queue<Block> held, @Nullable Spill spill, long bytes) {}

    private final long roomBytes;
    private final Disk disk;
    private final Writer writer;
    private final Queue<Batch> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger intakes = new AtomicInteger();
    private final AtomicLong spills = new AtomicLong();
    private final AtomicLong allBytes = new AtomicLong();

    Backlog(long roomBytes, Disk disk, Writer writer) {
        this.roomBytes = roomBytes;
        this.disk = disk;
        this.writer = writer;
    }

    Intake open(int group) {
        intakes.incrementAndGet();
        return new Intake(group);
    }

    /** Writes the batches that have ended so far. It is called on the history's loop. */
    void drain() {
        List<Batch> batches = new ArrayList<>();
        for (Batch batch = queue.poll(); batch != null; batch = queue.poll()) {
            batches.add(batch);
        }
        batches.forEach(batch -> batch.from.gather(batch));
        batches.forEach(batch -> batch.from.writeGathered());
    }

    private static long bytesOf(Block block) {
        return (long) HELD_BYTES_PER_BLOCK + block.records().length();
    }

    /** One replica's part. */
    final class Intake {
        private final int group;
        private final AtomicLong ownBytes = new AtomicLong();

        // These describe the batch that is being applied, and belong to the replica's loop.
        private Queue<Block> held = new ArrayDeque<>(1);
        private @Nullable Spill spill;
        private long batchBytes;
        private boolean lacksDisk;
        private boolean hasFailed;

        // These belong to the history's loop.
        private List<Block> gathered = new ArrayList<>();
        private long gatheredBytes;

        private Intake(int group) {
            this.group = group;
        }

        boolean mayBeginBatch() {
            return ownBytes.get() <= room() / 2;
        }

        void add(Block block) {
            if (!hasFailed && tryKeep(block)) {
                batchBytes += bytesOf(block);
                count(bytesOf(block));
            }
        }

        private boolean tryKeep(Block block) {
            if (spill == null && !lacksDisk && ownBytes.get() + bytesOf(block) <= room()) {
                held.add(block);
                return true;
            }
            // All that waits will be written before its spill is freed, and must leave room for the log.
            lacksDisk = lacksDisk || disk.freeBytes() - allBytes.get() < Retention.LEAST_FREE_BYTES;
            if (lacksDisk && writer.mayDrop(group, block)) {
                return false;
            }
            try {
                spill = spill != null ? spill : new Spill(disk, spills.incrementAndGet());
                spill.add(block);
                return true;
            } catch (IOException failure) {
                hasFailed = true;
                writer.onFailed(failure);
                return false;
            }
        }

        void endBatch() {
            if (!held.isEmpty() || spill != null) {
                queue.add(new Batch(this, held, spill, batchBytes));
                writer.onQueued(ownBytes.get() >= room() / 8);
            }
            held = new ArrayDeque<>(1);
            spill = null;
            batchBytes = 0;
            lacksDisk = false;
            hasFailed = false;
        }

        void close() {
            intakes.decrementAndGet();
        }

        private long room() {
            return roomBytes / Math.max(1, intakes.get());
        }

        private void count(long bytes) {
            ownBytes.addAndGet(bytes);
            allBytes.addAndGet(bytes);
        }

        private void gather(Batch batch) {
            long leftBytes = batch.bytes;
            // Each is removed, as its room is given back before the batch is let go.
            while (!batch.held.isEmpty()) {
                leftBytes -= gather(batch.held.remove());
            }
            try (Spill rest = batch.spill) {
                while (rest != null && !rest.isEmpty()) {
                    leftBytes -= gather(rest.take());
                }
            } catch (IOException failure) {
                count(-leftBytes);
                writer.onFailed(failure);
            }
        }

        private long gather(Block block) {
            gathered.add(block);
            gatheredBytes += bytesOf(block);
            if (gatheredBytes >= PIECE_BYTES) {
                writeGathered();
            }
            return bytesOf(block);
        }

        private void writeGathered() {
            if (!gathered.isEmpty()) {
                writer.write(group, gathered);
                count(-gatheredBytes);
                gathered = new ArrayList<>();
                gatheredBytes = 0;
            }
        }
    }
}
