package dev.hawser.server;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a disk that hangs or crawls instead of failing. It keeps one empty task on its way through each loop that does disk
 * work, and counts how long the task waits. It belongs to the control loop.
 */
final class DiskWatch {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);

    /**
     * A gateway refuses calls to a group that leaves it unanswered. Its question may wait for the batch under way and for its own, and each
     * of those for another group's sync and for its own.
     */
    private static final int SYNCS_FOR_AN_ANSWER = 4;

    /** A passing stall is one long wait, or two. */
    private static final int SLOW_WAITS = 3;

    /** Even an idle group writes in every second, so a disk that has had no long wait for this long has recovered. */
    private static final int RECOVERY_TICKS = 30;

    private final List<Probe> probes = new ArrayList<>();
    private volatile boolean hangs;
    private volatile boolean isSlow;
    private int slowWaits;
    private int ticksSinceSlowWait;

    private static final class Probe {
        final Loop loop;
        final boolean isOfLog;
        volatile boolean waiting;

        /** Counted in ticks, so that a pause of the whole process is not blamed on the disk. */
        long waitedMicros;

        Probe(Loop loop, boolean isOfLog) {
            this.isOfLog = isOfLog;
            this.loop = loop;
        }
    }

    /** Returns the loop, which is watched from now on. */
    Loop watch(Loop loop) {
        probes.add(new Probe(loop, false));
        return loop;
    }

    /** Does the same for the loop whose syncs commits wait for. */
    Loop watchLog(Loop loop) {
        probes.add(new Probe(loop, true));
        return loop;
    }

    /** Tells whether the log's syncs keep taking over half a second. Any thread may ask. */
    boolean isSlow() {
        return isSlow;
    }

    /** Tells whether the disk had been stuck for seconds at the last tick. Any thread may ask. */
    boolean hangs() {
        return hangs;
    }

    void tick(Silence silence) {
        boolean hangsNow = look(silence.tickMicros()) >= silence.microsOf(ServerSettings.STALL_TICKS);
        if (hangsNow && !hangs) {
            LOG.warn("The disk has not answered for seconds, so this server is not ready");
        } else if (hangs && !hangsNow) {
            LOG.info("The disk answers again");
        }
        hangs = hangsNow;
        judgePace(silence.unreachableMicros() / SYNCS_FOR_AN_ANSWER);
    }

    private void judgePace(long slowMicros) {
        ticksSinceSlowWait = Math.min(ticksSinceSlowWait + 1, RECOVERY_TICKS);
        for (Probe probe : probes) {
            if (probe.isOfLog && probe.waitedMicros >= slowMicros) {
                slowWaits += probe.waitedMicros == slowMicros ? 1 : 0;
                ticksSinceSlowWait = 0;
            }
        }
        slowWaits = ticksSinceSlowWait == RECOVERY_TICKS ? 0 : slowWaits;
        if (slowWaits >= SLOW_WAITS && !isSlow) {
            LOG.warn("The disk keeps taking over half a second for a write, so this server is not ready");
        }
        isSlow = slowWaits >= SLOW_WAITS;
    }

    /** Takes the next look, and returns the longest time for which one of the loops has been stuck. */
    private long look(long tickMicros) {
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
