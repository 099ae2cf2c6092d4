package dev.hawser.kernel.bytes;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Writers that one thread uses again and again, since a new one for each message would double the garbage of sending. The
 * last to come back goes out first, as it is still in the processor's cache.
 */
public final class SpareWriters {
    /** A few may be larger than a writer usually stays, or each part of a large frame would need a new array. */
    private static final int MOST_LARGE = 2;

    private static final int MOST_LARGE_BYTES = 3 * ByteWriter.MAX_KEPT_BYTES;

    private final Deque<ByteWriter> spare = new ArrayDeque<>();
    private final int mostKept;
    private int large;

    public SpareWriters(int mostKept) {
        this.mostKept = mostKept;
    }

    /** Returns an empty writer. */
    public ByteWriter take() {
        ByteWriter writer = spare.isEmpty() ? new ByteWriter() : spare.pop();
        large -= isLarge(writer) ? 1 : 0;
        return writer;
    }

    /** Keeps the writer for another message. Nobody else may have its array. */
    public void giveBack(ByteWriter writer) {
        if (spare.size() < mostKept) {
            keep(large < MOST_LARGE ? writer.clear(MOST_LARGE_BYTES) : writer.clear());
        }
    }

    private void keep(ByteWriter writer) {
        spare.push(writer);
        large += isLarge(writer) ? 1 : 0;
    }

    private static boolean isLarge(ByteWriter writer) {
        return writer.array().length > ByteWriter.MAX_KEPT_BYTES;
    }

    /** Returns what is in the writer, and keeps the writer for another message. Nobody else may have its array. */
    public byte[] finish(ByteWriter writer) {
        if (spare.size() == mostKept) {
            return writer.toArray();
        }
        byte[] written = writer.takeArray();
        keep(writer);
        return written;
    }
}
