package dev.hawser.server.host.mesh;

import java.util.concurrent.atomic.LongAdder;

/** What the mesh has done since it started, in messages unless named otherwise. */
public record MeshCounters(
        LongAdder sent, LongAdder sentBytes, LongAdder dropped, LongAdder misrouted, LongAdder failedConnections) {
    MeshCounters() {
        this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
    }
}
