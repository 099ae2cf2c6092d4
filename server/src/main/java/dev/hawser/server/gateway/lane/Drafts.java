package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.bytes.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The writers in which one lane's sessions put their packets together. A new one for each packet would be a third of a
 * gateway's garbage. The last to come back goes out first, as it is still in the processor's cache.
 */
public final class Drafts {
    private static final int MOST_KEPT = 64;

    private final Deque<ByteWriter> spare = new ArrayDeque<>();

    ByteWriter take() {
        return spare.isEmpty() ? new ByteWriter() : spare.pop();
    }

    /** Takes the writer back, and returns what was written in it. */
    byte[] finish(ByteWriter draft) {
        byte[] packet = draft.takeArray();
        if (spare.size() < MOST_KEPT) {
            spare.push(draft);
        }
        return packet;
    }
}
