package dev.hawser.server.gateway.hub;

import dev.hawser.server.memory.Heap;

/** Keeps the hub's copies, those that are still arriving included, within their part of the heap. It belongs to the hub's loop. */
final class CopyRoom {
    private final Heap heap;
    private long takenBytes;

    CopyRoom(Heap heap) {
        this.heap = heap;
    }

    /** Takes a fresh count, as copies also grow and shrink by their feeds. */
    void recount(long bytes) {
        takenBytes = bytes;
    }

    void add(long bytes) {
        takenBytes += bytes;
    }

    boolean isOverdrawn() {
        return takenBytes > heap.roomForCopies();
    }
}
