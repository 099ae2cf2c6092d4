package dev.hawser.bench.measure;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;

/**
 * A table in memory that all drivers of a machine share. Each process posts, for its latest views, the cluster time of
 * the view and the moment at which its watcher got it. A view holds exactly the commits up to its time, so a writer in
 * another JVM can look up when that watcher first had a commit, also if the watcher got it merged with others.
 *
 * <pre>
 * row:  [views posted] [unused] then a ring of [cluster time] [nanoTime], 8 bytes each
 * </pre>
 */
public final class ViewBoard {
    private static final int RING = 2_047;
    private static final int ENTRY_BYTES = 16;
    private static final int ROW_BYTES = (RING + 1) * ENTRY_BYTES;
    /** The oldest entries may be overwritten while they are being read. */
    private static final int READABLE = RING - 256;

    private static final VarHandle LONG = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final ByteBuffer rows;

    public ViewBoard(Path file, int processes) {
        try (var channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            rows = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) processes * ROW_BYTES);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Returns where a run keeps its board: off the disk if possible, where it would compete with the servers' logs. */
    public static Path fileOf(String run) {
        Path memory = Path.of("/dev/shm");
        Path folder = Files.isWritable(memory) ? memory : Path.of(System.getProperty("java.io.tmpdir"));
        return folder.resolve("hawser-bench-" + run + ".views");
    }

    /** Posts a view. A process must post one at a time. */
    public void post(int process, long time, long nanos) {
        long posted = posted(process);
        LONG.set(rows, offset(process, posted), time);
        LONG.set(rows, offset(process, posted) + Long.BYTES, nanos);
        LONG.setRelease(rows, process * ROW_BYTES, posted + 1);
    }

    public boolean isPosting(int process) {
        return posted(process) > 0;
    }

    /** Returns when a process first had a view of at least this time. If that has left the ring, the answer is later. */
    public OptionalLong firstSeenNanos(int process, long time) {
        long posted = posted(process);
        long low = Math.max(0, posted - READABLE);
        long high = posted;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if ((long) LONG.get(rows, offset(process, middle)) >= time) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low == posted
                ? OptionalLong.empty()
                : OptionalLong.of((long) LONG.get(rows, offset(process, low) + Long.BYTES));
    }

    private long posted(int process) {
        return (long) LONG.getAcquire(rows, process * ROW_BYTES);
    }

    private static int offset(int process, long view) {
        return process * ROW_BYTES + (int) (1 + view % RING) * ENTRY_BYTES;
    }
}
