package dev.hawser.bench.run;

import dev.hawser.bench.driver.FaultWatch;
import dev.hawser.bench.driver.Step;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Strike;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.launch.Signals;
import java.util.List;
import java.util.Set;

/** The events that can be added to a run, each timed as a fraction of the measured time. */
record Faults(Timetable timetable, Drivers drivers, Measurements measurements, Audience audience) {
    private static final double STRIKE_AT = 1.0 / 3;
    private static final double PAUSE_AT = 0.05;
    private static final double WAKE_AT = 0.9;

    void cause(Plan.Fault fault) {
        switch (fault) {
            case PAUSE_CONSOLES -> drivers.idle().ifPresent(this::pause);
            case RECONNECT -> cutConsoles();
            case STUTTER_CLIENTS -> stutter(fault, drivers.everyThird());
            case OVERLOAD -> new Overload(timetable, drivers, measurements, audience).cause();
            default -> throw new IllegalArgumentException(fault + " has a class of its own");
        }
    }

    /** Has these processes of this machine stutter, each by itself. Recovery counts from the start, unless it is only a spell. */
    void stutter(Plan.Fault fault, List<Long> pids) {
        Strike strike = Strike.of(fault, timetable);
        measurements.note(Figure.FAULT_START_SECONDS, timetable.secondsAt(strike.fromNanos()));
        long recoversFromNanos = fault == Plan.Fault.STUTTER_SPELL ? strike.untilNanos() : strike.fromNanos();
        measurements.note(Figure.RECOVERY_FROM_SECONDS, timetable.secondsAt(recoversFromNanos));
        measurements.note(Figure.FAULT_END_SECONDS, timetable.secondsAt(strike.untilNanos()));
        measurements.note(Figure.WATCHED_SECONDS, (strike.untilNanos() - strike.fromNanos()) / 1e9);
        drivers.take(Step.watch(new FaultWatch(strike.fromNanos(), strike.untilNanos(), Set.of())));
        Waits.until(strike.fromNanos());
        audience.onNews(fault + " strikes " + pids.size() + " of this machine's processes");
        AtOnce.map(pids, pid -> {
            fault.stutter().cause(strike.untilNanos(), () -> Signals.freeze(pid), () -> Signals.thaw(pid));
            return pid;
        });
    }

    private void pause(DriverProcess consoles) {
        Waits.until(timetable.at(PAUSE_AT));
        audience.onNews("Stopping 5% of the consoles");
        Signals.freeze(consoles.pid());
        noteNow(Figure.FAULT_START_SECONDS);
        Waits.until(timetable.at(WAKE_AT));
        audience.onNews("Waking the consoles");
        long wokenNanos = System.nanoTime();
        Signals.thaw(consoles.pid());
        noteNow(Figure.FAULT_END_SECONDS, Figure.RECOVERY_FROM_SECONDS);
        measurements.note(
                Figure.CURRENT_AGAIN_MILLIS, consoles.take(Step.at(Step.Kind.CATCH_UP, wokenNanos), Double.class));
    }

    private void cutConsoles() {
        Waits.until(timetable.at(STRIKE_AT));
        audience.onNews("Breaking every console's connection");
        noteNow(Figure.FAULT_START_SECONDS, Figure.RECOVERY_FROM_SECONDS);
        drivers.take(Step.of(Step.Kind.CUT_CONSOLES));
        noteNow(Figure.FAULT_END_SECONDS);
        drivers.take(Step.at(Step.Kind.CATCH_UP, System.nanoTime()), Double.class)
                .forEach(millis -> measurements.note(Figure.CURRENT_AGAIN_MILLIS, millis));
    }

    private void noteNow(Figure... moments) {
        for (Figure moment : moments) {
            measurements.note(moment, timetable.secondsAt(System.nanoTime()));
        }
    }
}
