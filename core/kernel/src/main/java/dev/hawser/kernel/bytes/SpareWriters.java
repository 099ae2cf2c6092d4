package dev.hawser.kernel.bytes;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Writers that one thread uses again and again, since a new one for each message would double the garbage of sending. The
 * last to come back goes out first, as it is still in the processor's cache.
 */
public final class SpareWriters {
    private final Deque<ByteWriter> spare = new ArrayDeque<>();
    private final int mostKept;

    public SpareWriters(int mostKept) {
        this.mostKept = mostKept;
    }

    /** Returns an empty writer. */
    public ByteWriter take() {
        return spare.isEmpty() ? new ByteWriter() : spare.pop();
    }

    /** Keeps the writer for another message. Nobody else may have its array. */
    public void giveBack(ByteWriter writer) {
        if (spare.size() < mostKept) {
            spare.push(writer.clear());
        }
    }

    /** Returns what is in the writer, and keeps the writer for another message. Nobody else may have its array. */
    public byte[] finish(ByteWriter writer) {
        if (spare.size() == mostKept) {
            return writer.toArray();
        }
        spare.push(writer);
        return writer.takeArray();
    }
}
