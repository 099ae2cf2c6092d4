package dev.hawser.bench.measure;

import dev.hawser.bench.plan.Timetable;

/** Finds the longest stretch of the measured time in which something did not happen. */
public final class Gaps {
    private final Timetable timetable;
    private long lastNanos;
    private long longestNanos;

    public Gaps(Timetable timetable) {
        this.timetable = timetable;
        this.lastNanos = timetable.measureNanos();
    }

    public synchronized void onEvent(long nanos) {
        long within = Math.min(nanos, timetable.measuredUntilNanos());
        longestNanos = Math.max(longestNanos, within - lastNanos);
        lastNanos = Math.max(lastNanos, within);
    }

    /** Starts a stretch now, as nothing was due before. */
    public synchronized void excuseUntil(long nanos) {
        lastNanos = Math.max(lastNanos, Math.min(nanos, timetable.measuredUntilNanos()));
    }

    public synchronized double longestMillis() {
        return longestNanos / 1e6;
    }
}
