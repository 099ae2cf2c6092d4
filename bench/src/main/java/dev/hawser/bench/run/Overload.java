package dev.hawser.bench.run;

import dev.hawser.bench.driver.Progress;
import dev.hawser.bench.driver.Step;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import java.util.Locale;

/** Raises the rate until the commits no longer keep up, then offers twice the most that they reached, for a while. */
record Overload(Timetable timetable, Drivers drivers, Measurements measurements, Audience audience) {
    private static final double SEARCH_FROM = 0.1;
    private static final double SEARCH_UNTIL = 0.45;
    private static final double LENGTH = 0.2;
    private static final long STEP_NANOS = 2 * Timetable.SECOND_NANOS;
    private static final double STEP_FACTOR = 1.4;
    private static final double KEEPING_UP = 0.9;

    private record Rates(double offered, double confirmed) {}

    void cause() {
        Waits.until(timetable.at(SEARCH_FROM));
        measurements.note(Figure.FAULT_START_SECONDS, timetable.secondsAt(System.nanoTime()));
        audience.onNews("Raising the rate to find what the servers can carry");
        Rates usual = offer(1, STEP_NANOS);
        Rates latest = usual;
        double capacity = usual.confirmed;
        for (double factor = STEP_FACTOR; latest.confirmed >= KEEPING_UP * latest.offered; factor *= STEP_FACTOR) {
            if (System.nanoTime() > timetable.at(SEARCH_UNTIL)) {
                audience.onNews(
                        "The servers still keep up, so their capacity is understated. Raise --rate or --duration");
                break;
            }
            latest = offer(factor, STEP_NANOS);
            capacity = Math.max(capacity, latest.confirmed);
        }

        audience.onNews(String.format(Locale.ROOT, "Offering twice the %,.0f a second that they carried", capacity));
        double twiceCapacity = Math.max(1, 2 * capacity / Math.max(1, usual.offered));
        Rates overloaded = offer(twiceCapacity, timetable.at(LENGTH) - timetable.measureNanos());
        drivers.take(Step.changeRate(1));
        audience.onNews("Back to the usual rate");
        double endSeconds = timetable.secondsAt(System.nanoTime());
        measurements.note(Figure.FAULT_END_SECONDS, endSeconds);
        measurements.note(Figure.RECOVERY_FROM_SECONDS, endSeconds);
        measurements.note(Figure.CAPACITY_PER_SECOND, capacity);
        measurements.note(Figure.OFFERED_PER_SECOND, overloaded.offered);
        measurements.note(Figure.GOODPUT_PER_SECOND, overloaded.confirmed);
    }

    private Rates offer(double factor, long lengthNanos) {
        drivers.take(Step.changeRate(factor));
        Progress before = drivers.progress();
        long startNanos = System.nanoTime();
        Waits.until(startNanos + lengthNanos);
        Progress made = drivers.progress().since(before);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        return new Rates((double) made.started() / seconds, (double) made.confirmed() / seconds);
    }
}
