package dev.hawser.bench.plan;

/** When a run starts, measures and ends, on {@link System#nanoTime}, which all JVMs of a machine share. */
public final class Timetable {
    public static final long SECOND_NANOS = 1_000_000_000;
    public static final long IDLE_FLOOR_NANOS = 2 * SECOND_NANOS;

    private static final long END_POLL_NANOS = SECOND_NANOS / 10;

    private final long startNanos;
    private final long measureNanos;
    private final long measuredUntilNanos;
    private volatile long endNanos;

    private Timetable(long startNanos, long measureNanos, long measuredUntilNanos, long endNanos) {
        this.startNanos = startNanos;
        this.measureNanos = measureNanos;
        this.measuredUntilNanos = measuredUntilNanos;
        this.endNanos = endNanos;
    }

    public static Timetable of(Plan plan, long startNanos) {
        long measureNanos = startNanos + plan.warmupSeconds() * SECOND_NANOS;
        long untilNanos = measureNanos + plan.durationSeconds() * SECOND_NANOS;
        return new Timetable(startNanos, measureNanos, untilNanos, untilNanos + plan.afterSeconds() * SECOND_NANOS);
    }

    /** Leaves a second for every driver to hear of the start before it. */
    public static Timetable startingSoon(Plan plan) {
        return of(plan, System.nanoTime() + SECOND_NANOS);
    }

    public static Timetable startingAfterTheIdleFloor(Plan plan) {
        return of(plan, System.nanoTime() + IDLE_FLOOR_NANOS + SECOND_NANOS);
    }

    /** Returns a moment's time of day, by which it can be compared with what happened outside the run. */
    public static long epochMillisOf(long nanos) {
        return System.currentTimeMillis() + (nanos - System.nanoTime()) / 1_000_000;
    }

    public long startNanos() {
        return startNanos;
    }

    public long measureNanos() {
        return measureNanos;
    }

    public long measuredUntilNanos() {
        return Math.min(measuredUntilNanos, endNanos);
    }

    public long afterMeasuring(int seconds) {
        return measuredUntilNanos + seconds * SECOND_NANOS;
    }

    /** Returns when the load ends, which may be later than the measured time does. */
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

    /** Sleeps until the moment, and tells whether the measured time lasts until then. If not, it returns at its end. */
    public boolean awaitMeasured(long nanos) {
        return await(Math.min(nanos, measuredUntilNanos)) && nanos < measuredUntilNanos;
    }

    public boolean measures(long nanos) {
        return nanos >= measureNanos && nanos < measuredUntilNanos();
    }

    /** Returns how much of an open loop's load is offered. It rises over half the warm-up, while the JVMs are still slow. */
    public double loadAt(long nanos) {
        return nanos >= measureNanos ? 1 : Math.min(1, 2.0 * (nanos - startNanos) / (measureNanos - startNanos));
    }

    /** Returns the moment at which a fraction of the measured time has passed. */
    public long at(double fraction) {
        return measureNanos + (long) (fraction * (measuredUntilNanos() - measureNanos));
    }

    /** Returns how far into the measured time a moment is. It is negative during the warm-up. */
    public double secondsAt(long nanos) {
        return (double) (nanos - measureNanos) / SECOND_NANOS;
    }
}
