package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import java.util.ArrayList;
import java.util.List;

/** Lets a lane's attempts for a paced group leave together, once in each period. Each lane would otherwise send the leader a packet for most of them. */
final class Gathering {
    private static final long PERIOD_MICROS = 4_000;

    /** So many fill several packets, so waiting for more would save nothing. */
    private static final int ENOUGH = 64;

    private final Loop loop;
    private List<Runnable> waiting = new ArrayList<>();
    private Timer timer = Timer.NONE;

    Gathering(Loop loop) {
        this.loop = loop;
    }

    /** Runs the task at once unless the group is paced, or earlier tasks wait. */
    void add(boolean isPaced, Runnable task) {
        if (!isPaced && waiting.isEmpty()) {
            task.run();
            return;
        }
        waiting.add(task);
        if (waiting.size() == 1) {
            // The lanes of a gateway have one clock, so their periods end together and can share a packet.
            timer = loop.schedule(PERIOD_MICROS - Math.floorMod(loop.nowMicros(), PERIOD_MICROS), this::release);
        } else if (waiting.size() == ENOUGH) {
            timer.cancel();
            release();
        }
    }

    private void release() {
        List<Runnable> due = waiting;
        waiting = new ArrayList<>();
        due.forEach(Runnable::run);
    }
}
