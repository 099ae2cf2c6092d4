package dev.hawser.server.store.feed;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds how much of all its copies a busy replica has on the way, as commits share its threads and its network with them.
 *
 * <p>A chunk is on its way until the next is asked for. So copies go as fast as there is time and bandwidth to spare, and put no more
 * than a window ahead of a vote. A chunk also lapses, which keeps up a least rate however slow or distant the receivers are. A crowded
 * leader has no time to spare, and keeps to that rate. So does a move, which another group has to log.
 */
final class CopyWindow {
    private static final int WINDOW_BYTES = 1 << 20;
    private static final int CROWDED_WINDOW_BYTES = 128 << 10;
    private static final int LEAST_BYTES_PER_MICRO = 32;

    private record Chunk(long copy, int bytes, long sentAtMicros) {}

    private final Deque<Chunk> onTheWay = new ArrayDeque<>();
    private long bytes;

    void onSent(long copy, int chunkBytes, long nowMicros) {
        onTheWay.add(new Chunk(copy, chunkBytes, nowMicros));
        bytes += chunkBytes;
    }

    void onArrived(long copy) {
        onTheWay.removeIf(chunk -> {
            bytes -= chunk.copy == copy ? chunk.bytes : 0;
            return chunk.copy == copy;
        });
    }

    /** Returns 0 if another chunk may begin beside so many bytes that are being cut, and else when to ask again. */
    long microsUntilRoom(long cuttingBytes, boolean isCrowdedLeader, long nowMicros) {
        int windowBytes = isCrowdedLeader ? CROWDED_WINDOW_BYTES : WINDOW_BYTES;
        long lapsedAtMicros = nowMicros - windowBytes / LEAST_BYTES_PER_MICRO;
        while (!onTheWay.isEmpty() && onTheWay.element().sentAtMicros <= lapsedAtMicros) {
            bytes -= onTheWay.remove().bytes;
        }
        if (bytes + cuttingBytes < windowBytes) {
            return 0;
        }
        return (onTheWay.isEmpty() ? nowMicros : onTheWay.element().sentAtMicros) - lapsedAtMicros;
    }
}
