package dev.hawser.server;

import dev.hawser.server.memory.Heap;
import dev.hawser.server.peers.Liveness;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator when this server's heap fills, and tells the heap of the other servers'. It belongs to the control loop. */
final class HeapWatch {
    private static final Logger LOG = LoggerFactory.getLogger(HeapWatch.class);

    private final int self;
    private final Heap heap;
    private final Liveness liveness;
    private Heap.Level level = Heap.Level.ROOMY;

    HeapWatch(int self, Heap heap, Liveness liveness) {
        this.self = self;
        this.heap = heap;
        this.liveness = liveness;
    }

    /** Returns the level at the last tick. */
    Heap.Level level() {
        return level;
    }

    void tick(long gatewayBytes, boolean isRestoring) {
        heap.noteGateway(gatewayBytes);
        Heap.Report report = heap.report();
        Heap.Level now = isRestoring ? report.levelInARestore() : report.level();
        if (now != level) {
            level = now;
            if (level == Heap.Level.ROOMY) {
                LOG.info("The heap has room for more data again");
            } else {
                LOG.warn("Memory is short: {}", report.describe(self));
            }
        }
        heap.setClusterLevel(liveness.fullestHeap(level));
        heap.shareWorkWith(liveness.rooms());
    }
}
