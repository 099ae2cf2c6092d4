package dev.hawser.server;

import dev.hawser.kernel.runtime.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Notices a disk that hangs instead of failing. It keeps one empty task on its way through each loop that does disk
 * work, and counts how long the task waits. It belongs to the control loop.
 */
final class DiskWatch {
    private final List<Probe> probes = new ArrayList<>();

    private static final class Probe {
        final Loop loop;
        volatile boolean waiting;

        /** Counted in ticks, so that a pause of the whole process is not blamed on the disk. */
        long waitedMicros;

        Probe(Loop loop) {
            this.loop = loop;
        }
    }

    /** Returns the loop, which is watched from now on. */
    Loop watch(Loop loop) {
        probes.add(new Probe(loop));
        return loop;
    }

    /** Takes the next look, and returns the longest time for which one of the loops has been stuck. */
    long tick(long tickMicros) {
        long longestMicros = 0;
        for (Probe probe : probes) {
            if (probe.waiting) {
                probe.waitedMicros += tickMicros;
            } else {
                probe.waitedMicros = 0;
                probe.waiting = true;
                probe.loop.execute(() -> probe.waiting = false);
            }
            longestMicros = Math.max(longestMicros, probe.waitedMicros);
        }
        return longestMicros;
    }
}
