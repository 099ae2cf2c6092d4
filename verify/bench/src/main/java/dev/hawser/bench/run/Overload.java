package dev.hawser.bench.run;

import dev.hawser.bench.driver.Progress;
import dev.hawser.bench.driver.Step;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import java.util.Locale;

/**
 * Raises the rate until the commits no longer keep up, then offers twice the most that they reached, for a while.
 *
 * <p>A capacity that is too low would flatter the goodput. So one slow step does not end the search, and a third of the overload
 * that carries more than the search did raises both the capacity and the offer.
 */
record Overload(Timetable timetable, Drivers drivers, Measurements measurements, Audience audience) {
    private static final double SEARCH_FROM = 0.1;
    private static final double SEARCH_UNTIL = 0.45;
    private static final double LENGTH = 0.2;
    private static final int SPELLS = 3;
    private static final long STEP_NANOS = 2 * Timetable.SECOND_NANOS;
    private static final double STEP_FACTOR = 1.4;
    private static final double KEEPING_UP = 0.9;
    private static final int STEPS_BEHIND = 2;

    private record Rates(double offered, double confirmed) {}

    void cause() {
        Waits.until(timetable.at(SEARCH_FROM));
        measurements.note(Figure.FAULT_START_SECONDS, timetable.secondsAt(System.nanoTime()));
        audience.onNews("Raising the rate to find what the servers can carry");
        Rates usual = offer(1, STEP_NANOS);
        double capacity = search(usual);

        audience.onNews(String.format(Locale.ROOT, "Offering twice the %,.0f a second that they carried", capacity));
        long spellNanos = (timetable.at(LENGTH) - timetable.measureNanos()) / SPELLS;
        double offered = 0;
        double goodput = 0;
        for (int spell = 0; spell < SPELLS; spell++) {
            Rates overloaded = offer(Math.max(1, 2 * capacity / Math.max(1, usual.offered)), spellNanos);
            capacity = Math.max(capacity, overloaded.confirmed);
            offered += overloaded.offered / SPELLS;
            goodput += overloaded.confirmed / SPELLS;
        }
        drivers.take(Step.changeRate(1));
        audience.onNews("Back to the usual rate");
        double endSeconds = timetable.secondsAt(System.nanoTime());
        measurements.note(Figure.FAULT_END_SECONDS, endSeconds);
        measurements.note(Figure.RECOVERY_FROM_SECONDS, endSeconds);
        measurements.note(Figure.CAPACITY_PER_SECOND, capacity);
        measurements.note(Figure.OFFERED_PER_SECOND, offered);
        measurements.note(Figure.GOODPUT_PER_SECOND, goodput);
    }

    /** Returns the most that any step carried. */
    private double search(Rates usual) {
        double capacity = usual.confirmed;
        int stepsBehind = 0;
        for (double factor = STEP_FACTOR; stepsBehind < STEPS_BEHIND; factor *= STEP_FACTOR) {
            if (System.nanoTime() > timetable.at(SEARCH_UNTIL)) {
                audience.onNews(
                        "The search ran out of time, so the capacity may be understated. Raise --rate or --duration");
                break;
            }
            Rates step = offer(factor, STEP_NANOS);
            capacity = Math.max(capacity, step.confirmed);
            stepsBehind = step.confirmed < KEEPING_UP * step.offered ? stepsBehind + 1 : 0;
        }
        return capacity;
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
