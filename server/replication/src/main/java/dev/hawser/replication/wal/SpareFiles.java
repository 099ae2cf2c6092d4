package dev.hawser.replication.wal;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps files ready to become segments. Syncing an overwrite needs no change to the file system's own journal, so it
 * is much cheaper than syncing an append. Old segments are reused, and failing that a file is filled with zeros. The
 * work happens on the background loop; the methods are called on the log's.
 */
final class SpareFiles {
    static final String PREFIX = "spare-";

    /** A checkpoint of a busy group frees this many segments at once. Each one that is deleted would have to be filled again. */
    private static final int MAX_SPARES = 64;

    private static final int FILL_STEP_BYTES = 1 << 20;

    private static final byte[] ZEROS = new byte[FILL_STEP_BYTES];

    private final GuardedDisk guarded;
    private final Loop background;
    private final int segmentBytes;
    private final Queue<String> ready = new ConcurrentLinkedQueue<>();
    private volatile boolean closed;
    private long namesUsed;
    private boolean filling;

    SpareFiles(GuardedDisk guarded, Loop background, int segmentBytes) {
        this.guarded = guarded;
        this.background = background;
        this.segmentBytes = segmentBytes;
    }

    boolean hasOne() {
        return !ready.isEmpty();
    }

    /** Returns a spare's name if there is one, and sees to it that there will be another. */
    @Nullable
    String take() {
        String name = ready.poll();
        inBackground(disk -> {
            if (ready.isEmpty() && !filling) {
                filling = true;
                fill(disk, PREFIX + namesUsed++, 0);
            }
        });
        return name;
    }

    /** Takes a segment out of the log. Each is gone for good before the next goes, so a crash leaves no gap. */
    void retire(String segment) {
        inBackground(disk -> {
            if (ready.size() < MAX_SPARES && isFullSize(disk, segment)) {
                String name = PREFIX + namesUsed++;
                disk.rename(segment, name);
                disk.syncFolder();
                ready.add(name);
            } else {
                disk.delete(segment);
                disk.syncFolder();
            }
        });
    }

    void close() {
        closed = true;
    }

    private boolean isFullSize(Disk disk, String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            return file.size() == segmentBytes;
        }
    }

    private void fill(Disk disk, String name, int offset) throws IOException {
        int length = Math.min(FILL_STEP_BYTES, segmentBytes - offset);
        try (Disk.File file = disk.open(name)) {
            file.write(offset, ByteBuffer.wrap(ZEROS, 0, length));
            file.sync();
        }
        if (offset + length < segmentBytes) {
            inBackground(same -> fill(same, name, offset + length));
        } else {
            filling = false;
            ready.add(name);
        }
    }

    private void inBackground(GuardedDisk.Work work) {
        background.execute(() -> {
            if (!closed) {
                guarded.attempt(work);
            }
        });
    }
}
