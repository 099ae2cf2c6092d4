package dev.hawser.bench.plan;

/** When a run starts, measures and ends, on {@link System#nanoTime}, which all JVMs of a machine share. */
public final class Timetable {
    public static final long SECOND_NANOS = 1_000_000_000;

    private static final long END_POLL_NANOS = SECOND_NANOS / 10;

    private final long startNanos;
    private final long measureNanos;
    private volatile long endNanos;

    private Timetable(long startNanos, long measureNanos, long endNanos) {
        this.startNanos = startNanos;
        this.measureNanos = measureNanos;
        this.endNanos = endNanos;
    }

    public static Timetable of(Plan plan, long startNanos) {
        long measureNanos = startNanos + plan.warmupSeconds() * SECOND_NANOS;
        return new Timetable(startNanos, measureNanos, measureNanos + plan.durationSeconds() * SECOND_NANOS);
    }

    /** Leaves a second for every driver to hear of the start before it. */
    public static Timetable startingSoon(Plan plan) {
        return of(plan, System.nanoTime() + SECOND_NANOS);
    }

    public long startNanos() {
        return startNanos;
    }

    public long measureNanos() {
        return measureNanos;
    }

    public long endNanos() {
        return endNanos;
    }

    /** Brings the end forward. */
    public void endAt(long nanos) {
        endNanos = nanos;
    }

    /** Sleeps until the moment, and tells whether the run lasts until then. If not, it returns at the end. */
    public boolean await(long nanos) {
        while (System.nanoTime() < Math.min(nanos, endNanos)) {
            Waits.until(Math.min(Math.min(nanos, endNanos), System.nanoTime() + END_POLL_NANOS));
        }
        return nanos < endNanos;
    }

    public boolean measures(long nanos) {
        return nanos >= measureNanos && nanos < endNanos;
    }

    /** Returns how much of an open loop's load is offered. It rises over half the warm-up, while the JVMs are still slow. */
    public double loadAt(long nanos) {
        return nanos >= measureNanos ? 1 : Math.min(1, 2.0 * (nanos - startNanos) / (measureNanos - startNanos));
    }

    /** Returns the moment at which a fraction of the measured time has passed. */
    public long at(double fraction) {
        return measureNanos + (long) (fraction * (endNanos - measureNanos));
    }

    /** Returns how far into the measured time a moment is. It is negative during the warm-up. */
    public double secondsAt(long nanos) {
        return (double) (nanos - measureNanos) / SECOND_NANOS;
    }
}
